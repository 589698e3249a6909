#!/usr/bin/env python3
"""Records what a release writes to its disk and says on a link, for the tests that keep later releases compatible.

It takes no arguments. It builds the last commit with bin/release, runs that, and writes ../resources/releases/VERSION.zip.

The archive holds two meetings of a depot and a train, `delta/` and `snapshot/`. Each has both data folders as they
were beforehand, with their exports and digests; `link`, the frames that crossed; and the export that both ended with.
`backup` is of the depot after the second meeting.

Since 0.2.0 there is more. `aged/` has a depot with an overflow, a reclaimed map and an index, and its backup. `staged/` has
a train that was killed with most of that depot's snapshot. `messages` has a frame of every kind, from
MessageSpecimens, and `COMMIT` says what was recorded.

Since 0.3.0 there are also trains that were killed with work outstanding, each beside its depot. The train in `behind/`
knows of a backlog that it lacks. The one in `refilling/` lost its store, and then deleted one record and patched another.
The one in `salvaged/` has unsent writes behind a damaged sector of its log. `after.export` is what the release made of
each pair once they had linked.

Since 0.5.0, `applications/` has a depot with users, rules, history, counters, sets and a file, its backup, and a scoped train
that was killed in a tunnel with more of each unsent. `before.json` has the depot's answers to some reads, and `after.json`
its answers once the two had linked.
"""
import itertools, json, random, shutil, socket, subprocess, tempfile, threading, time, urllib.request, uuid, zipfile
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
ROOT = TESTS.parents[2]
WORK = Path(tempfile.mkdtemp())
RELEASE = WORK / "release"
LAUNCHER = RELEASE / "bin/tideline"
OUT = WORK / "out"
RANDOM = random.Random(1)
NOBODY = 1
PORTS = itertools.count(17_400)  # below those that the system hands out


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def until(condition):
    deadline = time.time() + 90
    while not condition():
        assert time.time() < deadline, "waited in vain; see " + str(WORK)
        time.sleep(0.1)


class Replica:
    def __init__(self, name):
        self.name, self.http, self.link, self.process = name, next(PORTS), next(PORTS), None

    def start(self, peer=None, retention="6h", reclaim_after="24h", scope=None):
        founding = ["--new-fleet"] if self.name.startswith("depot") and not (WORK / self.name).exists() else []
        flags = {"name": self.name, "role": self.name.split("-")[0], "data": WORK / self.name, "fleet": "railway",
                 "http": f"127.0.0.1:{self.http}", "listen": f"127.0.0.1:{self.link}", "log-retention": retention,
                 "reclaim-after": reclaim_after}
        flags |= {"peer": f"127.0.0.1:{peer}"} if peer else {}
        flags |= {"scope": scope} if scope else {}
        with open(WORK / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [LAUNCHER, "serve", *founding, *(f"--{flag}={value}" for flag, value in flags.items())],
                stdout=log, stderr=log)
        until(self.answers)

    def stop(self, crash=False):
        self.process.kill() if crash else self.process.terminate()
        self.process.wait()

    def answers(self):
        try:
            return self.status()
        except OSError:
            return False

    def call(self, path, body=None, method=None):
        request = urllib.request.Request(f"http://127.0.0.1:{self.http}/v1/{path}", body, method=method)
        return urllib.request.urlopen(request).read()

    def status(self):
        return json.loads(self.call("status"))

    def write(self, count):
        self.batch(any_write(i) for i in range(count))

    def batch(self, writes):
        self.call("batch", "\n".join(map(json.dumps, writes)).encode())

    def back_up(self, file):
        run(LAUNCHER, "backup", file, f"--url=http://127.0.0.1:{self.http}")

    def stop_and_keep(self, folder, crash):
        folder.mkdir(parents=True, exist_ok=True)
        for answer in ("export", "digest", "clocks", "status"):
            partial = "?allow_partial=true&within=scope" if answer in ("export", "digest") else ""
            (folder / f"{self.name}.{answer}").write_bytes(self.call(answer + partial))
        self.stop(crash)
        shutil.copytree(WORK / self.name, folder / self.name, ignore=shutil.ignore_patterns("reserve", "place", "LOG*"))


