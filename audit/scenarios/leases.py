"""What keeps writes in a log beyond its retention, and for how long."""
import time

from harness.data import SHORT, fill, has_left_the_log
from harness.fleet import until
from harness.trial import scenario


@scenario(seconds=90)
def abandoned_catch_up(trial):
    """The reader never comes back, so only the saved lease can hold the log, and only its expiry can free it."""
    depot = trial.fleet.depot("depot", *SHORT)
    witness, train = (trial.fleet.train(name).dials(depot) for name in ("witness", "train"))
    link = train.links[depot]
    trial.fleet.start()
    link.cut()
    last = fill(depot, "backlog", 2000, trial.random, size=1000)
    link.heal(20_000)
    trial.check("checker", witness.shows(last) and until(lambda: depot.status()["log"]["leases"], 5), "no catch-up began")
    time.sleep(3)
    link.cut()
    depot.kill()
    dropped = time.time()
    depot.start()
    restarted = time.time()
    until(lambda: has_left_the_log(depot, last), 75)
    trial.check("retention", dropped + 59 <= time.time() <= restarted + 63,
                f"a lease of 60 s held for {time.time() - dropped:.1f} s, of which {restarted - dropped:.1f} s were a restart")
    link.heal()
    trial.converges("a lease expired")


@scenario(seconds=35)
def depot_without_other_depots(trial):
    depot, other = trial.fleet.depot("depot", *SHORT), trial.fleet.depot("other", *SHORT)
    train = trial.fleet.train("train").dials(depot.dials(other.dials(depot)))
    trial.fleet.start()
    depot.links[other].cut()
    other.links[depot].cut()
    tag = train.call("PUT", "/v1/records/c/1?wait_for=peer", {}).json["tag"]
    arrived = time.time()
    until(lambda: has_left_the_log(depot, tag), 35)
    age = time.time() - arrived
    trial.check("retention", 19.5 <= age <= 22.5, f"what no other depot has left a 10 s log after {age:.1f} s")
    trial.fleet.heal()
    trial.converges("twice the retention")
