"""Trains that serve each other as neighbours, with a depot in reach and without."""
import collections
import itertools
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.expect import SLACK_SECONDS, becomes, never_current_without, stays
from harness.fleet import command, until
from harness.link import spawn
from harness.load import Load
from harness.trial import scenario
from oracle.history import ANNOUNCED_SECONDS
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import two_depots


def yard(fleet, depots, count, *flags, prepare=lambda: None):
    """Each train names those after it, and the last names the first, as one needs the flag to accept the others."""
    trains = [fleet.train(f"train-{n}", *flags).dials(depots[n % len(depots)]) for n in range(count)]
    for one, other in [*itertools.combinations(trains, 2), (trains[-1], trains[0])]:
        one.dials(other)
    prepare()
    fleet.start()
    return trains


def certify(fleet):
    certs = fleet.folder / "certs"
    command("certs", "init", "--dir", certs)
    command("certs", "issue", "--dir", certs, *(replica.name for replica in fleet.replicas))
    for replica in fleet.replicas:
        replica.flags += ["--tls", certs / replica.name]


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


@scenario(seconds=130)
def a_large_yard_with_tls(trial):
    """Seven trains need a tree of two levels. Those that others follow are killed, with a depot in reach and without."""
    fleet = trial.fleet
    depot = fleet.depot("depot")
    trains = yard(fleet, [depot], 7, prepare=lambda: certify(fleet))

    def children():
        return collections.Counter(train.status().get("source") for train in trains)

    def is_a_tree():
        return mark(depot, "pulse") and (tree := children())["depot"] == 1 and None not in tree and max(tree.values()) <= 3

    trial.check("neighbours", until(is_a_tree, 90, pause=0.5), f"no tree with three children at most: {children()}")
    before = sum(link.carried["down"] for link in depot_links(*trains))
    last = fill(depot, "bulk", 8000, trial.random, 500)
    trial.check("neighbours", all(train.shows(last) for train in trains), "4 MB did not reach the yard")
    crossed = sum(link.carried["down"] for link in depot_links(*trains)) - before
    trial.check("neighbours", crossed < 6_000_000, f"4 MB took {crossed} bytes of the yard's link")
    load = Load(trial)
    load.threads += [spawn(audit_unsent, trial, load, train, [depot]) for train in trains]
    for turn in range(6):
        for link in depot_links(*trains) if turn == 3 else []:
            link.black_hole()
        tree = children()
        parents = [train for train in trains if tree[train.name]] or trains
        victims = trial.random.sample(parents, min(len(parents), 1 + turn % 2))
        for victim in victims:
            victim.kill()
        time.sleep(trial.random.uniform(1, 4))
        for victim in victims:
            victim.start()
        time.sleep(3)
    last = [mark(train, train.label) for train in trains]
    trial.check("neighbours", all(train.shows(tag) for train in trains for tag in last), "writes did not cross in a tunnel")
    depot_links(trial.random.choice(trains))[0].heal()
    trial.check("neighbours", all(map(depot.shows, last)), "one train did not deliver the writes of all")
    injure(trial, 10)
    judge(trial, load, "kills in a large yard", fleet.replicas)
    trial.equal("neighbours", depot.status()["received"]["snapshots"], 0, "snapshots that the depot took")


@scenario(seconds=60)
def a_train_that_lists_no_depot(trial):
    """It was let into the fleet once. Now it has only a neighbour, which is current."""
    fleet = trial.fleet
    depot = fleet.depot("depot")
    engine, carriage = yard(fleet, [depot], 2, prepare=lambda: certify(fleet))
    first = mark(depot, "first")
    carriage.shows(first)
    carriage.kill()
    carriage.links.pop(depot).cut()
    load = Load(trial)
    load.join(carriage.start())
    load.threads.append(spawn(audit_unsent, trial, load, carriage, [depot]))
    injure(trial, 20)
    trial.check("neighbours", depot.shows(mark(carriage, "up")) and carriage.shows(mark(depot, "down")), "writes did not cross the neighbour")
    trial.equal("current", carriage.get("/v1/clocks?wait_for=current&timeout=3s").status, 503, "wait_for=current with no depot")
    load.stop()
    trial.check("convergence", until(lambda: carriage.fingerprint() == depot.fingerprint(), 60, pause=0.5), "not identical in 60 s")
    states = {event["state"] for event in fleet.history if event.get("replica") == carriage.label and event.get("status")}
    trial.equal("offline", states, {"offline"}, "states of a train that lists no depot")
    judge(trial, load, "faults beside a train with no depot", [depot, engine])
    for link in *carriage.links.values(), engine.links[carriage]:
        link.cut()
    read = carriage.lose_disk().start().get("/v1/records/marks/first")
    trial.equal("restoring", read.status, 503, f"a record that an empty disk lacks, read while {read.state}")
    fleet.heal()
    stays(trial, "current", [carriage], {"restoring", "offline"}, 8, "wiped, and lists no depot")


@scenario(seconds=120)
def unsent_again_at_a_depot_that_lost_them(trial):
    """A fetcher and its follower had both been told that the depot held everything."""
    fleet = trial.fleet
    depot = fleet.depot("depot", *SHORT)
    trains = yard(fleet, [depot], 2, *SHORT)
    for turn, trouble in enumerate(["an old disk", "an old disk, and restarted trains", "an old disk beyond the log", "an empty disk"]):
        depot.kill()
        old = depot.copy_disk()
        depot.start()
        last = {train: fill(train, f"{train.label}-{turn}", 1000, trial.random, 500) for train in trains}
        trial.check("unsent", until(lambda: not any(train.status()["unsent_writes"] for train in trains), 30), f"unsent before {trouble}")
        if "beyond" in trouble:
            trial.check("checker", until(lambda: all(has_left_the_log(*its) for its in last.items()), 60), "the logs were not cut")
        for link in depot_links(*trains):
            link.cut()
        depot.lose_disk(None if "empty" in trouble else old).start()
        for train in trains:
            if "restarted" in trouble:
                train.kill()
                train.start()
            becomes(trial, "offline", train, "offline", 12, "its depot is cut off")
        for link in depot_links(*trains):
            link.heal(150_000)
        rose, deadline = set(), time.time() + 60
        while not all(depot.shows(tag, 0) for tag in last.values()) and time.time() < deadline:
            for train, tag in last.items():
                status, (clock, tick) = train.status(), tag.rsplit(":", 1)
                if status["state"] != "offline" and (unsent := status["unsent_writes"]) < 1000:
                    trial.check("unsent", depot.shows(f"{clock}:{int(tick) - unsent}", 1),
                                f"{trouble}: {train.label}, {status['state']} from {status.get('source')}, counts only {unsent} as unsent")
                if status["unsent_writes"]:
                    rose.add(train.label)
            time.sleep(0.2)
        trial.equal("unsent", rose, {train.label for train in trains}, f"{trouble}: trains whose count rose")
        fleet.heal()
        trial.converges(trouble)
        trial.check("durability", all(depot.shows(tag, 0) for tag in last.values()), f"{trouble}: the depot did not get them back")
