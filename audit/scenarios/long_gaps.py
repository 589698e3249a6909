"""Gaps that a slow link cannot carry write by write: compacted transfers and their interruptions."""
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.fleet import until
from harness.load import Load
from harness.overwrites import Overwrites
from harness.trial import scenario
from harness.web import Feed
from scenarios.faults import judge

RATE = 250_000
GAP = 60_000  # 29 MB of writes, or two minutes of the link, of which 4 MB survive


def two_depots(fleet, *flags):
    east, west = fleet.depot("depot-east", *flags), fleet.depot("depot-west", *flags)
    return east.dials(west), west.dials(east)


def part(*replicas):
    for replica in replicas:
        for link in replica.links.values():
            link.cut()


def method(train):
    answer = train.get("/v1/status")
    return answer.status == 200 and next((link.get("method") for link in answer.json["links"] if link["up"]), None)


def carried(train):
    return sum(link.carried["down"] for link in train.links.values())


def receives(train, count, seconds=40):
    before = carried(train)
    return until(lambda: carried(train) >= before + count, seconds)


def move(train, depot, rate=RATE):
    part(train)
    train.links[depot].piece = 32768
    train.links[depot].heal(rate)


def finish(trial, load, overwrites, after):
    overwrites.stop()
    trial.fleet.heal()
    judge(trial, load, after, trial.fleet.replicas)
    overwrites.judge(trial.fleet.replicas)


