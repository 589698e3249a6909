"""Legal requests that ended release 9e0b540 or stalled it, at their full size and on the default heap."""
import contextlib
import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.fleet import command, until
from harness.link import spawn
from harness.trial import scenario
from harness.web import Feed, line, ndjson
from scenarios.extremes import MIB, depot_and_absent_train

PATIENCE = 240  # These are about surviving. A huge record may cost time.


def send(trial, replica, what, lines):
    body = lines if isinstance(lines, bytes) else ndjson(json.dumps(each, separators=(",", ":")) for each in lines)
    answer = replica.call("POST", "/v1/batch", body, timeout=PATIENCE)
    if not trial.check("survival", answer.status == 200, f"{what}: {answer} {replica.output.read_text()[-300:]}"):
        raise RuntimeError(what)
    return answer.json["tags"][-1]


def open_get(replica, path):
    client = socket.create_connection(replica.http, timeout=PATIENCE)
    client.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
    return client


def size_of(replica, path, pause=0):
    with contextlib.suppress(OSError), open_get(replica, path) as client:
        return sum(time.sleep(pause) or len(data) for data in iter(lambda: client.recv(65536), b""))
    return 0


def crowd(count, work):
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(lambda _: work(), range(count)))


def survives(trial, what):
    replicas = trial.fleet.replicas
    last = mark(replicas[0], what)
    for replica in replicas:
        trial.check("survival", replica.shows(last, PATIENCE), f"{replica.label}, {what}: {replica.output.read_text()[-400:]}")
        replica.kill()
        replica.start()
    digests = [replica.get("/v1/digest", timeout=PATIENCE) for replica in replicas]
    trial.check("survival", {(a.status, a.raw) for a in digests} == {(200, digests[0].raw)}, f"after {what}: {list(map(str, digests))}")


def fat_patches(record_id, names, **more):
    return (line("patch", "c", record_id, {str(name): "y" * (MIB - 20)}, **more) for name in names)


@scenario(seconds=120)
def a_gigabyte_in_one_record(trial):
    depot, train = depot_and_absent_train(trial.fleet)
    for first in range(0, 1200, 15):
        send(trial, depot, "patches of 1 MiB", fat_patches("1", range(first, first + 15), merge="latest"))
    send(trial, depot, "its delete", [line("delete", "c", "1")])
    trial.fleet.heal()
    survives(trial, "a record of 1,200 MiB")
    trial.equal("records", train.get("/v1/records/c/1").status, 404, "the deleted record")


@scenario(seconds=160)
def a_large_record_rewritten(trial):
    depot = trial.fleet.depot("depot", *SHORT)
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    rewrite = ndjson(fat_patches("1", range(15))).encode()
    for _ in range(244):
        last = send(trial, depot, "a rewrite of 15 MB", rewrite)
    sizes = crowd(32, lambda: size_of(depot, "/v1/records/c"))
    trial.check("survival", min(sizes) > 15_000_000, f"32 lists of its collection: {sorted(sizes)[:3]}")
    until(lambda: has_left_the_log(depot, last), 90)
    train.lose_disk().start()
    survives(trial, "a snapshot of a record that was rewritten 244 times")


@scenario(seconds=200)
def slow_scans_during_a_catch_up(trial):
    depot, train = depot_and_absent_train(trial.fleet)
    template = ndjson(line("put", "c", f"BATCH/{n}", {"n": n, "text": "ordinary " * 153}) for n in range(10000)).encode()
    for n in range(300):
        last = send(trial, depot, "ordinary records", template.replace(b"BATCH", b"%d" % n))
    trial.fleet.heal()
    for reader in range(1, 17):
        until(lambda: train.process.poll() is not None or train.status()["received"]["writes"] >= 180_000 * reader, 60)
        spawn(size_of, train, "/v1/records/c?limit=10000", 0.5)
    trial.check("survival", train.shows(last, PATIENCE), f"slow scans during a catch-up: {train.output.read_text()[-300:]}")


