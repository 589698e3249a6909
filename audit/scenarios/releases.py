"""A fleet that is half of the previous release, and is upgraded under load. It needs AUDIT_PREVIOUS."""
import time

from harness.data import SHORT
from harness.fleet import PREVIOUS, TIDELINE
from harness.load import Load
from harness.overwrites import Overwrites
from harness.trial import Skipped, scenario
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import part, two_depots


@scenario(seconds=170)
def mixed_fleet(trial):
    if not PREVIOUS:
        raise Skipped("it needs AUDIT_PREVIOUS")
    fleet = trial.fleet
    east, west = two_depots(fleet, *SHORT)
    trains = [fleet.train(f"train-{n}", *SHORT).dials(*depots) for n, depots in enumerate([(east, west), (west, east)])]
    old = [west, trains[0]]
    for replica in old:
        replica.program = PREVIOUS
    fleet.start()
    load, assets = Load(trial), Overwrites(trial, east, records=4000)
    east.call("PUT", "/v1/indexes/assets/by-group", {"fields": ["group"]})
    assets.go_on(*trains)
    injure(trial, 20)
    part(*trains)
    assets.stop()
    assets.write(10000)
    assets.going = True
    assets.go_on(*trains)
    time.sleep(25)
    for train in trains:
        next(iter(train.links.values())).heal(200_000)
    time.sleep(5)
    injure(trial, 15)
    recovered(trial, "snapshots between releases")
    for replica, program in (trains[1], PREVIOUS), *((replica, TIDELINE) for replica in old):
        replica.kill()
        replica.program = program
        replica.start()
        injure(trial, 4)
    assets.stop()
    judge(trial, load, "an upgrade, and one train's way back", fleet.replicas)
    assets.judge(fleet.replicas, "mixed-fleet")
