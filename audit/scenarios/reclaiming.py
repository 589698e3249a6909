"""Removals are dropped after ten seconds, while replicas stay away, lose their disks, or come back from the past."""
import collections
import itertools
import random
import time

from harness.data import SHORT, fill, has_left_the_log
from harness.fleet import until
from harness.link import spawn
from harness.load import Load
from harness.trial import scenario
from harness.web import line
from scenarios.faults import injure, judge, mesh, recovered
from scenarios.long_gaps import part, receives, two_depots
from scenarios.merges import Editors
from scenarios.prepared import EAGER

RECLAIMING = *SHORT, "--reclaim-after", "10s"
WHOLE = "that snapshot was whole"


def has_reclaimed(replica, tag):
    clock, tick = tag.rsplit(":", 1)
    heads = (head.rsplit(":", 1) for head in replica.get("/v1/clocks").json["reclaimed"])
    return any(its_clock == clock and int(its_tick) >= int(tick) for its_clock, its_tick in heads)


class Wanderers(Editors):
    """The model's editors, with two depots, any two of which meet. A disk's past is the set of writes that it held."""

    def __init__(self, trial, ballast):
        self.trial, self.random, self.stamps, self.last_tags = trial, trial.random, itertools.count(1), {}
        self.depots = two_depots(trial.fleet, *RECLAIMING)
        self.trains = [trial.fleet.train(f"train-{n}", *RECLAIMING).dials(*self.depots) for n in range(3)]
        self.held = {replica: collections.defaultdict(set) for replica in trial.fleet.replicas}
        trial.fleet.start()
        self.padding = ("a", "z") if ballast else ()
        for collection in self.padding:
            fill(self.depots[0], collection, ballast, self.random, size=500)
        trial.converges("the start")
        part(*trial.fleet.replicas)

    def arrives(self, source, sink):
        writes = sorted(itertools.chain(*self.held[source].values()), key=lambda write: write.stamp)
        for tag in {write.tag.rsplit(":", 1)[0]: write.tag for write in writes}.values():
            if not self.trial.check("convergence", sink.shows(tag), f"{tag} did not get from {source.label} to {sink.label}"):
                raise RuntimeError(f"stuck: {sink.status()['links']}")
        for number, its_writes in self.held[source].items():
            self.held[sink][number] |= its_writes

    def meet(self, one, other):
        part(*self.held)
        one.links[other].heal()
        self.arrives(one, other)
        self.arrives(other, one)
        until(lambda: one.status()["unsent_writes"] == other.status()["unsent_writes"] == 0, 5)
        part(one)
        self.compare(one)
        self.compare(other)

    def forget(self, messenger):
        """The depots and one train edit, meet, and drop the removals that they made."""
        east, west = self.depots
        self.meet(east, west)
        self.meet(messenger, east)
        for replica in east, west, messenger, east:
            self.edit(replica)
        self.meet(messenger, east)
        self.meet(east, west)
        east.links[west].heal()
        messenger.links[east].heal()
        self.arrives(east, messenger)
        gone = until(lambda: all(has_reclaimed(r, self.last_tags[east]) for r in (east, west, messenger)), 70, pause=0.5)
        self.trial.check("reclaiming", gone, f"not reclaimed in 70 s: {east.status()['reclaiming']}")
        time.sleep(3)
        part(east, messenger)
        for replica in east, west, messenger:
            self.compare(replica)

    def back_up(self, replica):
        replica.kill()
        copy = replica.copy_disk()
        replica.start()
        return copy, {number: set(writes) for number, writes in self.held[replica].items()}

    def restore(self, replica, copy, held):
        replica.lose_disk(copy).start()
        self.held[replica] = collections.defaultdict(set, {number: set(writes) for number, writes in held.items()})

    def settle(self, after):
        self.trial.fleet.heal()
        self.trial.converges(after)
        for source, sink in itertools.permutations(self.held, 2):
            self.arrives(source, sink)
        for replica in self.held:
            self.compare(replica)
        self.trial.check("checker", any(replica.logged(WHOLE) for replica in self.held), "no snapshot was whole")


@scenario(seconds=190)
def reclaiming_and_old_disks(trial):
    editors, chance = Wanderers(trial, ballast=0), trial.random
    for turn in range(4):
        for train in editors.trains:
            editors.edit(train)
            editors.meet(train, chance.choice(editors.depots))
            editors.edit(train)
        messenger, *absent = chance.sample(editors.trains, 3)
        victim = chance.choice(editors.depots if turn % 2 else editors.trains)
        past = editors.back_up(victim) if turn < 3 else (None, {})
        editors.forget(messenger)
        editors.meet(absent.pop(), chance.choice(editors.depots))
        editors.restore(victim, *past)
        for replica in victim, *absent:
            editors.edit(replica)
        for train in chance.sample(editors.trains, 3):
            editors.meet(train, victim if victim.role == "depot" else chance.choice(editors.depots))
    editors.settle("absences and old disks")


