"""Snapshots that are picked out of what a depot prepared ahead."""
import shutil
import time

from harness.data import fill
from harness.overwrites import Overwrites
from harness.trial import scenario
from scenarios.long_gaps import move, part, receives, two_depots

EAGER = "-Dtideline.prepareEagerly=true"


def flip_bits(folder, random):
    for path in folder.iterdir():
        if content := bytearray(path.read_bytes()):
            content[random.randrange(len(content))] ^= 1
            path.write_bytes(content)


@scenario(seconds=160)
def prepared_snapshots(trial):
    """Trains leave at different times, and come back to depots whose prepared form is whole, damaged or gone.
    A small log makes the depots flush often, and an eager depot prepares after every flush."""
    fleet, random = trial.fleet, trial.random
    east, west = two_depots(fleet, "--log-max-size", "16M")
    trains = [fleet.train(f"train-{n}").dials(east, west) for n in range(4)]
    for depot in east, west:
        depot.environment["TIDELINE_JAVA_OPTS"] = EAGER
    for train in trains:  # No status field says which kind of snapshot came, but only a prepared one has pages to merge.
        train.environment["TIDELINE_JAVA_OPTS"] = f"-Xlog:class+load:file={train.data}.classes"
    fleet.start()
    assets, signals = Overwrites(trial, east, size=100), Overwrites(trial, west, "signals", size=100)

    def write(turn):
        for writer in assets, signals:
            last = writer.write(5000)
        for collection in "a", "m", "z":  # Never overwritten, so that a scan would save too little to be chosen.
            west.shows(fill(east, f"{collection}{turn}", 1500, random, size=4000))
        time.sleep(4)
        return last

    for turn, train in enumerate(trains):
        train.shows(write(turn))
        part(train)
    for turn in range(4, 7):
        last = write(turn)
    assets.go_on(*trains)
    signals.go_on(*trains)
    for train, trouble in zip(random.sample(trains, 4), ["changes of depot", "kills", "flipped bits", "loss"]):
        move(train, east, 6_000_000)
        for depot in (west, east, west) if trouble == "changes of depot" else ():
            receives(train, 10_000_000)
            move(train, depot, 6_000_000)
        for victim in {"kills": (train, east, train), "changes of depot": ()}.get(trouble, [east]):
            receives(train, 10_000_000)
            victim.kill()
            if trouble == "loss":
                shutil.rmtree(east.data / "store" / "prepared")
            elif trouble == "flipped bits":
                flip_bits(east.data / "store" / "prepared" / "pages", random)
            victim.start()
        trial.check("prepared", train.shows(last, 90), f"no end after {trouble}: {train.status()['links']}")
        was_prepared = "ShardMerger$Page" in train.data.with_suffix(".classes").read_text()
        trial.check("checker", was_prepared or trouble != "changes of depot", "no prepared snapshot was sent")
    assets.stop()
    signals.stop()
    fleet.heal()
    trial.converges("prepared snapshots")
    for writer in assets, signals:
        writer.judge(fleet.replicas, "prepared")
