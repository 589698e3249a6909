"""Fleets that are set up, or fall apart, in ways that nobody planned."""
import socket
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.fleet import until
from harness.trial import scenario
from harness.web import Feed


@scenario(seconds=50)
def depot_lost_with_a_trains_writes(trial):
    """The depot confirmed them, so the train let them leave its log. Now only the train's store has them."""
    fleet = trial.fleet
    doomed, heir = fleet.depot("doomed", *SHORT), fleet.depot("heir", *SHORT)
    doomed.dials(heir)
    heir.dials(doomed)
    train, other = fleet.train("train", *SHORT).dials(doomed, heir), fleet.train("other", *SHORT).dials(heir)
    third = fleet.depot("third", *SHORT).dials(heir)
    heir.dials(third)
    fleet.start()
    for link in doomed.links[heir], heir.links[doomed], train.links[heir]:
        link.cut()
    mark(doomed, "the depot's own")
    fill(other, "other", 2000, trial.random)
    last = fill(train, "train", 2000, trial.random)
    trial.check("retention", until(lambda: has_left_the_log(train, last), 30), "confirmed writes stay in a train's log")
    doomed.lose_disk()
    mark(train, "unsent")
    time.sleep(10)
    fleet.heal()
    trial.converges("a depot was lost with a train's writes")
    trial.equal("durability", other.get("/v1/digest").json["records"], 4002, "records in the end")


@scenario(seconds=40)
def twins(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot")
    train, twin = fleet.train("train").dials(depot), fleet.train("twin").dials(depot)
    fleet.start(depot, train)
    depot.shows(mark(train, "shared"))
    train.pause()
    time.sleep(0.3)
    old = train.copy_disk()
    twin.name, twin.data = train.name, train.copy_disk()
    train.resume()
    twin.start()
    feed = Feed(train.http)
    for n in range(20):
        for replica in train, twin:
            replica.call("PATCH", "/v1/records/c/both", {"by": replica.label, f"{replica.label}{n}": n})
        time.sleep(0.1)
    trial.converges("a clone ran beside its original, at one depot")
    trial.equal("durability", len(depot.get("/v1/records/c/both").json["body"]), 41, "fields written by both")
    twin.kill()

    feed.following = False
    train.lose_disk(old).links[depot].cut()
    train.start()
    fill(train, "other", 100, trial.random)
    resumed = Feed(train.http, "", feed.last_id)
    trial.check("feed", until(resumed.resets, 5), f"a feed went on across a restored disk: {resumed.events[:2]}")
    trial.equal("status", train.status()["unsent_writes"] >= 100, True, "unsent writes on an old disk")
    fleet.heal()
    trial.converges("an old disk")


@scenario(seconds=40)
def odd_peer_lists(trial):
    """All depots share one list, which names each of them. A train lists a dead address first, and one depot twice."""
    fleet = trial.fleet
    depots = [fleet.depot(f"depot-{n}") for n in range(3)]
    for depot in depots:
        depot.dials(*depots)
    train = fleet.train("train", *["--peer", "%s:%d" % depots[2].listen] * 2).dials(depots[0], depots[1])
    train.links[depots[0]].black_hole()
    fleet.start(*depots)
    fleet.start(train)
    for _ in range(30):
        for replica in fleet.replicas:
            fill(replica, replica.label, 100, trial.random)
        time.sleep(0.1)
    trial.converges("writes everywhere")
    for replica in fleet.replicas:
        got = replica.status()["received"]
        trial.check("exact-delta", got["writes"] == 9000 and got["duplicates"] < 180, f"{replica.label} got {got} of 9,000")
    trial.equal("settings", [link["peer"] for link in train.status()["links"] if link["up"]], ["depot-1"], "the best depot that answers")

    for junk in b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, b"\0\0\0\x10" + trial.random.randbytes(16), bytes(4096):
        with socket.create_connection(depots[1].listen) as stranger:
            stranger.sendall(junk)
    trial.check("strangers", train.shows(mark(depots[0], "after junk"), 10), "junk on the peer port stopped a depot")
    train.kill()
    for other in depots[1:]:
        other.kill()
    trial.check("offline", until(lambda: depots[0].state() == "offline", 11), "a depot that only reaches itself is not offline")


@scenario(seconds=40)
def log_over_its_size(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot", "--log-max-size", "16M")
    near, slow = (fleet.train(name, "--log-max-size", "16M").dials(depot) for name in ("near", "slow"))
    fleet.start()
    slow.links[depot].cut()
    unsent = fill(slow, "unsent", 30000, trial.random, size=1000)
    fill(depot, "first", 5000, trial.random, size=1000)
    time.sleep(2)
    trial.check("retention", not has_left_the_log(slow, unsent) and not slow.get("/v1/clocks").json["oldest"], "unsent writes were cut")
    slow.links[depot].heal(300_000)
    time.sleep(2)
    near.shows(fill(depot, "flood", 50000, trial.random, size=1000))
    trial.check("retention", until(lambda: depot.status()["log"]["bytes"] < 24 << 20, 15), f"a 16M log: {depot.status()['log']}")
    fleet.heal()
    trial.converges("a lease was broken")
    trial.equal("snapshot", slow.get("/v1/digest").json["records"], 85000, "records after a broken lease")