@scenario(seconds=130)
def many_fields_and_collections(trial):
    depot, _ = depot_and_absent_train(trial.fleet)
    trial.fleet.heal()
    send(trial, depot, "an empty record", [line("put", "c", "1", {})])
    send(trial, depot, "560,000 fields", (line("patch", "c", "1", {f"field_{n}_{i:05}": 0 for i in range(40000)}) for n in range(14)))
    send(trial, depot, "a put over them", [line("put", "c", "1", {"a": 1})])
    template = ndjson(line("put", "wide", f"BATCH/{n}", {f"f{i}": 0 for i in range(2000)}) for n in range(500)).encode()
    for n in range(20):
        send(trial, depot, "records of 2,000 fields", template.replace(b"BATCH", b"%d" % n))
    send(trial, depot, "10,000 deletes of them", (line("delete", "wide", f"{n}/{i}") for n in range(20) for i in range(500)))
    for first in range(0, 2400, 16):
        send(trial, depot, "large collections", (line("put", f"c{n}", "1", {"x": "y" * 900_000}) for n in range(first, first + 16)))
    send(trial, depot, "tiny collections", (line("put", f"t{n}", "1", {}) for n in range(5000)))
    listed = depot.get("/v1/collections", timeout=PATIENCE)
    trial.check("survival", listed.status == 200 and b'"t4999"' in listed.raw, f"7,400 collections: {listed}")
    for first in range(0, 40, 10):
        send(trial, depot, "40 MiB", fat_patches("2", range(first, first + 10)))
    sizes = crowd(64, lambda: size_of(depot, "/v1/records/c/2"))
    trial.check("survival", min(sizes) > 40 * (MIB - 20), f"64 reads of 40 MiB: {sorted(sizes)[:3]}")
    survives(trial, "many fields and collections")


@scenario(seconds=100)
def greedy_queries(trial):
    """What is new since: sorts and indexes over large values, wide arrays, and a crowd of live queries."""
    depot = trial.fleet.depot("depot").start()
    for name, fields in ("text", ["x"]), ("arrays", ["a", "b"]):
        depot.call("PUT", f"/v1/indexes/c/{name}", {"fields": fields})
    for first in range(0, 2400, 15):
        send(trial, depot, "large values", (line("put", "c", str(n), {"x": "y" * 1_000_000 + str(n)}) for n in range(first, first + 15)))
    send(trial, depot, "wide arrays", (line("put", "c", f"a{n}", {"a": list(range(70000)), "b": list(range(70000))}) for n in range(15)))
    send(trial, depot, "a deep value", b'{"op":"put","collection":"c","id":"deep","body":{"x":%s,"a":%s}}' % ((b"[" * 100000 + b"]" * 100000,) * 2))
    ask = lambda **query: depot.call("POST", "/v1/query", {"collection": "c", "selector": {}, **query}, timeout=PATIENCE)
    for answer in crowd(4, lambda: ask(sort=[{"x": "desc"}], fields=["none"], limit=10000)):
        trial.check("survival", answer.status == 200 and answer.json["records"], f"a sort by 2.4 GB of keys: {answer}")
    for selector, due in ({"a": 69999, "b": 5}, 15), ({"a": {"$in": list(range(-20000, 1))}}, 15), ({"x": {"$gt": "y"}}, 2400):
        answer = ask(selector=selector, count=True)
        trial.check("queries", answer.status == 200 and answer.json["count"] == due, f"{selector!s:.50}: {answer}, not {due}")
    nested = depot.call("POST", "/v1/query", '{"collection":"c","selector":%s{}%s}' % ('{"$and":[' * 20000, "]}" * 20000))
    trial.check("errors", nested.status in (200, 400, 413), f"a selector nested 20,000 deep: {nested}")
    with contextlib.ExitStack() as idlers:
        for _ in range(40):
            idlers.enter_context(open_get(depot, "/v1/query/live?q=%7B%22collection%22:%22c%22,%22selector%22:%7B%7D,%22limit%22:20%7D"))
        time.sleep(5)
        survives(trial, "greedy queries")


