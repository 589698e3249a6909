#!/usr/bin/env python3
"""Records what a release writes to its disk and says on a link, for the tests that keep later releases compatible.

    record.py PATH/TO/bin/tideline ../resources/releases/NAME.zip

The archive holds two meetings of a depot and a train, `delta/` and `snapshot/`. Each has both data folders as they
were beforehand, with their exports and digests; `link`, the frames that crossed; and the export that both ended with.
`backup` is of the depot after the second meeting.
"""
import json, random, shutil, socket, subprocess, sys, tempfile, threading, time, urllib.request, uuid, zipfile
from pathlib import Path

LAUNCHER, ARCHIVE = sys.argv[1:]
WORK = Path(tempfile.mkdtemp())
OUT = WORK / "out"
RANDOM = random.Random(1)
NOBODY = 1


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def until(condition):
    deadline = time.time() + 90
    while not condition():
        assert time.time() < deadline, "waited in vain; see " + str(WORK)
        time.sleep(0.1)


class Replica:
    def __init__(self, name):
        self.name, self.http, self.link, self.process = name, free_port(), free_port(), None

    def start(self, peer=None, retention="6h"):
        flags = {"name": self.name, "role": self.name.split("-")[0], "data": WORK / self.name, "fleet": "railway",
                 "http": f"127.0.0.1:{self.http}", "listen": f"127.0.0.1:{self.link}", "log-retention": retention}
        flags |= {"peer": f"127.0.0.1:{peer}"} if peer else {}
        with open(WORK / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [LAUNCHER, "serve", *(f"--{flag}={value}" for flag, value in flags.items())], stdout=log, stderr=log)
        until(self.answers)

    def stop(self, crash=False):
        self.process.kill() if crash else self.process.terminate()
        self.process.wait()

    def answers(self):
        try:
            return self.status()
        except OSError:
            return False

    def call(self, path, body=None):
        return urllib.request.urlopen(f"http://127.0.0.1:{self.http}/v1/{path}", body).read()

    def status(self):
        return json.loads(self.call("status"))

    def write(self, count):
        self.call("batch", "\n".join(json.dumps(any_write(i)) for i in range(count)).encode())

    def stop_and_keep(self, folder, crash):
        folder.mkdir(parents=True, exist_ok=True)
        for answer in ("export", "digest"):
            (folder / f"{self.name}.{answer}").write_bytes(self.call(answer))
        self.stop(crash)
        shutil.copytree(WORK / self.name, folder / self.name, ignore=shutil.ignore_patterns("reserve", "LOG*"))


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


def relay(source, sink, side, frames):
    """Keeps each frame as: the letter of who sent it, its length in four bytes, and its bytes."""
    stream = source.makefile("rb")
    try:
        while prefix := stream.read(1):
            while prefix[-1] >= 0x80:
                prefix += stream.read(1)
            frame = stream.read(sum((digit & 0x7F) << 7 * place for place, digit in enumerate(prefix)))
            frames.append(side + len(frame).to_bytes(4, "big") + frame)
            sink.sendall(prefix + frame)
    except OSError:
        pass


def meet(depot, train, folder):
    frames = []
    depot.start()
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        train.start(peer=proxy.getsockname()[1])
        near, far = proxy.accept()[0], socket.create_connection(("127.0.0.1", depot.link))
    for ends in ((near, far, b"t"), (far, near, b"d")):
        threading.Thread(target=relay, args=(*ends, frames), daemon=True).start()
    until(lambda: train.status()["state"] == "current" and train.call("digest") == depot.call("digest"))
    (folder / "link").write_bytes(b"".join(frames))
    (folder / "after.export").write_bytes(depot.call("export"))


def record(depot, train, witness):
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
    subprocess.run([LAUNCHER, "backup", OUT / "backup", f"--url=http://127.0.0.1:{depot.http}"], check=True)

    # And a folder whose log begins with an installed snapshot.
    train.stop_and_keep(OUT / "installed", crash=True)


replicas = [Replica(name) for name in ("depot-1", "train-1", "train-2")]
try:
    record(*replicas)
finally:
    for replica in replicas:
        if replica.process:
            replica.stop(crash=True)
with zipfile.ZipFile(ARCHIVE, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
    for path in sorted(OUT.rglob("*")):
        archive.write(path, path.relative_to(OUT))
shutil.rmtree(WORK)
