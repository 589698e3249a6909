"""Scripted rounds for check-history, in place of random faults: what an operator does to a fleet that is otherwise healthy.

The clients and the oracle are the usual ones. A story also names its *bystanders*, which must neither be held up nor take a snapshot.
"""
import contextlib
import random
import time
from collections.abc import Callable, Iterator

from common import attempt, holds, reach
from fleet import Replica, until
from history_faults import Rig

FEATURE_LEVEL = 5  # the highest in docs/upgrades.md
RETENTION = 20
RESTORE_MBIT = 3  # so that a restore lasts for longer than a bystander may be behind
SPARES = ("depot-4", "train-6")
LAYOUT = [("depot-1", "depot", ["depot-2", "depot-3"]), ("depot-2", "depot", ["depot-1", "depot-3"]), ("depot-3", "depot", ["depot-1", "depot-2"]),
          ("train-1", "train", ["depot-1", "depot-2", "train-2"]), ("train-2", "train", ["depot-1", "depot-3", "train-1"]),
          ("train-3", "train", ["depot-2", "depot-3"]), ("train-4", "train", ["depot-3", "depot-1"]), ("train-5", "train", ["depot-1", "depot-2"]),
          ("depot-4", "depot", ["depot-1", "depot-2"]), ("train-6", "train", ["depot-2", "depot-1"])]


@contextlib.contextmanager
def undisturbed(rig: Rig, during: str, *others: Replica) -> Iterator[dict]:
    """All but those are bystanders meanwhile. The caller may put off `current_from`, if a partition has left them behind."""
    start, names = rig.history.now(), [node.name for node in rig.in_service() if node not in others]
    window = {"kind": "bystanders", "what": during, "nodes": names, "start": start, "current_from": start}
    print(f"{start:4.0f} s: {during}")
    yield window
    time.sleep(4)
    rig.history.add(window)


def bring_in(rig: Rig, node: Replica) -> None:
    """Over slow links, while the caller holds it."""
    rig.set_links(rig.links_of(node), "up", RESTORE_MBIT)
    node.in_service = True
    rig.revive(node)
    attempt(until, lambda: node.state() != "restoring", 15, "")
    rig.set_links(rig.links_of(node), "up")
    rig.operator.see_synced(node)


def replace(rig: Rig, name: str, *, dies: bool, retired: bool, successor: str | None = None) -> None:
    old, new = rig.fleet.named[name], rig.fleet.named[successor or name]
    during = f"{name} {'dies' if dies else 'hands over'}, is {'' if retired else 'not '}retired, and is replaced by {new.name}"
    with undisturbed(rig, during, old, new), rig.holding(*{old, new}, patience=10):
        if dies:
            rig.destroy(old)
        else:
            rig.note("handed-over", old, ok=rig.operator.replace(old, stop_applications=old.role == "train"))
        if old.process is None and not old.data.exists():
            old.in_service = False
            if retired:
                rig.operator.retire(old)
            rig.operator.revoke(old)
            if successor:
                rig.note("harmed", new, how="runbook", copied=None)  # its disk is as empty as a wiped one
                rig.note("added", new)
            bring_in(rig, new)


def replace_depots(rig: Rig) -> Iterator[None]:
    time.sleep(RETENTION + 5)
    replace(rig, "depot-1", dies=False, retired=True)
    replace(rig, "depot-2", dies=False, retired=False)
    replace(rig, "depot-1", dies=True, retired=False)
    yield
    replace(rig, "depot-2", dies=True, retired=True)
    replace(rig, "depot-3", dies=False, retired=True, successor="depot-4")
    yield


def replace_trains(rig: Rig) -> Iterator[None]:
    time.sleep(RETENTION + 5)
    replace(rig, "train-1", dies=False, retired=True)
    replace(rig, "train-3", dies=False, retired=False)
    replace(rig, "train-2", dies=True, retired=False)
    yield
    replace(rig, "train-4", dies=True, retired=True)
    replace(rig, "train-5", dies=False, retired=True, successor="train-6")
    yield


def lose_a_cut_off_depot(rig: Rig) -> Iterator[None]:
    """The train then has the only copy of the depot's last writes. It loses its power, and stays away for three retentions."""
    depot, train = rig.fleet.named["depot-1"], rig.fleet.named["train-5"]
    between = [relay for relay in rig.links_of(train) if depot in relay.ends]
    for retired in (True, False):
        rig.set_links([relay for relay in rig.links_of(train) if relay not in between], "reset")
        reach(lambda: any(link["up"] and link["peer"] == depot.name for link in train.status()["links"]), 30, "the train did not link to its depot")
        rig.set_links(rig.links_of(depot, train), "reset")
        time.sleep(15)
        with undisturbed(rig, f"a cut-off depot is destroyed, and is {'' if retired else 'not '}retired", depot, train) as window:
            with rig.holding(depot, train, patience=10):
                with rig.operator.applications_stopped(depot):
                    last = next(event["lines"][-1]["tag"] for event in reversed(rig.history[:])
                                if event["kind"] == "write" and event["node"] == depot.name and event["status"] == 200)
                    rig.note("served", train, tag=last, ok=holds(train, last, 15))
                    rig.set_links(between, "reset")
                    rig.destroy(depot)
                rig.fault_power(random.Random(0), train)
                if retired:
                    rig.operator.retire(depot)
                rig.operator.revoke(depot)
                rig.set_links([relay for relay in rig.links_of(depot) if relay not in between], "up")
                rig.revive(depot)
                window["current_from"] = rig.history.now()  # until now they may rightly await what it announced just before the cut
            time.sleep(3 * RETENTION)
            rig.set_links(rig.links_of(train), "up")
            rig.operator.see_synced(train)
            rig.operator.see_synced(depot)
        yield


def upgrade(rig: Rig) -> Iterator[None]:
    """One replica at a time, in the seed's order. The feature level must then rise, still under load. Needs --previous."""
    time.sleep(10)
    for node in rig.upgrades:
        with undisturbed(rig, f"{node.name} is upgraded", node), node.busy:
            rig.upgrade(node, gently=True)
            rig.operator.see_synced(node)
    attempt(until, lambda: all(node.status()["feature_level"] == FEATURE_LEVEL for node in rig.upgrades), 60, "")
    rig.history.add({"kind": "compared", "node": "depot-1", "what": "feature level", "wanted": [FEATURE_LEVEL] * len(rig.upgrades),
                     "got": [node.status()["feature_level"] for node in rig.upgrades]})
    time.sleep(10)
    yield


STORIES: dict[str, Callable[[Rig], Iterator[None]]] = {
    "replace-depots": replace_depots, "replace-trains": replace_trains, "cut-off-depot": lose_a_cut_off_depot, "upgrade": upgrade}