def any_write(i):
    """Every operation and merge rule, on few enough ids to conflict, with values for each style of column."""
    fields = {
        "mm": round(RANDOM.uniform(0, 9), 2),
        "seen": f"2026-03-01T10:{i // 60 % 60:02}:{i % 60:02}.{i % 1000:03}Z",
        "part": str(uuid.UUID(int=RANDOM.getrandbits(128))),
        "note": " ".join(RANDOM.choices(["door", "brake", "sticks", "worn", "züge", "again", "left"], k=6)),
        "where": {"line": RANDOM.randrange(20), "cars": [RANDOM.randrange(9) for _ in range(i % 3)]},
        "any": RANDOM.choice([True, "text", 10**30, [1], {"a": None}])}
    body = dict(RANDOM.sample(sorted(fields.items()), RANDOM.randrange(len(fields) + 1)))
    write = {"op": RANDOM.choice(["put"] * 3 + ["patch"] * 6 + ["delete"]), "merge": RANDOM.choice(["keep"] * 3 + ["latest"]),
             "collection": RANDOM.choice(["defects", "readings"]), "id": f"D/{RANDOM.randrange(60)}"}
    if write["op"] == "patch" and i % 4 == 0:
        body["note"] = None
    return write if write["op"] == "delete" else write | {"body": body}


def relay(source, sink, side, frames, most_bytes):
    """Keeps each frame as: the letter of who sent it, its length in four bytes, and its bytes. Falls silent past a limit."""
    stream = source.makefile("rb")
    try:
        while prefix := stream.read(1):
            while prefix[-1] >= 0x80:
                prefix += stream.read(1)
            frame = stream.read(sum((digit & 0x7F) << 7 * place for place, digit in enumerate(prefix)))
            if (most_bytes := most_bytes - len(frame)) < 0:
                return
            frames.append(side + len(frame).to_bytes(4, "big") + frame)
            # A padded length offers frame checksums, which the transcript has no use for.
            sink.sendall((prefix[:-2] + bytes([prefix[-2] & 0x7F]) if prefix[-1] == 0 and prefix[:-1] else prefix) + frame)
    except OSError:
        pass


def link(depot, train, most_bytes=1 << 30):
    """Starts both, and returns the list to which their frames are added."""
    frames = []
    depot.start()
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        train.start(peer=proxy.getsockname()[1])
        near, far = proxy.accept()[0], socket.create_connection(("127.0.0.1", depot.link))
    for ends in ((near, far, b"t"), (far, near, b"d")):
        threading.Thread(target=relay, args=(*ends, frames, most_bytes), daemon=True).start()
    return frames


def meet(depot, train, folder):
    frames = link(depot, train)
    until(lambda: train.status()["state"] == "current" and train.call("digest") == depot.call("digest"))
    (folder / "link").write_bytes(b"".join(frames))
    (folder / "after.export").write_bytes(depot.call("export"))


def record_meetings(depot, train, witness):
    # The depot has a store and a log, and the train, which has never linked, has crashed with only a log.
    depot.start()
    depot.write(300)
    depot.stop()
    depot.start()
    depot.write(100)
    depot.stop_and_keep(OUT / "delta", crash=False)
    train.start(peer=NOBODY)
    train.write(100)
    train.stop_and_keep(OUT / "delta", crash=True)
    meet(depot, train, OUT / "delta")

    # The train goes away, and holds the only copy of some writes. The depot's log moves past it.
    train.stop()
    train.start(peer=NOBODY)
    train.write(100)
    train.stop_and_keep(OUT / "snapshot", crash=True)
    depot.stop()
    depot.start(retention="10s")
    witness.start(peer=depot.link)
    witness.call("digest?wait_for=current&timeout=60s")
    for _ in range(40):
        depot.write(5)
        witness.write(5)
    until(lambda: depot.status()["log"]["writes"] == 0)
    witness.stop()
    depot.stop()
    depot.start()
    depot.write(20)
    depot.stop_and_keep(OUT / "snapshot", crash=True)
    meet(depot, train, OUT / "snapshot")
    assert train.status()["received"]["snapshots"] == 1
    depot.back_up(OUT / "backup")

    # And a folder whose log begins with an installed snapshot.
    train.stop_and_keep(OUT / "installed", crash=True)