@scenario(seconds=130)
def stalls(trial):
    depot = trial.fleet.depot("depot").start()
    puts, deletes = (ndjson(line(op, "q", f"BATCH/{n}", body) for n in range(10000)).encode() for op, body in (("put", {}), ("delete", None)))
    for n in range(800):
        for template in puts, deletes:
            send(trial, depot, "a queue", template.replace(b"BATCH", b"%d" % n))
    polls = [spawn(size_of, depot, "/v1/records/q") for _ in range(4)]
    while any(poll.is_alive() for poll in polls):
        answer = depot.call("PUT", "/v1/records/c/1", {})
        trial.check("no-stall", answer.status == 200 and answer.ended - answer.began < 2, f"a put beside four long polls: {answer}")
    with contextlib.ExitStack() as idlers:
        for _ in range(16):
            idlers.enter_context(open_get(depot, "/v1/changes?from=oldest"))
        time.sleep(5)
        feed = Feed(depot.http)
        trial.check("no-stall", until(lambda: len(feed.events) > 30000, 30), "a feed beside 16 that never read")
        feed.following = False

    body = ndjson(fat_patches("slow", range(14))).encode()
    steadily = lambda: (time.sleep(0.02) or body[at:at + 62500] for at in range(0, len(body), 62500))
    for answer in crowd(4, lambda: depot.call("POST", "/v1/batch", steadily(), headers={"Content-Length": len(body)})):
        trial.check("availability", answer.status == 200, f"14 MiB at 25 Mbit/s, beside three more: {answer}")


@scenario(seconds=40)
def undoing_a_mistake(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot")
    other, spare = fleet.depot("other").dials(depot), fleet.depot("spare")
    fleet.start()
    url, backup, export = "http://%s:%d" % depot.http, fleet.folder / "backup", fleet.folder / "export"
    other.shows(send(trial, depot, "3 MiB", fat_patches("1", range(3))))
    body = depot.get("/v1/records/c/1").json["body"]
    command("backup", "--url", url, backup)
    other.shows(send(trial, depot, "the mistake", [line("delete", "c", "1")]))
    command("restore", "--data", depot.lose_disk().data, backup)
    depot.flags.append("--isolated")
    depot.start()
    trial.check("isolation", not until(lambda: depot.get("/v1/records/c/1?allow_partial=true").status != 200, 8), "the mistake was replayed")
    command("export", export, "--url", url, "--allow-partial")
    imported = command("import", export, "--url", "http://%s:%d" % spare.http)
    trial.check("commands", spare.get("/v1/records/c/1").json.get("body") == body, f"a record of 3 MiB, imported: {imported.stderr}")
    rebound = {"Host": f"evil.example:{spare.http[1]}", "Origin": f"http://evil.example:{spare.http[1]}"}
    for method, path in ("PUT", "/v1/records/c/2"), ("GET", "/v1/backup"):
        answer = spare.call(method, path, {} if method == "PUT" else None, headers=rebound)
        trial.check("isolation", 400 <= answer.status < 500, f"{method} by DNS rebinding: {answer}")


@scenario(seconds=50)
def a_sole_depot_is_damaged(trial):
    depot = trial.fleet.depot("depot", *SHORT)
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    last = fill(train, "c", 20000, trial.random, size=200)
    until(lambda: has_left_the_log(depot, last), 60)
    truth = train.get("/v1/export").raw
    train.links[depot].cut()
    depot.kill(signal.SIGTERM)
    victim = max(depot.data.rglob("*.sst"), key=lambda path: path.stat().st_size)
    content = bytearray(victim.read_bytes())
    content[len(content) // 3] ^= 1
    victim.write_bytes(content)
    depot.start()
    newcomer, deadline = trial.fleet.train("newcomer").dials(depot).start(), time.time() + 15
    while time.time() < deadline:
        if depot.process.poll() is not None:
            depot.start()  # As its service manager would.
        depot.get("/v1/export")
        for replica in depot, newcomer:
            answer = replica.get(f"/v1/records/c/{trial.random.randrange(20000):07}")
            trial.check("damage", answer.status != 404, f"{replica.label}, {answer.state}, denies a saved record")
    trial.fleet.heal()
    trial.converges("the only sound copy came back")
    trial.check("damage", newcomer.get("/v1/export").raw == truth, "records were lost")