@scenario(seconds=150)
def compacted_or_exact(trial):
    depot = trial.fleet.depot("depot")
    auto, exact = trial.fleet.train("auto").dials(depot), trial.fleet.train("exact", "--catch-up", "exact").dials(depot)
    trial.fleet.start()
    assets = Overwrites(trial, depot)
    assets.write(100)
    feeds = {train: Feed(train.http) for train in (auto, exact)}
    until(lambda: all(len(feed.tags()) == 101 for feed in feeds.values()), 30)
    part(auto, exact)
    last = assets.write(GAP * 2 // 3)
    own = fill(auto, "own", 500, trial.random)
    assets.go_on(auto, exact)
    for train in feeds:
        move(train, depot)
    trial.check("compacted", until(lambda: method(auto) == "compacted", 40), f"no switch: {auto.status()['links']}")
    trial.check("durability", depot.shows(own), "the train's own backlog waited for its download")
    trial.check("compacted", auto.shows(last), f"the compacted transfer did not end: {auto.status()['links']}")
    trial.check("convergence", exact.shows(last, 180), "the exact delta did not end")
    assets.stop()
    trial.converges("a compacted transfer beside an exact one")
    assets.judge(trial.fleet.replicas)
    for train, due in (auto, (1, 0)), (exact, (0, 0)):
        got = train.status()["received"]
        trial.equal("compacted", (got["compacted"], got["snapshots"]), due, f"{train.label}: compacted transfers and snapshots")
    trial.equal("exact-delta", exact.status()["received"]["writes"], len(assets.tags) + 500, "writes with --catch-up exact")
    until(lambda: all(assets.tags[-1] in feed.tags() for feed in feeds.values()), 30, pause=1)
    trial.check("feed", [tag for tag in feeds[exact].tags() if tag.startswith("depot")] == assets.tags, "the exact train's feed")
    trial.equal("feed", (len(feeds[auto].resets()), feeds[exact].resets()), (1, []), "resets")
    tick = 0
    for _, name, data in feeds[auto].events:
        if name == "reset":
            tick = None
        elif name == "change" and data["tag"].startswith("depot"):
            previous, tick = tick, int(data["tag"].rsplit(":", 1)[1])
            trial.check("feed", previous in (None, tick - 1), f"the feed went from {previous} to {tick} without a reset")

    part(auto)
    last = fill(depot, "never-overwritten", 30000, trial.random, size=500)
    move(auto, depot)
    receives(auto, 4_000_000)
    trial.equal("compacted", (method(auto), auto.status()["received"]["compacted"]), ("delta", 1), "where nothing is overwritten")


def interrupted(trial, flags, faults):
    """A train's transfer meets a fault after every 600 KB, while clients write on all three replicas."""
    east, west = two_depots(trial.fleet, *flags)
    train = trial.fleet.train("train").dials(east, west)
    trial.fleet.start()
    assets, load = Overwrites(trial, east, size=1000), Load(trial)
    train.shows(assets.write(4000))
    part(train)
    last = assets.write(GAP)
    west.shows(last)
    if flags:
        until(lambda: has_left_the_log(east, last) and has_left_the_log(west, last), 40)
    assets.go_on(train)
    move(train, source := east)
    trial.check("checker", until(lambda: method(train) in ("compacted", "snapshot"), 60), f"no transfer: {train.status()['links']}")
    met = []
    while not train.shows(last, 0) and len(met) < 10 and receives(train, 600_000):
        met.append(fault := trial.random.choice(faults))
        if fault == "move":
            move(train, source := west if source is east else east)
        else:
            victim = train if fault == "kill the train" else source
            victim.kill()
            victim.start()
    trial.check("checker", len(met) >= 4, f"the transfer met only {met}")
    trial.check("resumption", train.shows(last, 90), f"no end after {met}: {train.status()['links']}")
    finish(trial, load, assets, f"a transfer that met {met}")
    if not flags:
        trial.equal("depots-spared", [depot.logged("installed a") for depot in (east, west)], [0, 0], "installs on depots")


@scenario(seconds=170)
def compacted_through_kills(trial):
    interrupted(trial, (), ["kill the train", "kill the depot"])


@scenario(seconds=150)
def compacted_from_depot_to_depot(trial):
    interrupted(trial, (), ["move", "move", "move", "kill the train"])


@scenario(seconds=170)
def snapshot_from_depot_to_depot(trial):
    interrupted(trial, SHORT, ["move", "move", "kill the train", "kill the depot"])


@scenario(seconds=80)
def a_train_that_never_stays(trial):
    """It changes depot after every megabyte, which is four seconds of a 2 Mbit/s link."""
    east, west = two_depots(trial.fleet, *SHORT)
    train = trial.fleet.train("train").dials(east, west)
    trial.fleet.start()
    part(train)
    last = fill(east, "c", 8000, trial.random, size=1000)
    until(lambda: has_left_the_log(east, last) and has_left_the_log(west, last), 60)
    for depot in [east, west] * 8:
        before = carried(train)
        move(train, depot)
        until(lambda: train.shows(last, 0) or carried(train) >= before + 1_000_000, 40)
    trial.check("resumption", train.shows(last, 0), f"{carried(train)} bytes have crossed, and a snapshot of 8 MB is not in")


def between_partitioned_depots(trial, abandoned):
    east, west = two_depots(trial.fleet)
    # A depot compacts only what another holds too, so each side of the partition has two.
    trial.fleet.depot("depot-east-2").dials(east), trial.fleet.depot("depot-west-2").dials(west)
    rover, local = trial.fleet.train("rover").dials(east, west), trial.fleet.train("local").dials(west)
    trial.fleet.start()
    load, eastern, western = Load(trial), Overwrites(trial, east), Overwrites(trial, west, "signals")
    part(east, west, rover)
    last, _ = eastern.write(GAP), western.write(GAP)
    eastern.go_on(rover, west)
    western.go_on(rover)
    for depot in [east, west][-abandoned:]:
        move(rover, depot)
        # For a moment the method is still that of the transfer which this depot cannot go on with.
        switched = until(lambda: rover.logged(f"from {depot.name} comes compacted") and method(rover) == "compacted", 60)
        trial.check("compacted", switched, f"no switch: {rover.status()['links']}")
        receives(rover, 700_000)
    move(rover, east)
    # After two, the whole gap crosses the capped link write by write, which by itself takes two minutes.
    trial.check("resumption", rover.shows(last, 120 if abandoned == 1 else 180), f"no end at the depot where it stayed: {rover.status()['links']}")
    trial.equal("compacted", rover.status()["received"]["compacted"], 2 - abandoned, f"compacted, with {abandoned} abandoned")
    move(rover, west, None)
    trial.check("convergence", rover.shows(mark(west, "west")), "the other depot's writes did not reach the train")
    time.sleep(10)
    western.stop()
    finish(trial, load, eastern, "a train moved between partitioned depots")
    western.judge(trial.fleet.replicas)
    for replica in east, west, local:
        got = replica.status()["received"]
        trial.equal("depots-spared", (got["snapshots"], got["compacted"]), (0, 0), f"{replica.label}: snapshots, compacted transfers")


@scenario(seconds=170)
def compacted_between_partitioned_depots(trial):
    between_partitioned_depots(trial, abandoned=1)


@scenario(seconds=260)
def twice_abandoned_between_partitioned_depots(trial):
    """After two transfers that came to nothing, a train stays with the delta."""
    between_partitioned_depots(trial, abandoned=2)
