"""A backlog between two depots must keep everyone downstream from saying current."""
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.expect import SLACK_SECONDS, becomes, current_only_with, never_current_without, stays
from harness.fleet import until
from harness.trial import scenario


@scenario(seconds=70)
def states_down_a_chain(trial):
    fleet = trial.fleet
    far, middle, near = (fleet.depot(name) for name in trial.random.sample(["a", "b", "c"], 3))
    far.dials(middle)
    middle.dials(far, near)
    near.dials(middle)
    train, uploader = fleet.train("train").dials(near), fleet.train("uploader").dials(near)
    fleet.start()
    bridge = far.links[middle], middle.links[far]

    def part_and_rejoin(name, bytes_per_second):
        for link in bridge:
            link.cut()
        becomes(trial, "offline", far, "offline", 11, "a depot without links")
        fill(far, name, 30000, trial.random)
        mark(far, name)
        for link in bridge:
            link.heal(bytes_per_second)
        becomes(trial, "current", middle, "catching-up", 20, "a link with a backlog came up")

    part_and_rejoin("first", 60_000)
    never_current_without(trial, train, "first", "three links from a backlog", after=time.time() + SLACK_SECONDS)
    trial.converges("a backlog down a chain")

    for link in near.links[middle], middle.links[near], train.links[near]:
        link.heal(100_000)
    part_and_rejoin("relayed", 300_000)
    becomes(trial, "current", train, "catching-up", 3, "three links from a backlog")
    current_only_with(trial, train, "relayed", "a backlog that slower links pass on")
    trial.converges("a backlog over slower links")

    part_and_rejoin("second", 5_000)
    becomes(trial, "current", train, "catching-up", 3, "three links from a backlog")
    for link in bridge:
        link.cut()
    stays(trial, "current", [train], ["catching-up"], 12, "the link with the backlog dropped")
    fleet.heal()
    trial.converges("a second backlog")

    uploader.links[near].cut()
    fill(uploader, "upload", 30000, trial.random)
    uploader.links[near].heal(60_000)
    becomes(trial, "current", near, "catching-up", 20, "a train with a backlog linked")
    stays(trial, "current", [train, middle], ["current"], 6, "a depot only takes in a train's writes")
    trial.converges("an upload")

    middle.kill()
    trial.check("status", until(lambda: train.status()["depot_cut_off"], 13), "a train does not say that its depot is cut off")
    middle.start()
    for link in near.links[middle], middle.links[near]:
        link.heal(150_000)
    mark(far, "last")
    trial.converges("a restart")
    near.lose_disk().start()
    fresh = fleet.train("fresh").dials(near).start()
    answers = never_current_without(trial, fresh, "last", "a new train at a wiped depot")
    trial.equal("restoring", {a.status for a in answers} - {200, 503}, set(), "answers for a record that exists elsewhere")
    trial.converges("a wiped depot")


@scenario(seconds=65)
def bursts_and_snapshots_down_a_chain(trial):
    fleet = trial.fleet
    far, middle, near = (fleet.depot(name, *SHORT) for name in trial.random.sample(["a", "b", "c"], 3))
    middle.dials(far.dials(middle), near.dials(middle))
    train = fleet.train("train", *SHORT).dials(near)
    fleet.train("witness", *SHORT).dials(far)  # It confirms the far depot's writes, so that they may leave the log.
    fleet.start()
    bridge = far.links[middle], middle.links[far]
    for link in bridge:
        link.heal(40_000)
    fill(far, "burst", 35000, trial.random)
    mark(far, "burst")
    never_current_without(trial, train, "burst", "a burst three links away", after=time.time() + 5 + 2 * SLACK_SECONDS)

    for link in bridge:
        link.cut()
    fill(far, "outage", 30000, trial.random)
    last = mark(far, "outage")
    trial.check("retention", until(lambda: has_left_the_log(far, last), 90), "a lone depot's log is never cut")
    for link in *bridge, near.links[middle], middle.links[near], train.links[near]:
        link.heal(200_000)
    becomes(trial, "current", train, "catching-up", 10, "a snapshot three links away")
    current_only_with(trial, train, "outage", "snapshots down a chain")
    trial.converges("snapshots down a chain")


@scenario(seconds=35)
def train_at_a_restoring_depot(trial):
    fleet = trial.fleet
    near, far = fleet.depot("near"), fleet.depot("far")
    near.dials(far)
    far.dials(near)
    train = fleet.train("train").dials(near)
    fleet.start()
    mark(train, "own")
    trial.converges("a write")
    bridge = near.links[far], far.links[near]
    for link in bridge:
        link.cut()
    fill(far, "backlog", 20000, trial.random)
    mark(far, "far")
    near.lose_disk().start()
    trial.equal("wait-for", train.call("PUT", "/v1/records/c/1?wait_for=peer", {}).status, 200, "a restoring depot as the peer")
    stays(trial, "current", [train], ["catching-up"], 3, "its depot is restoring")
    stays(trial, "restoring", [near], ["restoring"], 1, "only a train has refilled it")
    for link in bridge:
        link.heal(100_000)
    never_current_without(trial, train, "far", "a restoring depot catches up")
    trial.converges("a restoring depot")