def record_aged_depot(depot, witness):
    depot.stop()
    depot.start(retention="10s", reclaim_after="10s")
    witness.start(peer=depot.link)
    depot.call("indexes/defects/by-mm", b'{"fields":["mm"]}', "PUT")
    depot.call("records/manuals/M1", json.dumps({"text": "mind the gap " * 30_000}).encode(), "PUT")
    # These do not compress, so that the snapshot has many pages.
    depot.batch({"op": "put", "collection": "parts", "id": f"P{i:04}", "body": {"serial": RANDOM.randbytes(24).hex()}}
                for i in range(3_000))
    until(lambda: depot.status()["log"]["writes"] == 0 and (maps := json.loads(depot.call("clocks")))["reclaimed"] == maps["newest"])
    witness.stop()
    (OUT / "aged").mkdir()
    (OUT / "aged/query").write_text(json.dumps(query := {"collection": "defects", "selector": {"mm": {"$gt": 3}}, "sort": [{"mm": "desc"}]}))
    (OUT / "aged/answer").write_bytes(depot.call("query", json.dumps(query).encode()))
    depot.back_up(OUT / "aged/backup")
    depot.stop_and_keep(OUT / "aged", crash=False)
    assert any((OUT / "aged/depot-1/indexes").rglob("*.segment"))


def record_staged_transfer(depot, train):
    link(depot, train, most_bytes=60_000)
    spool = WORK / train.name / "log/incoming-snapshot"
    until(lambda: spool.exists() and spool.stat().st_size > 50_000)
    train.stop_and_keep(OUT / "staged", crash=True)


def overwrite(file, offset, size):
    with open(file, "r+b") as out:
        out.seek(offset)
        out.write(RANDOM.randbytes(size))


def fill_with_parts(depot, count):
    depot.batch({"op": "put", "collection": "parts", "id": f"P{i:04}", "body": {"serial": RANDOM.randbytes(100).hex()}}
                for i in range(count))


def fall_behind(depot, train):
    train.stop()
    fill_with_parts(depot, 3_000)
    depot.stop()
    link(depot, train, most_bytes=60_000)
    until(lambda: train.status()["state"] == "catching-up")
    train.write(20)
    time.sleep(3)


def lose_store(depot, train):
    depot.stop()
    depot.start(retention="10s")
    # The train's log must not be able to refill its store, so it joins again by snapshot.
    train.stop()
    shutil.rmtree(WORK / train.name)
    until(lambda: depot.status()["log"]["writes"] == 0)
    train.start(peer=depot.link)
    train.call("digest?wait_for=current&timeout=60s")
    train.stop()
    overwrite(next((WORK / train.name).glob("store/MANIFEST*")), 20, 16)
    train.start(peer=NOBODY)
    train.call("records/parts/P0001", method="DELETE")
    train.call("records/parts/P0002", b'{"serial":"replaced"}', "PATCH")


def damage_log(_depot, train):
    train.stop()
    train.start(peer=NOBODY)
    train.write(100)
    train.stop(crash=True)
    overwrite(max((WORK / train.name).glob("log/0*.log")), 4096, 4096)
    train.start(peer=NOBODY)
    train.call("records/notes/N1", b'{"text":"after the damage"}', "PUT")


def new_pair():
    pair = Replica("depot-1"), Replica("train-1")
    replicas.extend(pair)
    for replica in pair:
        shutil.rmtree(WORK / replica.name)
    return pair


