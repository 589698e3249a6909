"""Crashes in the middle of a batch, a file system that is really full, flipped bits, and backups."""
import errno
import itertools
import signal
import subprocess
import time

from harness.data import fill, mark
from harness.fleet import command, until
from harness.link import spawn
from harness.load import Load
from harness.trial import scenario
from harness.web import line, ndjson
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import part, two_depots

MOUNT_TMPFS = ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs"]


@scenario(seconds=30)
def crashes_in_a_batch(trial):
    depot, saved = trial.fleet.depot("solo").start(), [0]
    numbers = itertools.count(1)
    template = ndjson(line("put", "c", f"{n:04}", {"batch": "NUMBER", "x": trial.random.randbytes(400).hex()}) for n in range(10000))

    def write():
        for number in numbers:
            if depot.call("POST", "/v1/batch", template.replace('"NUMBER"', str(number))).status != 200:
                return
            saved.append(number)

    for turn in range(8):
        writer, deadline = spawn(write), time.time() + trial.random.uniform(0.5, 2)
        while time.time() < deadline - 0.4:
            batches = {r["body"]["batch"] for r in depot.get("/v1/records/c?limit=10000").json["records"]}
            trial.check("batch", len(batches) <= 1, f"one page shows parts of batches {batches}")
        time.sleep(max(0, deadline - time.time()))
        code = depot.kill(signal.SIGKILL if turn else signal.SIGTERM)
        trial.check("settings", turn or code in (0, 143), f"exit code {code} after SIGTERM")
        writer.join()
        records = depot.start().get("/v1/records/c?limit=10000").json["records"]
        batches = {record["body"]["batch"] for record in records} or {0}
        trial.check("batch", len(batches) == 1 and len(records) in (0, 10000), f"{len(records)} records of batches {batches}")
        trial.check("durability", min(batches) >= saved[-1], f"batch {saved[-1]} was saved, but {batches} shows")


def use_up(path):
    with open(path, "ab", buffering=0) as hog:
        try:
            while True:
                hog.write(bytes(1 << 20))
        except OSError as failure:
            assert failure.errno == errno.ENOSPC


@scenario(seconds=35)
def full_disk(trial):
    """Needs the right to mount a tmpfs. Without it, the claim is reported as not checked."""
    small = trial.fleet.folder / "small"
    small.mkdir()
    if subprocess.run([*MOUNT_TMPFS, small], capture_output=True).returncode == 0:
        try:
            on_a_small_disk(trial, small)
        finally:
            trial.fleet.stop()
            subprocess.run(["umount", small], check=True)


def on_a_small_disk(trial, small):
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    train.data = small / "data"
    trial.fleet.start()
    saved = 0
    for turn in "restart", "stay up":
        for n in range(200):
            use_up(small / "hog")
            answer = train.batch(line("put", "c", f"{turn}/{n}/{i}", {"x": trial.random.randbytes(500).hex()}) for i in range(1000))
            if answer.status != 200:
                break
            saved += 1000
        trial.check("full-disk", answer.status == 507 and answer.json["detail"], f"a write on a full disk: {answer}")
        fill(depot, f"remote{saved}{len(turn)}", 5000, trial.random, size=500)
        mark(depot, turn)
        saved += 5001
        if turn == "restart":
            train.kill()
            train.start()
        time.sleep(7)
        read = train.get(f"/v1/records/marks/{turn.replace(' ', '%20')}")
        trial.check("full-disk", read.status in (200, 404), f"a read on a full disk: {read}")
        trial.check("current", read.status == 200 or read.state != "current", "current, though the disk has no room for a backlog")
        (small / "hog").unlink()
        trial.check("full-disk", until(lambda: train.call("DELETE", "/v1/records/c/none").status == 200, 20), "writes do not resume")
        trial.converges("a full disk")
        trial.equal("full-disk", train.get("/v1/digest").json["records"], saved, "records: all that were saved, and no refused one")


