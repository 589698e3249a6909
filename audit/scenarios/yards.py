"""Trains that serve each other as neighbours, with a depot in reach and without."""
import itertools
import time

from harness.data import SHORT, fill, mark
from harness.expect import SLACK_SECONDS, becomes, never_current_without, stays
from harness.fleet import until
from harness.link import spawn
from harness.load import Load
from harness.trial import scenario
from oracle.history import ANNOUNCED_SECONDS
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import two_depots


def yard(fleet, depots, count, *flags):
    """Each train names those after it, and the last names the first, as one needs the flag to accept the others."""
    trains = [fleet.train(f"train-{n}", *flags).dials(depots[n % len(depots)]) for n in range(count)]
    for one, other in [*itertools.combinations(trains, 2), (trains[-1], trains[0])]:
        one.dials(other)
    fleet.start()
    return trains


def depot_links(*trains):
    return [link for train in trains for peer, link in train.links.items() if peer.role == "depot"]


def followers(trains):
    return [train for train in trains if (train.status().get("source") or "").startswith("train")]


def audit_unsent(trial, load, train, depots):
    """All but the last `unsent_writes` of a train's writes must be at some depot."""
    while load.going:
        time.sleep(0.5)
        process, written, status = train.process, train.call("PUT", f"/v1/records/marks/{train.label}", {}), train.get("/v1/status")
        if written.status == status.status == 200 and process is train.process:
            clock, tick = written.json["tag"].rsplit(":", 1)
            if (sent := int(tick) - status.json["unsent_writes"]) > 0:
                answers = (depot.get(f"/v1/clocks?wait_for={clock}:{sent}&timeout=3s").status for depot in depots)
                trial.check("unsent", any(status != 503 for status in answers), f"no depot has {clock}:{sent}, which is not counted as unsent")


def yard_under_faults(trial, *flags):
    depots = two_depots(trial.fleet, *flags)
    trains = yard(trial.fleet, depots, 4, *flags)
    trial.check("checker", until(lambda: followers(trains), 30), "no train follows a neighbour")
    load, old = Load(trial), {}
    load.threads += [spawn(audit_unsent, trial, load, train, depots) for train in trains]
    injure(trial, 20)
    for link in depot_links(*trains):
        link.black_hole()
    victim = trial.random.choice(trains)
    victim.kill()
    old[victim] = victim.copy_disk()
    victim.start()
    time.sleep(16)
    depot_links(trial.random.choice(trains))[0].heal()
    time.sleep(6)
    injure(trial, 10)
    recovered(trial, "a tunnel")
    for train in victim, next((train for train in trains if train not in followers(trains)), trains[0]):
        train.lose_disk(old.pop(train, None)).start()
        injure(trial, 5)
        recovered(trial, f"{train.label} lost its disk")
    judge(trial, load, "faults in a yard", trial.fleet.replicas)


@scenario(seconds=100)
def yard_within_the_retention(trial):
    yard_under_faults(trial)


@scenario(seconds=110)
def yard_beyond_the_retention(trial):
    yard_under_faults(trial, *SHORT)


@scenario(seconds=45)
def side_by_side_in_a_tunnel(trial):
    """They stay for longer than the retention, and only one comes out."""
    depot = trial.fleet.depot("depot", *SHORT)
    trains = yard(trial.fleet, [depot], 2, *SHORT)
    lost, survivor = trial.random.sample(trains, 2)
    for link in depot_links(*trains):
        link.cut()
    news = mark(depot, "news")
    for train in trains:
        becomes(trial, "offline", train, "offline", 12, "with a neighbour and no depot")
    last = []
    for train, other in (lost, survivor), (survivor, lost), (lost, survivor):
        fill(train, f"turn-{len(last)}", 999, trial.random)
        answer = train.call("PUT", f"/v1/records/marks/{len(last)}?wait_for=peer&timeout=30s", {})
        trial.equal("unsent", answer.status, 200, f"wait_for=peer on {train.label}")
        last.append(answer.json["tag"])
        trial.check("neighbours", other.shows(last[-1], 10), f"{other.label} lacks what it confirmed")
    stays(trial, "offline", trains, {"offline"}, 14, "in the tunnel")
    trial.equal("unsent", [train.status()["unsent_writes"] for train in (lost, survivor)], [2000, 1000], "in the tunnel")
    lost.lose_disk()
    survivor.kill()
    survivor.start()
    time.sleep(3)
    depot_links(survivor)[0].heal()
    trial.check("neighbours", all(map(depot.shows, last)) and survivor.shows(news), "the survivor did not deliver the writes of both")
    trial.equal("neighbours", depot.status()["received"]["snapshots"], 0, "snapshots that the depot took")
    trial.check("unsent", until(lambda: survivor.status()["unsent_writes"] == 0, 10), "the survivor has unsent writes")
    stays(trial, "restoring", [lost.start()], {"restoring"}, 3, "wiped, with a current neighbour and no depot")
    trial.fleet.heal()
    trial.converges("a tunnel")


@scenario(seconds=170)
def followers_are_judged_by_their_depot(trial):
    """Whatever keeps the fetcher from bringing a write, a follower must get it, and not be current meanwhile."""
    east, west = two_depots(trial.fleet)
    trains = yard(trial.fleet, [east, west], 3)
    between = [link for train in trains for peer, link in train.links.items() if peer.role == "train"]
    for trouble in "a slow yard", "a slow fetcher", "a paused fetcher", "a fetcher beyond a partition":
        # A train goes on avoiding a fetcher that failed it for as long as the fleet is idle.
        is_a_tree = until(lambda: mark(east, "pulse") and len(followers(trains)) == 2, 90, pause=0.5)
        trial.check("neighbours", is_a_tree, f"no tree before {trouble}")
        fetcher = next(train for train in trains if train not in followers(trains))
        own = next(peer for peer in fetcher.links if peer.role == "depot")
        source = west if own is east else east
        watched = [train for train in trains if source in train.links]
        for link in {"a slow yard": between, "a slow fetcher": depot_links(fetcher)}.get(trouble, []):
            link.heal(100_000)
        if trouble == "a paused fetcher":
            fetcher.pause()
        if trouble == "a fetcher beyond a partition":
            east.links[west].black_hole()
            west.links[east].black_hole()
        fill(source, "bulk", 3000, trial.random, 500)
        mark(source, name := trouble.replace(" ", "-"))
        due = time.time() + 1 + ANNOUNCED_SECONDS + SLACK_SECONDS  # The next heartbeat announces it.
        for thread in [spawn(never_current_without, trial, train, name, trouble, due) for train in watched]:
            thread.join()
        fetcher.resume()
        trial.fleet.heal()
        trial.converges(trouble)


@scenario(seconds=30)
def a_follower_at_a_restoring_depot(trial):
    east, west = two_depots(trial.fleet)
    trains = yard(trial.fleet, [east, west], 2)
    trial.converges("a start")
    follower = until(lambda: followers(trains), 30)[0]
    own = next(peer for peer in follower.links if peer.role == "depot")
    east.links[west].cut()
    west.links[east].cut()
    own.lose_disk().start()
    becomes(trial, "current", follower, "catching-up", 20, "its own depot is restoring")
    stays(trial, "current", [follower], {"catching-up"}, 8, "its own depot is restoring")
    trial.fleet.heal()
    trial.converges("a follower's depot was wiped")
