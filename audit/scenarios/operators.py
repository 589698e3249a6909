"""The runbook, the shell commands and the rest of security.md and disk-faults.md, followed as written."""
import http.client
import json
import signal
import socket
import ssl
import time

from harness.data import fill, mark
from harness.fleet import command, until
from harness.trial import scenario
from scenarios.strangers import refuses_to_start, stays_out


def shell(replica, *arguments):
    return command(*arguments, "--url", "http://%s:%d" % replica.http)


def bodies(replica):
    return [(r["collection"], r["id"], r["body"]) for r in map(json.loads, replica.get("/v1/export").raw.splitlines())]


@scenario(seconds=45)
def shell_commands(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot")
    train = fleet.train("train").dials(depot)
    fleet.start()

    def exits(code, *arguments):
        outcome = shell(train, *arguments)
        trial.equal("commands", outcome.returncode, code, f"{arguments} ({outcome.stderr})")
        return outcome.stdout

    exits(0, "put", "c", "a/b c", '{"n":1,"gone":2}', "--wait-for", "peer")
    exits(0, "patch", "c", "a/b c", '{"gone":null}')
    trial.equal("commands", json.loads(exits(0, "get", "c", "a/b c", "--json"))["body"], {"n": 1}, "get")
    exits(0, "delete", "c", "a/b c")
    exits(3, "get", "c", "a/b c")
    exits(2, "get", "c")
    train.links[depot].black_hole("up")
    exits(4, "put", "c", "unsent", "{}", "--wait-for", "peer", "--timeout", "1s")
    exits(4, "status", "--until-synced", "1s")
    fleet.heal()
    exits(0, "status", "--until-synced", "30s")
    trial.equal("commands", depot.get("/v1/records/c/unsent").status, 200, "a write, once its replica is synced")

    fill(train, "bulk", 25000, trial.random)
    trial.equal("commands", len(exits(0, "scan", "c", "--json").splitlines()), 1, "lines of a scan")
    export, backup = fleet.folder / "export", fleet.folder / "backup"
    export.write_text(exits(0, "export"))
    elsewhere = fleet.depot("elsewhere").start()
    trial.check("commands", shell(elsewhere, "import", export).returncode == 0 and bodies(elsewhere) == bodies(train), "an import")
    elsewhere.kill()

    exits(0, "backup", backup)
    trial.equal("backup", command("verify", backup).returncode, 0, "verify of a sound backup")
    seeded = fleet.train("seeded").dials(depot)
    command("restore", backup, "--data", seeded.data, "--name", "seeded")
    mark(train, "after the backup")
    mark(seeded.start(), "seeded")
    trial.converges("a train was seeded from another's backup")
    got = seeded.status()["received"]
    trial.equal("backup", (got["writes"], got["snapshots"]), (1, 0), "what a seeded train fetched")
    backup.write_bytes(backup.read_bytes()[:-5000])
    trial.check("backup", command("verify", backup).returncode, "verify passed a backup that was cut short")
    train.kill()
    exits(5, "get", "c", "unsent")


@scenario(seconds=30)
def rotation(trial):
    fleet = trial.fleet
    certs, tokens = fleet.folder / "certs", fleet.folder / "tokens"
    old, new = (trial.random.randbytes(16).hex() for _ in range(2))
    command("certs", "init", "--dir", certs)
    command("certs", "issue", "--dir", certs, "--host", fleet.host, "depot", "train", "secure", "misnamed")
    command("certs", "issue", "--dir", certs, "--role", "depot", "named")
    depot = fleet.depot("depot", "--tls", certs / "depot")
    train = fleet.train("train", "--tls", certs / "train").dials(depot)
    fleet.start()
    tokens.write_text(f"read {old}\n")
    secure = fleet.train("secure", "--tls", certs / "secure", "--http-tls", "--tokens", tokens).dials(depot).launch()
    trust = ssl.create_default_context(cafile=certs / "ca.pem")

    def visit(token):
        """The status of a read by HTTPS, and the serial number of the certificate that came with it."""
        try:
            client = http.client.HTTPSConnection(*secure.http, context=trust, timeout=10)
            client.request("GET", "/v1/digest", headers={"Authorization": "Bearer " + token})
            return client.sock.getpeercert()["serialNumber"], client.getresponse().status
        except OSError as failure:
            return repr(failure), 0

    trial.check("rotation", until(lambda: visit(old)[1] == 200, 60), f"HTTPS: {visit(old)}")
    serial, connections = visit(old)[0], train.links[depot].connections
    tokens.write_text(f"read {new}\n")
    command("certs", "issue", "--dir", certs, "--host", fleet.host, "depot", "train", "secure")
    trial.check("rotation", until(lambda: (visit(old)[1], visit(new)[1]) == (401, 200), 5), "a changed token")
    trial.check("rotation", until(lambda: visit(new)[0] != serial and "reloaded certificates" in depot.output.read_text(), 5), "a new key")
    trial.check("rotation", depot.shows(mark(train, "same link"), 5) and train.links[depot].connections == connections, "a link was dropped")
    train.links[depot].reset()
    trial.check("rotation", depot.shows(mark(train, "new link"), 15), "no link with the new keys")

    named = fleet.depot("named", "--tls", certs / "named", "--fleet", "north").start()
    misnamed = fleet.train("misnamed", "--tls", certs / "misnamed", "--fleet", "south").dials(named).start()
    trial.check("status", until(lambda: "fleet" in str(misnamed.status()["links"][0].get("down_reason")), 10), "no reason for a refusal")
    stays_out(trial, misnamed, named, "one authority, but another --fleet")
    refuses_to_start(trial, "strangers", "an open port and no tokens", "--name", "train", "--role", "train", "--data",
                     fleet.folder / "open", "--tls", certs / "train", "--http", "0.0.0.0:14100")


@scenario(seconds=25)
def silent_and_surplus_connections(trial):
    depot = trial.fleet.depot("solo")
    depot.environment = {"TIDELINE_JAVA_OPTS": "-Xmx512m"}
    depot.start()
    began = time.time()
    silent, slow = socket.create_connection(depot.listen, timeout=30), socket.create_connection(depot.http, timeout=30)
    slow.sendall(b"GET /v1/status HT")
    feeds = [http.client.HTTPConnection(*depot.http, timeout=30) for _ in range(513)]
    answers = [feed.request("GET", "/v1/changes") or feed.getresponse() for feed in feeds]
    trial.check("bounds", [answer.status for answer in answers] == [200] * 512 + [503], "512 feeds on a small heap, and then 503")
    for what, connection, seconds in ("a silent peer", silent, 15), ("half a head", slow, 20):
        while connection.recv(4096):
            pass
        trial.check("bounds", time.time() - began < seconds + 2, f"{what} was kept for {time.time() - began:.1f} s")


@scenario(seconds=45)
def worse_damage(trial):
    fleet, random = trial.fleet, trial.random
    depot = fleet.depot("depot")
    train = fleet.train("train").dials(depot)
    fleet.start()
    for turn, pattern in enumerate(["log/0*", "log/memo", "log/lineage"]):
        for n in range(4):
            fill([depot, train][n % 2], f"c{turn}{n}", 2000, random, size=200)
        trial.converges("writes")
        truth = depot.get("/v1/export").raw
        train.kill(random.choice([signal.SIGTERM, signal.SIGKILL]))
        victim = max(train.data.glob(pattern), key=lambda path: path.stat().st_size)
        with open(victim, "r+b") as file:
            file.seek(len(file.read().rstrip(b"\0")) // 3)
            file.write(random.randbytes(16))
        train.start()
        trial.converges(f"16 bad bytes in {victim.name}")
        trial.check("damage", train.get("/v1/export").raw == truth, f"records changed by 16 bad bytes in {victim.name}")
        trial.check("damage", depot.shows(mark(train, victim.name)), f"a write after damage to {victim.name} did not spread")
    train.kill()
    (train.data / "replica.properties").write_bytes(b"junk\n")
    train.start()
    trial.converges("a garbled replica.properties")
    train.kill()
    for name in "replica.properties", "replica.copy":
        (train.data / name).write_bytes(b"junk\n")
    refuses_to_start(trial, "damage", "a garbled replica.properties and copy", *train.arguments())