@scenario(seconds=40)
def flipped_bits_and_backups(trial):
    fleet, random = trial.fleet, trial.random
    depot = fleet.depot("depot")
    train = fleet.train("train").dials(depot)
    fleet.start()
    for turn, folder in enumerate(["log", "store"]):
        for n in range(6):
            fill(random.choice([depot, train]), f"c{turn}{n}", 5000, random, size=200)
        trial.converges("writes")
        truth = depot.get("/v1/export").raw
        train.kill(signal.SIGTERM)
        trial.equal("backup", command("verify", train.data).returncode, 0, "verify of a sound folder")
        files = [path for path in train.data.rglob("*") if path.is_file() and path.name != "reserve"
                 and (path.parent.name == "log") == (folder == "log")]
        victim = max(files, key=lambda path: path.stat().st_size)
        content = bytearray(victim.read_bytes())
        content[random.randrange(len(content) // 10, len(content) // 2)] ^= 1 << random.randrange(8)
        victim.write_bytes(content)
        trial.check("backup", command("verify", train.data).returncode, f"verify passed a flipped bit in {victim.name}")
        train.start()

        def mended():
            if train.process.poll() is not None:
                train.start()  # As its service manager would.
            export = train.get("/v1/export")
            sound = export.status != 200 or export.raw == truth or (
                export.state != "current" and set(export.raw.splitlines()) <= set(truth.splitlines()))
            trial.check("damage", sound, f"a wrong export, marked {export.state}, after a flip in {victim.name}")
            return export.raw == truth
        trial.check("damage", until(mended, 60, pause=0.3), f"not mended 60 s after a flip in {victim.name}")
        depot.lose_disk().start()
        trial.converges(f"a replica with a flip in {victim.name} refilled its depot")
        trial.check("damage", depot.get("/v1/export").raw == truth, f"a flip in {victim.name} was passed on")

    backup = fleet.folder / "backup"
    trial.equal("backup", command("backup", "--url", "http://%s:%d" % train.http, backup).returncode, 0, "backup")
    trial.check("convergence", depot.shows(mark(train, "after the backup")), "a write")
    train.lose_disk().links[depot].cut()
    restored = command("restore", "--data", train.data, backup)
    trial.equal("backup", restored.returncode, 0, f"restore ({restored.stderr})")
    trial.check("backup", train.start().get("/v1/export").raw == truth, "a restored replica differs from its backup")
    fleet.heal()
    trial.converges("a restore")


@scenario(seconds=120)
def damaged_logs_with_unsent_writes(trial):
    """Three trains have their only copies in their stores, so each sends a round of snapshots through the fleet."""
    fleet, random = trial.fleet, trial.random
    depots = two_depots(fleet)
    trains = [fleet.train(f"train-{n}").dials(depots[n % 2]) for n in range(5)]
    fleet.start()
    load, damaged = Load(trial), trains[:3]
    part(*damaged)
    for train in damaged:
        fill(train, train.label, 4000, random, 500)
        train.kill(signal.SIGTERM)  # Which flushes the store. What is damaged before that may be lost.
        victim = max((train.data / "log").glob("0*"))
        with open(victim, "r+b") as file:
            file.seek(random.randrange(len(victim.read_bytes().rstrip(b"\0")) // 2))
            file.write(random.randbytes(64))
        train.start()
        trial.check("checker", (train.data / "salvage").exists(), f"{train.label} did not set its log aside")
    for train, depot in zip(damaged, itertools.cycle(depots)):
        link = train.links[depot]
        link.piece, carried = 32768, link.carried["up"]
        link.heal(500_000)
        until(lambda: link.carried["up"] > carried + 700_000, 20)
        victim = random.choice([train, *depots])
        victim.kill()
        victim.start()
    injure(trial, 15)
    recovered(trial, "three damaged logs")
    judge(trial, load, "a chain of snapshots", fleet.replicas)
    for replica, train in itertools.product(fleet.replicas, damaged):
        trial.equal("durability", len(replica.get(f"/v1/records/{train.label}?limit=10000").json["records"]), 4000,
                    f"the unsent records of {train.label} on {replica.label}")
    trial.check("checker", any(replica.status()["received"]["snapshots"] for replica in fleet.replicas), "nobody took a snapshot")
