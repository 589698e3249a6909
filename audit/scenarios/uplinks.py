"""Trains that return together to a depot whose own link is the narrow one."""
import functools
import time

from harness.data import fill, mark
from harness.expect import never_current_without
from harness.fleet import until
from harness.link import spawn
from harness.overwrites import Overwrites
from harness.proxy import Bottleneck
from harness.trial import scenario
from scenarios.long_gaps import part

UPLINK, BYTES_PER_SECOND = ("--uplink", "8Mbit"), 1_000_000


def place(train):
    answer = train.get("/v1/status")
    return answer.status == 200 and next((link["queue_place"] for link in answer.json["links"] if link.get("queue_place")), None)


def sent_by(depot, trains):
    return sum(train.links[depot].carried["down"] for train in trains)


def returning_together(trial, trouble, stated=True):
    """Alone, each gap would take 12 s. Shared, they take over the 45 s beyond which a slow link's would come compacted."""
    fleet = trial.fleet
    depot = fleet.depot("depot", *UPLINK if stated else ())
    live, *trains = [fleet.train(f"train-{n}").dials(depot) for n in range(7)]
    fleet.start()
    part(*trains)
    assets = Overwrites(trial, depot, records=400)
    assets.write(24000)
    live.shows(mark(depot, "end"))
    uploads = [fill(train, train.label, 200, trial.random) for train in trains]
    narrow = None if stated else Bottleneck(BYTES_PER_SECOND)
    for train in live, *trains:
        train.links[depot].bottleneck = narrow
    began, before = time.time(), sent_by(depot, fleet.replicas[1:])
    fleet.heal()
    assets.go_on(*trains[:2])
    watchers = [spawn(lambda train=train: trial.equal(
        "current", train.get("/v1/records/marks/end?wait_for=current&timeout=150s", timeout=180).status, 200, f"wait_for=current on {train.label}"))
        for train in trains]
    trial.check("queue", all(depot.shows(tag, 15) for tag in uploads), "uploads took over 15 s")
    trial.check("checker", until(lambda: any(map(place, trains)), 10), "no train was queued")
    trouble(depot, trains, lambda: any(watcher.is_alive() for watcher in watchers), live)
    for watcher in watchers:
        watcher.join()
    allowed = (time.time() - began + 1) * BYTES_PER_SECOND
    trial.check("uplink" if stated else "checker", (sent := sent_by(depot, fleet.replicas[1:]) - before) <= allowed, f"{sent} bytes, where {allowed:.0f} were allowed")
    assets.stop()
    trial.converges("a queue")
    assets.judge(fleet.replicas)
    for train in live, *trains:
        received = train.status()["received"]
        trial.equal("queue", (received["compacted"], received["snapshots"]), (0, 0), f"compacted transfers and snapshots on {train.label}")


def look_on(trial, depot, trains, going, live):
    while going():
        for train in filter(place, trains):
            answer = train.call("PUT", "/v1/records/marks/queued?wait_for=peer&timeout=5s", {})
            trial.equal("queue", answer.status, 200, f"wait_for=peer on {train.label}, which is queued")
        trial.check("queue", live.shows(mark(depot, "live"), 5), "a live stream lags by over 5 s")
        trial.equal("queue", [train.label for train in (live, *trains) if train.state() == "offline"], [], "offline trains")
        time.sleep(1)


@scenario(seconds=120)
def a_queue_at_the_depot(trial):
    returning_together(trial, functools.partial(look_on, trial))


@scenario(seconds=120)
def a_queue_at_an_unstated_rate(trial):
    """The same, but the proxies share the rate and nobody tells the depot. With equal shares, all would end together."""
    def time_them(depot, trains, going, live):
        began, waits = time.time(), []
        timers = [spawn(lambda train=train: train.get("/v1/records/marks/end?wait_for=current&timeout=150s", timeout=180)
                        and waits.append(round(time.time() - began))) for train in trains]
        look_on(trial, depot, trains, going, live)
        for timer in timers:
            timer.join()
        trial.check("queue", waits[2] < 0.8 * waits[-1], f"half were not current early: after {waits} s")
    returning_together(trial, time_them, stated=False)


@scenario(seconds=130)
def faults_in_a_queue(trial):
    def injure_the_queue(depot, trains, going, live):
        stalled = next(train for train in trains if not place(train))
        stalled.pause()
        time.sleep(7)
        stalled.resume()
        for train in trial.random.sample(trains, 3):
            train.links[depot].reset()
            time.sleep(2)
        depot.kill()
        depot.start()
        time.sleep(10)
        depot.pause()
        time.sleep(4)
        depot.resume()
    returning_together(trial, injure_the_queue)


@scenario(seconds=110)
def a_long_gap_among_short_ones(trial):
    """Four trains are put back on old disks again and again, so shorter gaps never stop coming."""
    fleet = trial.fleet
    depot = fleet.depot("depot", *UPLINK)
    long, *shorts = [fleet.train(f"train-{n}").dials(depot) for n in range(5)]
    fleet.start()
    part(long)
    bulk = fill(depot, "long", 12000, trial.random, 500)
    for train in shorts:
        train.shows(bulk)
        train.kill()
    last, done, turns = fill(depot, "short", 6000, trial.random, 500), [], []

    def come_again(train, old):
        while not done:
            turns.append(train.start().shows(last, 120))
            train.lose_disk(old)

    threads = [spawn(come_again, train, train.copy_disk()) for train in shorts]
    until(lambda: turns, 60)
    long.links[depot].heal()
    trial.check("checker", until(lambda: place(long), 10), "the long gap was not queued")
    trial.check("queue", long.get(f"/v1/clocks?wait_for={last}&timeout=120s", timeout=150).status == 200, "9 MB did not come in 120 s")
    done.append(True)
    for thread in threads:
        thread.join()
    trial.check("queue", all(turns), f"short gaps that came in 120 s: {turns}")
    trial.converges("a long gap")


@scenario(seconds=100)
def moving_to_another_depot(trial):
    """The other depot has room and is current. At first it lacks what the trains are waiting for."""
    fleet = trial.fleet
    east, west = fleet.depot("depot-east", *UPLINK), fleet.depot("depot-west")
    fleet.depot("depot-north").dials(west)
    west.dials(east, fleet.replicas[-1])
    trains = [fleet.train(f"train-{n}").dials(east, west) for n in range(4)]
    fleet.start()
    for west_has_it in False, True:
        part(*trains)
        if not west_has_it:
            west.links[east].cut()
        fill(east, f"bulk-{west_has_it:d}", 16000, trial.random, 500)
        last = mark(east, name := f"end-{west_has_it}")
        if west_has_it:
            west.shows(last)
        for train in trains:
            train.links[east].heal()
        behind = "catching-up" if west_has_it else "offline"  # as their depot is
        trial.check("checker", until(lambda: all(train.state() == behind for train in trains) and any(map(place, trains)), 30), "no queue")
        watchers = [spawn(never_current_without, trial, train, name, f"west has it: {west_has_it}", 0, "moving") for train in trains]
        before = sent_by(west, trains)
        for train in trains:
            train.links[west].heal()
        for watcher in watchers:
            watcher.join()
        trial.equal("moving", sent_by(west, trains) - before > 1_000_000, west_has_it, "whether the other depot served a backlog")
        fleet.heal()
        trial.converges("a move")
