"""Snapshots of many pages that are pieced together from several depots, while every range of keys goes on changing."""
import time

from harness.data import SHORT
from harness.fleet import until
from harness.overwrites import Overwrites
from harness.trial import scenario
from harness.web import line
from scenarios.long_gaps import carried, move, part, two_depots
from scenarios.prepared import EAGER
from scenarios.reclaiming import RECLAIMING, Queue


class Padded(Overwrites):
    """Small records with 20 MB of padding between them, so that they are cheap to read and yet span many pages."""

    def pad(self):
        for first in range(0, self.records, 500):
            tags = self.replica.save(line("put", self.collection, f"{n:05}+", {"x": self.random.randbytes(10000).hex()})
                                     for n in range(first, first + 500))
        return tags[-1]

    def scan(self, replica):
        return replica.call("POST", "/v1/query", {"collection": self.collection, "selector": {"n": {"$gt": 0}}, "limit": 10000})


def roam(trial, flags, absence):
    fleet, random = trial.fleet, trial.random
    depots = east, west = two_depots(fleet, *flags)
    train = fleet.train("train", *flags).dials(east, west)
    east.environment["TIDELINE_JAVA_OPTS"] = EAGER
    fleet.start()
    assets, queue = Padded(trial, west, records=2000, size=10), Queue(trial)
    assets.write(4000)
    assets.go_on(train)
    for turn in range(3):
        part(train)
        last = assets.pad()
        east.shows(last)
        time.sleep(absence)
        met = []
        while len(met) < 8 and not train.shows(last, 0):
            met.append(fault := random.choice(["move", "move", "kill the train", "kill a depot", "part the depots", "join the depots"]))
            move(train, depot := random.choice(depots), 2_500_000)
            enough = carried(train) + random.randrange(2_000_000, 7_000_000)
            until(lambda: carried(train) >= enough or train.shows(last, 0), 15)
            if fault.startswith("kill"):
                victim = train if fault == "kill the train" else depot
                victim.kill()
                victim.start()
            elif fault == "part the depots":
                part(east, west)
            elif fault == "join the depots":
                east.links[west].heal()
        fleet.heal()
        trial.check("resumption", train.shows(last), f"no end after {met}: {train.status()['links']}")
    queue.stop()
    assets.stop()
    trial.converges("a train roamed")
    assets.judge(fleet.replicas)
    queue.judge()
    trial.check("checker", train.logged("an interrupted snapshot goes on"), "no snapshot was interrupted")


@scenario(seconds=180)
def roaming_with_trimmed_snapshots(trial):
    roam(trial, SHORT, absence=12)


@scenario(seconds=220)
def roaming_with_whole_snapshots(trial):
    roam(trial, RECLAIMING, absence=22)
