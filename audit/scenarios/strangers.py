"""Settings, starts that must fail, and those who must be kept out."""
import shutil
import subprocess
import time

from harness.data import mark
from harness.fleet import command, until
from harness.trial import scenario


def refuses_to_start(trial, claim, what, *arguments):
    try:
        outcome = command("serve", *arguments, seconds=20)
        explained = outcome.returncode != 0 and outcome.stderr.strip() and "\tat " not in outcome.stderr
        trial.check(claim, explained, f"{what}: exit {outcome.returncode}, {outcome.stderr}")
    except subprocess.TimeoutExpired:
        trial.check(claim, False, f"started with {what}")


@scenario(seconds=25)
def settings(trial):
    fleet = trial.fleet
    depot, train = fleet.depot("depot").start(), fleet.train("train")
    tag, config = mark(depot, "a"), fleet.folder / "tideline.conf"
    config.write_text(f"# A comment\nname = from-file\nrole = train\ndata = {train.data}\nlog-retention = 90m\nlog-max-size = 1G\n")
    train.environment = {
        "TIDELINE_NAME": "from-variable", "TIDELINE_CONFIG": str(config), "TIDELINE_HTTP": "127.0.0.1:1",
        "TIDELINE_PEER": "%s:%d" % depot.listen, "TIDELINE_INSECURE": "true", "TIDELINE_JAVA_OPTS": "-Dx=y -Xmx200m"}
    trial.check("settings", train.launch(["--http", "%s:%d" % train.http]).answers() and train.shows(tag, 20)
                and train.status()["name"] == "from-variable", f"flag over variable over file: {train.output.read_text()}")
    with open(f"/proc/{train.process.pid}/cmdline") as file:
        arguments = file.read().split("\0")
    trial.check("settings", arguments[0].endswith("java") and "-Xmx200m" in arguments, f"the pid is {arguments[0]}'s")
    train.kill()

    good = {"--name": "new", "--role": "depot", "--data": fleet.folder / "new", "--http": f"{fleet.host}:14100",
            "--listen": f"{fleet.host}:14101"}
    for flag, value in [("--name", "a:b"), ("--name", ""), ("--role", "bus"), ("--data", depot.data), ("--data", train.data),
                        ("--data", config), ("--http", "%s:%d" % depot.http), ("--listen", "%s:%d" % depot.listen),
                        ("--http", "nonsense"), ("--http", "127.0.0.1:70000"), ("--log-retention", "9s"),
                        ("--log-retention", "soon"), ("--log-max-size", "-1G"), ("--config", fleet.folder / "none"),
                        ("--tls", fleet.folder / "none"), ("--http", "0.0.0.0:14100"), ("--listen", "0.0.0.0:14101"),
                        ("--peer", "192.0.2.1:7500")]:
        refuses_to_start(trial, "settings", f"{flag} {value}", *(f"{k}={v}" for k, v in {**good, flag: value}.items()))
    trial.equal("settings", depot.get("/v1/records/marks/a").status, 200, "the replica whose folder and ports were wanted")


def stays_out(trial, stranger, depot, what):
    secret, poison = mark(depot, f"secret from {what}"), mark(stranger, what)
    time.sleep(3)
    trial.check("strangers", not stranger.shows(secret, 0) and not depot.shows(poison, 0), f"{what} exchanged writes")
    trial.check("strangers", stranger.state() != "current", f"{what} is current")
    stranger.kill()


@scenario(seconds=20)
def another_fleet(trial):
    fleet = trial.fleet
    ours, theirs = fleet.depot("ours"), fleet.depot("theirs")
    train = fleet.train("train").dials(theirs)
    fleet.start()
    mark(ours, "ours")
    train.shows(mark(theirs, "theirs"))
    for stranger in train, theirs:
        stranger.kill()
        stranger.links.clear()
        stays_out(trial, stranger.dials(ours).start(), ours, f"another fleet's {stranger.role}")
    pair = [fleet.depot("namesake"), fleet.depot("partner")]
    pair[0].name = theirs.name
    fleet.start(pair[0].dials(pair[1]), pair[1].dials(pair[0]))
    train.links.clear()
    mark(pair[0], "namesake")
    stays_out(trial, train.dials(pair[0]).start(), pair[0], "a train of another fleet with a depot of the same name")
    fleet.start(fleet.train("local").dials(pair[0]))
    stays_out(trial, train.start(), pair[0], "the same, once that fleet has a train too")
    named = fleet.depot("named", "--fleet", "north").start()
    stays_out(trial, fleet.train("southern", "--fleet", "south").dials(named).start(), named, "another --fleet")


@scenario(seconds=35)
def certificates_and_tokens(trial):
    fleet = trial.fleet
    certs, foreign, tokens = (fleet.folder / name for name in ("certs", "foreign", "tokens"))
    for authority in certs, foreign:
        command("certs", "init", "--dir", authority)
        command("certs", "issue", "--dir", authority, "depot", "train", "rogue")
        command("certs", "issue", "--dir", authority, "--role", "depot", "guarded")
    depot = fleet.depot("depot", "--tls", certs / "depot")
    train = fleet.train("train", "--tls", certs / "train").dials(depot)
    fleet.start()
    trial.check("strangers", depot.shows(mark(train, "welcome")), "a good certificate does not link")
    stays_out(trial, fleet.train("plain", "--insecure").dials(depot).start(), depot, "no certificate")
    stays_out(trial, fleet.train("rogue", "--tls", foreign / "rogue").dials(depot).start(), depot, "another authority")
    refuses_to_start(trial, "strangers", "another's certificate", *fleet.train("thief", "--tls", certs / "train").arguments())
    command("certs", "revoke", "--dir", certs, "train")
    shutil.copy(certs / "revoked.pem", certs / "depot")
    trial.check("strangers", until(lambda: train.state() == "offline", 8), "a revoked train keeps its link")
    stays_out(trial, train, depot, "a revoked train")

    secrets = {access: trial.random.randbytes(16).hex() for access in ("none", "read", "write", "admin")}
    tokens.write_text("".join(f"{access} {secret}\n" for access, secret in secrets.items() if access != "none"))
    guarded = fleet.depot("guarded", "--tls", certs / "guarded", "--tokens", tokens).start()
    calls = [("GET", "/health"), ("GET", "/v1/export"), ("GET", "/metrics"), ("DELETE", "/v1/records/c/1"), ("GET", "/v1/backup")]
    for access, expected in [("none", [200, 401, 401, 401, 401]), ("read", [200, 200, 200, 403, 403]),
                             ("write", [200, 200, 200, 200, 403]), ("admin", [200] * 5)]:
        found = [guarded.call(*each, headers={"Authorization": "Bearer " + secrets[access]}).status for each in calls]
        trial.equal("strangers", found, expected, f"calls with access '{access}'")
    forged = depot.call("DELETE", "/v1/records/marks/welcome", headers={"Origin": "https://evil.example"})
    trial.equal("strangers", forged.status, 403, "a request from another site's page")
