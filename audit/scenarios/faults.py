"""Fleets under load while links, processes and disks fail. The recorded history is judged at the end."""
import itertools
import time

from harness.fleet import command, until
from harness.load import Load
from harness.trial import scenario
from harness.web import Feed
from oracle import corruptions
from oracle.history import History


def mesh(fleet, flags=lambda name: ()):
    depots = [fleet.depot(f"depot-{n}", *flags(f"depot-{n}")) for n in range(3)]
    for depot in depots:
        depot.dials(*(other for other in depots if other is not depot))
    trains = [fleet.train(f"train-{n}", *flags(f"train-{n}")).dials(depots[n], depots[(n + 1) % 3]) for n in range(3)]
    fleet.start()
    return depots, trains


def injure(trial, seconds):
    """Overlapping faults that destroy nothing. All are undone at the end."""
    random, replicas, deadline = trial.random, trial.fleet.running(), time.time() + seconds
    stopped = {}  # replica -> (when it comes back, how)
    while time.time() < deadline:
        victim = random.choice(replicas)
        links = list(victim.links.values())
        links = random.choice([links, links[:1]])
        fault = random.choice(["hole", "one-way", "cut", "reset", "slow", "heal", "heal", "heal", "kill", "kill", "pause"])
        away, way, rate = random.uniform(0, 1), random.choice(["up", "down"]), random.choice([20000, 200000])
        if fault in ("kill", "pause") and victim not in stopped:
            victim.kill() if fault == "kill" else victim.pause()
            stopped[victim] = (time.time() + 3 * away, victim.start) if fault == "kill" else (time.time() + 14 * away, victim.resume)
        for link in links if fault not in ("kill", "pause") else []:
            {"hole": link.black_hole, "one-way": lambda: link.black_hole(way), "cut": link.cut, "reset": link.reset,
             "slow": lambda: link.heal(rate), "heal": link.heal}[fault]()
        time.sleep(random.uniform(0.1, 1.5))
        for replica in [replica for replica, (due, _) in stopped.items() if due < time.time()]:
            stopped.pop(replica)[1]()
    for _, bring_back in stopped.values():
        bring_back()
    trial.fleet.heal()


def judge(trial, load, after, survivors):
    load.stop()
    trial.equal("completion", [r.label for r in survivors if r.process.poll() is not None], [], "replicas that exited")
    trial.converges(after, *survivors)
    for replica in survivors:
        load.look(replica, whole=True, final=True)
        trial.check("status", until(lambda: replica.status()["unsent_writes"] == 0, 10), f"{replica.label} has unsent writes")
    for claim, wrong, event in History(trial.fleet.history).verdicts():
        trial.check(claim, not wrong, f"{event['replica']} ({event['state']}) at {event['began']:.2f}: {wrong}" if wrong else "")


def recovered(trial, what):
    """Under load the data never rests, so wait until everyone shows a write that each of the others makes now."""
    replicas = trial.fleet.running()
    tags = [replica.call("PUT", f"/v1/records/marks/{replica.label}", {}).json["tag"] for replica in replicas]
    for replica in replicas:
        back = all(replica.shows(tag) for tag in tags) and until(lambda: replica.state() == "current", 60)
        if not trial.check("convergence", back, f"{replica.label} is behind, and {replica.state()}, 60 s after {what}"):
            raise RuntimeError("the fleet did not recover")


@scenario(seconds=85)
def faults_within_the_retention(trial):
    depots, trains = mesh(trial.fleet)
    feeds = {replica: Feed(replica.http) for replica in (depots[0], trains[1])}
    load = Load(trial)
    injure(trial, 55)
    judge(trial, load, "faults", depots + trains)
    for replica in depots + trains:
        trial.equal("exact-delta", replica.status()["received"]["snapshots"], 0, f"snapshots on {replica.label}")
    saved = {tag for event in trial.fleet.history if event["kind"] == "write" for tag in event["tags"]}
    for replica, feed in feeds.items():
        trial.check("feed", until(lambda: saved <= set(feed.tags()), 30, pause=1), f"{replica.label}'s feed lacks writes")
        trial.equal("feed", feed.resets(), [], f"resets on {replica.label}")
        tags = sorted((tag.rsplit(":", 1) for tag in feed.tags()), key=lambda tag: tag[0])
        for clock, its_tags in itertools.groupby(tags, key=lambda tag: tag[0]):
            ticks = [int(tick) for _, tick in its_tags]
            trial.check("feed", ticks == list(range(1, len(ticks) + 1)), f"{replica.label}: a hole or a repeat in {clock}")
    for claim, unnoticed in corruptions.missed(trial.fleet.history):
        trial.check("checker", not unnoticed, f"a record that breaks '{claim}' passed")


@scenario(seconds=100)
def faults_beyond_the_retention_with_tls(trial):
    certs = trial.fleet.folder / "certs"
    command("certs", "init", "--dir", certs)
    command("certs", "issue", "--dir", certs, *(f"{role}-{n}" for role in ("depot", "train") for n in range(3)))
    depots, trains = mesh(trial.fleet, lambda name: ("--log-retention", "10s", "--tls", certs / name))
    load = Load(trial)
    injure(trial, 20)
    island = depots[2], trains[2]
    for replica in depots + trains:
        for peer, link in replica.links.items():
            if (replica in island) != (peer in island) or replica is trains[0]:
                link.black_hole()
    time.sleep(28)
    trial.fleet.heal()
    injure(trial, 20)
    judge(trial, load, "outages beyond the retention", depots + trains)


def replace_disks(trial, *flags):
    depots, trains = mesh(trial.fleet, lambda name: flags)
    load, old = Load(trial), {}
    time.sleep(2)
    for replica in depots[0], trains[1]:
        replica.pause()
        time.sleep(0.3)
        old[replica] = replica.copy_disk()
        replica.resume()
    for replica in trial.random.sample([trains[0], depots[1], *old], 4):
        injure(trial, 4)
        replica.lose_disk(old.get(replica)).start()
        injure(trial, 3)
        recovered(trial, f"{replica.label} got an {'old' if replica in old else 'empty'} disk")
    twin = trial.fleet.train("twin", *flags).dials(depots[0])
    twin.name = trains[1].name
    old[trains[1]].rename(twin.data)
    load.join(twin.start())
    time.sleep(4)
    recovered(trial, "a clone joined")
    depots[0].lose_disk()
    twin.kill()
    twin.dials(depots[2]).start()
    time.sleep(4)
    judge(trial, load, "the first depot was lost for good", depots[1:] + trains + [twin])


@scenario(seconds=90)
def wiped_restored_and_cloned(trial):
    replace_disks(trial)


@scenario(seconds=110)
def wiped_restored_and_cloned_beyond_the_retention(trial):
    replace_disks(trial, "--log-retention", "10s")


@scenario(seconds=70)
def depots_that_cannot_all_meet(trial):
    """Five depots list each other, but only a chain in random order works. Then another chain does."""
    fleet = trial.fleet
    depots = [fleet.depot(f"depot-{n}") for n in range(5)]
    for depot in depots:
        depot.dials(*(other for other in depots if other is not depot))
    fleet.train("train").dials(depots[4])
    fleet.start()
    load = Load(trial)
    for sever in "black_hole", "cut":
        chain = trial.random.sample(depots, 5)
        for depot in depots:
            for peer, link in depot.links.items():
                link.heal() if abs(chain.index(depot) - chain.index(peer)) == 1 else getattr(link, sever)()
        time.sleep(20)
        recovered(trial, f"the depots became the chain {[depot.label for depot in chain]}")
    judge(trial, load, "writes stopped on a chain", fleet.replicas)