def record_outstanding_work(folder, trouble):
    depot, train = new_pair()
    depot.start()
    train.start(peer=depot.link)
    train.call("digest?wait_for=current&timeout=60s")
    fill_with_parts(depot, 300)
    until(lambda: train.call("digest") == depot.call("digest"))
    trouble(depot, train)
    train.stop_and_keep(folder, crash=True)
    depot.stop_and_keep(folder, crash=False)
    depot.start()
    train.start(peer=depot.link)
    until(lambda: train.status()["state"] == "current" and train.call("digest") == depot.call("digest"))
    (folder / "after.export").write_bytes(depot.call("export"))
    train.stop()
    depot.stop()


def work_on(replica, name):
    """Uses each feature once, with values that name the replica."""
    replica.call("records/defects/D1", json.dumps({"severity": len(name)}).encode(), "PATCH")
    replica.call("records/stock/M12", json.dumps({"$inc": {"bolts": -4}, "$addToSet": {"tags": name}}).encode(), "POST")
    replica.call(f"records/inspections/{name}", b'{"result":"pass"}', "PUT")
    replica.call(f"records/photos/{name}/files/photo", f"a photo by {name} ".encode() * 20_000, "PUT")
    replica.call(f"records/outside/{name}", b'{"km":41}', "PUT")


def record_applications(folder):
    def keep_answers(file, names):
        paths = ["export", "users", "roles", "collections/defects", "collections/inspections", "records/defects/D1/history",
                 *(f"records/photos/{name}/files/photo" for name in names)]
        (folder / file).write_text(json.dumps({f"/v1/{path}": depot.call(path).decode() for path in paths}))

    scope = "defects,inspections,photos,stock"
    depot, train = new_pair()
    depot.start()
    depot.call("roles/crew", b'{"write":["defects"]}', "PUT")
    depot.call("users/ann", b'{"roles":["crew"],"read":["stock"]}', "PUT")
    depot.call("collections/defects", b'{"history":true,"schema":{"required":["severity"]}}', "PUT")
    depot.call("collections/inspections", b'{"append_only":true}', "PUT")
    depot.call("records/stock/M12", b'{"bolts":100,"tags":["new"]}', "PUT")
    work_on(depot, "depot")
    train.start(peer=depot.link, scope=scope)
    train.call("records/stock/M12?wait_for=current&timeout=60s")
    train.stop()
    train.start(peer=NOBODY, scope=scope)
    work_on(train, "train-1")
    train.stop_and_keep(folder, crash=True)
    keep_answers("before.json", ["depot"])
    depot.back_up(folder / "backup")
    depot.stop_and_keep(folder, crash=False)
    depot.start()
    train.start(peer=depot.link, scope=scope)
    until(lambda: train.status()["unsent_files"] == 0 and b'"outside","id":"train-1"' in depot.call("export"))
    keep_answers("after.json", ["depot", "train-1"])
    train.stop()
    depot.stop()


def record_messages():
    specimens = TESTS / "java/tideline/server/upgrade/MessageSpecimens.java"
    run(Path(run(ROOT / "bin/find-jdk"), "bin/java"), "-cp", RELEASE / "lib/*", specimens, OUT / "messages")


RELEASE.mkdir()
run("tar", "-xzf", ROOT / run(ROOT / "bin/release"), "-C", RELEASE, "--strip-components=1")
ARCHIVE = TESTS / f"resources/releases/{run(LAUNCHER, '--version')}.zip"
replicas = depot, train, witness, newcomer = [Replica(name) for name in ("depot-1", "train-1", "train-2", "train-3")]
try:
    record_meetings(depot, train, witness)
    record_aged_depot(depot, witness)
    record_staged_transfer(depot, newcomer)
    depot.stop()
    for name, trouble in {"behind": fall_behind, "refilling": lose_store, "salvaged": damage_log}.items():
        record_outstanding_work(OUT / name, trouble)
    record_applications(OUT / "applications")
    record_messages()
    shutil.copy(RELEASE / "COMMIT", OUT)
finally:
    for replica in replicas:
        if replica.process:
            replica.stop(crash=True)
with zipfile.ZipFile(ARCHIVE, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
    for path in sorted(OUT.rglob("*")):
        archive.write(path, path.relative_to(OUT))
shutil.rmtree(WORK)
print(ARCHIVE)
