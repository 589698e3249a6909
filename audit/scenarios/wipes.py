"""Depots that come back empty, with only trains or distant depots to refill them."""
import time

from harness.data import SHORT, fill, mark
from harness.expect import stays
from harness.fleet import command
from harness.trial import scenario


@scenario(seconds=45)
def lone_depot_wiped(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot", *SHORT)
    trains = [fleet.train("forgetful", *SHORT).dials(depot), fleet.train("other").dials(depot)]
    fleet.start()
    for replica in fleet.replicas:
        fill(replica, replica.label, 3000, trial.random)
    trial.converges("writes")
    for n, pause in enumerate([0, 14]):
        time.sleep(pause)
        for train in trains:
            train.links[depot].cut()
            mark(train, f"{train.label}{n}")
        depot.lose_disk().start()
        trial.equal("restoring", depot.state(), "restoring", "a wiped depot without peers")
        mark(depot, f"depot{n}")
        for train in trains:
            train.links[depot].heal()
            trial.converges(f"a lone depot was wiped, and {train.label} came back", depot, train)
        trial.converges("a lone depot was wiped")
        trial.equal("durability", depot.get("/v1/digest").json["records"], 9003 + 3 * n, "records on the wiped depot")


def wipe_the_root(trial, flags):
    """Only the others list the root, and when wiped it is told to start a fleet, and a newcomer joins that before they are back."""
    fleet = trial.fleet
    root = fleet.depot("root", *flags("root"))
    branch, train = fleet.depot("branch", *flags("branch")).dials(root), fleet.train("train", *flags("train")).dials(root)
    newcomer = fleet.train("newcomer", *flags("newcomer")).dials(root)
    fleet.start(root, branch, train)
    for replica in fleet.running():
        mark(replica, replica.label)
    trial.converges("first writes")
    for link in branch.links[root], train.links[root]:
        link.cut()
    root.lose_disk().founding_again().start()
    fleet.start(newcomer)
    root.shows(mark(newcomer, "newcomer"))
    fleet.heal()


@scenario(seconds=25)
def wiped_root_with_tls(trial):
    certs = trial.fleet.folder / "certs"
    command("certs", "init", "--dir", certs)
    command("certs", "issue", "--dir", certs, "--role", "depot", "root", "branch")
    command("certs", "issue", "--dir", certs, "train", "newcomer")
    wipe_the_root(trial, lambda name: ("--tls", certs / name))
    trial.converges("a wiped root met its old fleet, all under one authority")


@scenario(seconds=25)
def wiped_root(trial):
    wipe_the_root(trial, lambda name: ())
    trial.converges("a wiped root met its old fleet")
    root, branch, _, newcomer = trial.fleet.replicas
    root.kill()
    newcomer.kill()
    newcomer.dials(branch).start()
    trial.check("convergence", branch.shows(mark(newcomer, "failed over"), 30), "the newcomer is a stranger to the old depot")
    for replica in trial.fleet.replicas:
        replica.kill()
        replica.flags += ["--fleet", "railway"]
        replica.start()
    trial.converges("the fleet was given a name")


@scenario(seconds=25)
def every_depot_wiped(trial):
    fleet = trial.fleet
    one, two = fleet.depot("one"), fleet.depot("two")
    trains = [fleet.train("first").dials(one.dials(two)), fleet.train("second").dials(two.dials(one))]
    fleet.start()
    for replica in fleet.replicas:
        mark(replica, replica.label)
    trial.converges("first writes")
    for train, depot in zip(trains, (one, two)):
        train.links[depot].cut()
        depot.lose_disk()
    trains[0].lose_disk().start()
    mark(trains[0], "on an empty disk")
    trains[0].kill()
    stays(trial, "restoring", [trains[0].start()], ["restoring"], 1, "an empty disk that took a write and restarted")
    stays(trial, "restoring", [one.start(), two.start()], ["restoring"], 3, "empty depots that no sound replica has reached")
    two.shows(mark(one, "after the wipe"))
    trains[1].links[two].heal()
    trial.converges("a train refilled the depots", one, two, trains[1])
    fleet.heal()
    trial.converges("every depot was wiped")
    trial.equal("durability", one.get("/v1/digest").json["records"], 6, "records in the end")


@scenario(seconds=35)
def root_wiped_again_and_again(trial):
    """Each of the root's disks meets a train of its own, and no two trains meet before the end."""
    fleet = trial.fleet
    root, disks = fleet.depot("root").start(), []
    for n in range(4):
        train = fleet.train(f"train-{n}").dials(root)
        fleet.start(train)
        train.shows(mark(root, f"root{n}"))
        root.shows(mark(train, train.label))
        train.links[root].cut()
        root.kill()
        disks.append(root.copy_disk())
        root.lose_disk(disks[0] if n == 3 else None).founding_again().start()
    fleet.heal()
    trial.converges("three wipes and a restore")
    trial.equal("durability", root.get("/v1/digest").json["records"], 8, "records in the end")


@scenario(seconds=20)
def lone_depot_replaced(trial):
    """A new machine has the old name, an empty disk and another port. Those who dial it have changed nothing."""
    fleet = trial.fleet
    depot = fleet.depot("depot")
    members = [fleet.train("train").dials(depot), fleet.train("restarted").dials(depot), fleet.depot("branch").dials(depot)]
    fleet.start()
    for replica in fleet.replicas:
        mark(replica, replica.label)
    trial.converges("first writes")
    depot.listen = fleet.host, 14101
    for member in members:
        member.links[depot].cut()
        member.links[depot].target = depot.listen
    members[1].kill()
    members[1].start()
    mark(depot.lose_disk().founding_again().start(), "on the new machine")
    fleet.heal()
    trial.converges("a lone depot was replaced")
    trial.equal("durability", depot.get("/v1/digest").json["records"], 5, "records in the end")