@scenario(seconds=190)
def interrupted_whole_snapshots(trial):
    """The edited records lie between two megabytes of ballast and two more, so they are joined before the interruption."""
    editors, chance = Wanderers(trial, ballast=5000), trial.random
    messenger, train, _ = editors.trains
    for _ in range(2):
        editors.edit(messenger)
        editors.meet(messenger, editors.depots[0])
        editors.meet(train, editors.depots[0])
        editors.edit(train)
        editors.forget(messenger)
        # The lease of an earlier, interrupted snapshot keeps a log for a minute, and a delta would be over at once.
        missed = editors.last_tags[editors.depots[0]]
        trial.check("retention", until(lambda: all(has_left_the_log(depot, missed) for depot in editors.depots), 90), "logs were not cut")
        for share, depot in zip((3_000_000, 500_000), chance.sample(editors.depots, 2)):
            train.links[depot].heal(100_000 if share < 1_000_000 else 200_000)
            editors.arrives(train, depot)
            receives(train, share)
            part(train)
            if chance.random() < 0.5:
                train.kill()
                train.start()
            editors.compare(train)
            editors.edit(train)
            editors.forget(messenger)
        editors.meet(train, chance.choice(editors.depots))
    editors.settle("whole snapshots that were interrupted")


@scenario(seconds=130)
def return_under_a_live_lease(trial):
    """An interrupted snapshot's lease keeps a depot's log, so a train that has missed reclaimed removals may get a delta."""
    editors = Wanderers(trial, ballast=5000)
    messenger, train, _ = editors.trains
    leasing, other = trial.random.sample(editors.depots, 2)
    editors.edit(messenger)
    editors.meet(messenger, leasing)
    editors.meet(train, leasing)
    editors.edit(train)
    editors.forget(messenger)
    missed = editors.last_tags[editors.depots[0]]
    trial.check("retention", until(lambda: has_left_the_log(leasing, missed), 90), "the log was not cut")
    train.links[leasing].heal(200_000)
    editors.arrives(train, leasing)
    trial.check("reclaiming", receives(train, 500_000), "no whole snapshot was under way")
    part(train)
    editors.meet(train, other)
    editors.edit(train)
    editors.forget(messenger)
    missed = editors.last_tags[editors.depots[0]]
    kept = leasing.status()["log"]["leases"] > 0 and not has_left_the_log(leasing, missed)
    trial.check("retention", kept and has_reclaimed(leasing, missed), "no lease kept writes whose removals were reclaimed")
    editors.meet(train, leasing)
    editors.settle("a return under a live lease")


class Queue:
    """Every replica adds jobs that are never written again, and deletes some of those that it sees."""

    def __init__(self, trial):
        self.trial, self.going, self.added, self.deleted, self.doomed = trial, True, [], [], set()
        self.threads = [spawn(self._work, replica, random.Random(trial.random.random())) for replica in trial.fleet.replicas]

    def _work(self, replica, chance):
        seen, gone, disk = set(), set(), replica.disk
        for turn in itertools.takewhile(lambda _: self.going, itertools.count()):
            time.sleep(0.5)
            if disk != replica.disk:
                seen, gone, disk = set(), set(), replica.disk
            answer = replica.get("/v1/records/jobs?limit=10000")
            if answer.status != 200 or disk != replica.disk:
                continue
            jobs = {record["id"] for record in answer.json["records"]}
            self.trial.check("reclaiming", not jobs & gone, f"back on {replica.label} at {answer.began:.2f}: {sorted(jobs & gone)[:5]}")
            self.trial.check("reclaiming", seen - jobs <= self.doomed, f"lost on {replica.label}: {sorted(seen - jobs - self.doomed)[:5]}")
            seen, gone = jobs, gone | seen - jobs
            new, done = [f"{chance.randrange(1000):03}-{replica.label}-{turn}-{n}" for n in range(5)], chance.sample(sorted(jobs), min(3, len(jobs)))
            self.doomed.update(done)
            if replica.batch([line("put", "jobs", job, {"a": 1}) for job in new] + [line("delete", "jobs", job) for job in done]).status == 200:
                self.added += [(disk, job) for job in new]
                self.deleted += [(disk, job) for job in done]
                gone.update(done)

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def judge(self):
        lost = {event["disk"] for event in self.trial.fleet.history if event["kind"] == "destroyed"}
        added, deleted = ({job for disk, job in saved if disk not in lost} for saved in (self.added, self.deleted))
        for replica in self.trial.fleet.replicas:
            jobs = {record["id"] for record in replica.get("/v1/records/jobs?limit=10000").json["records"]}
            self.trial.equal("reclaiming", sorted(jobs & deleted), [], f"deleted jobs on {replica.label}")
            self.trial.equal("reclaiming", sorted(added - self.doomed - jobs), [], f"jobs that {replica.label} lacks")


@scenario(seconds=190)
def reclaiming_under_load(trial):
    depots, trains = mesh(trial.fleet, lambda name: RECLAIMING)
    for depot in depots[:2]:
        depot.environment["TIDELINE_JAVA_OPTS"] = EAGER  # From its next start on.
    load, queue, old = Load(trial), Queue(trial), {}
    time.sleep(8)
    for replica in depots[0], trains[1]:
        replica.kill()
        old[replica] = replica.copy_disk()
        replica.start()
    for replica in trial.random.sample([*old, depots[1]], 3):
        part(trains[2])
        time.sleep(25)
        replica.lose_disk(old.get(replica)).start()
        trains[2].links[depots[0]].heal(200_000)
        injure(trial, 12)
        recovered(trial, f"{replica.label} lost its disk")
    queue.stop()
    judge(trial, load, "faults while removals were reclaimed", depots + trains)
    queue.judge()
    trial.check("checker", any(replica.logged(WHOLE) for replica in trains), "no snapshot was whole")
