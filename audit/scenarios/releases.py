"""A fleet that is half of the previous release, and is upgraded under load. It needs AUDIT_PREVIOUS."""
import time

from harness.data import SHORT
from harness.fleet import PREVIOUS, TIDELINE
from harness.load import Load
from harness.overwrites import Overwrites
from harness.trial import Skipped, scenario
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import part, two_depots


def refusal_to_downgrade(replica) -> str:
    replica.kill()
    replica.program = PREVIOUS
    try:
        replica.start()
    except RuntimeError as refusal:
        return str(refusal)
    return ""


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
    trial.check("settings", "unknown format version" in refusal_to_downgrade(trains[1]), "the previous release did not refuse an upgraded folder")
    for replica in trains[1], *old:
        replica.kill()
        replica.program = TIDELINE
        replica.start()
        injure(trial, 4)
    assets.stop()
    judge(trial, load, "an upgrade, and one train's refused way back", fleet.replicas)
    assets.judge(fleet.replicas, "mixed-fleet")
