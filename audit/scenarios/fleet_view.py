"""What each depot of a chain says of the whole fleet, while trains and depots come and go under load."""
import time

from harness.data import fill
from harness.expect import SLACK_SECONDS
from harness.fleet import until
from harness.load import Load
from harness.trial import scenario
from scenarios.faults import injure, judge, recovered
from scenarios.long_gaps import part

WITHIN_SECONDS = 10
CURRENT, SILENT = {"linked": True, "state": "current"}, {"linked": False, "uncertain": False}


def view(depot):
    return {member["name"]: member for member in depot.get("/v1/fleet").json["replicas"]}


def tells(trial, depots, replica, facts, what):
    """A fact is a value or a test. None in place of the facts means that the replica is not listed."""
    def agrees(member):
        if member is None or facts is None:
            return member is facts
        return all(due(member.get(name)) if callable(due) else member.get(name) == due for name, due in facts.items())

    def dissent():
        return {depot.label: member for depot in depots if not agrees(member := view(depot).get(replica.name))}
    until(lambda: not dissent(), WITHIN_SECONDS + SLACK_SECONDS, pause=0.2)
    trial.equal("fleet-view", dissent(), {}, f"{what}: depots that do not say {facts} of {replica.label}")


def chain(fleet):
    depots = [fleet.depot(f"depot-{n}") for n in range(3)]
    depots[0].dials(depots[1].dials(depots[2].dials(depots[1])))
    trains = [fleet.train(f"train-{n}").dials(depots[n]) for n in (0, 2)]
    fleet.start()
    return depots, trains


@scenario(seconds=90)
def trains_in_the_view(trial):
    depots, (train, other) = chain(trial.fleet)
    for replica in trial.fleet.replicas:
        tells(trial, depots, replica, CURRENT | {"role": replica.role, "version": replica.status()["version"]}, "a new fleet")
    load, link = Load(trial), train.links[depots[0]]
    for harm, mend in (link.black_hole, link.heal), (train.pause, train.resume), (train.kill, train.start), (lambda: link.black_hole("up"), link.heal):
        harm()
        tells(trial, depots, train, SILENT | {"depot": "depot-0"}, harm.__name__)
        mend()
        recovered(trial, harm.__name__)
        tells(trial, depots, train, CURRENT | {"last_seen_seconds": 0}, f"back from {harm.__name__}")
    judge(trial, load, "silences", trial.fleet.replicas)
    part(train)
    fill(depots[0], "down", 5000, trial.random, 500)
    fill(train, "up", 5000, trial.random, 500)
    link.heal(50_000)
    until(lambda: train.state() == "catching-up", 30)
    some = lambda count: 0 < (count or 0) <= 5000
    tells(trial, depots, train, {"linked": True, "state": "catching-up", "missing_writes": some, "unsent_writes": some}, "a slow link")
    link.heal()
    trial.converges("a slow link")
    tells(trial, depots, train, CURRENT | {"missing_writes": 0, "unsent_writes": 0}, "caught up")
    train.kill()
    train.links.clear()
    train.dials(depots[2]).start()
    recovered(trial, "a move")
    tells(trial, depots, train, CURRENT | {"depot": "depot-2"}, "moved")
    part(other)
    tells(trial, depots, other, SILENT, "cut")
    trial.equal("fleet-view", depots[0].call("DELETE", f"/v1/fleet/{other.name}").status, 200, "retiring")
    tells(trial, depots, other, None, "retired")
    trial.fleet.heal()
    recovered(trial, "retirement")
    tells(trial, depots, other, CURRENT, "back from retirement")


@scenario(seconds=110)
def depots_in_the_view(trial):
    """A train goes missing for good. No restart, old disk or wipe may hide that, or for how long."""
    fleet = trial.fleet
    depots, (missing, train) = chain(fleet)
    depots[0].kill()
    old = depots[0].copy_disk()
    depots[0].start()
    recovered(trial, "a restart")
    time.sleep(5)
    missing.kill()
    left = time.time()
    gone = SILENT | {"last_seen_seconds": lambda seconds: abs(time.time() - left - seconds) < WITHIN_SECONDS}
    tells(trial, depots, missing, gone, "killed")
    load = Load(trial)
    depots[2].pause()
    tells(trial, depots[:2], train, {"linked": False, "uncertain": True}, "its depot is paused")
    trial.equal("fleet-view", depots[0].get("/v1/fleet").json["unreported_depots"], ["depot-2"], "unreported depots")
    depots[2].resume()

    def restart_all():
        for depot in depots:
            depot.kill()
        for depot in depots:
            depot.start()

    troubles = {"all depots killed": restart_all, "an old disk": lambda: depots[0].lose_disk(old).start(), "faults": lambda: injure(trial, 10),
                "its depot wiped": lambda: depots[0].lose_disk().start(), "the middle wiped": lambda: depots[1].lose_disk().start()}
    for what in trial.random.sample(sorted(troubles), len(troubles)):
        recovered(trial, "the last trouble")
        troubles[what]()
        recovered(trial, what)
        tells(trial, depots, missing, gone, what)
        for replica in *depots, train:
            tells(trial, depots, replica, CURRENT, what)
    judge(trial, load, "lost depots", [*depots, train])
