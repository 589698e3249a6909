"""Mirrors in check-history: clients that keep a copy by /v1/sync while they move between replicas.

The whole copy at each checkpoint is recorded as a read at the replica that gave that checkpoint, so the oracle holds it to every promise about reads.
"""
import contextlib
import json
import threading
import time
from collections.abc import Iterator

from fleet import FAULTS, Replica, each, encode, explain
from history_clients import LAST, Client, summary
from history_oracle import SLACK, Oracle, join, split, where
from history_scopes import covers

# Each but the last lies within two of the three scopes that trains have.
COPIES = [["hot/k003..k009", "stock/05..09"], ["hot/k02..k04", "stock/10..14"], ["bulk/000", "hot/k1"], ["big", "hot", "skewed", "stock"]]
PATIENCE_AT_REST = 60


class MirrorClient(Client):
    everyone: list["MirrorClient"] = []

    def __init__(self, history, node, random):
        super().__init__(history, node, random)
        self.ranges, self.busy, self.away_until = COPIES[len(self.everyone) % len(COPIES)], threading.Lock(), 0.0
        self.copy: dict[str, dict] = {}
        self.shown: dict[str, int] = {}  # the highest tick of each clock that the copy has had since it was last reset
        self.checkpoint: str | None = None
        self.issued: list | None = None  # where and when
        self.everyone.append(self)

    def roam(self) -> None:
        """It is sometimes away for longer than tombstones are kept."""
        r = self.random
        with self.busy:
            if self.history.now() > self.away_until:
                self.node = r.choice([node for node in self.fleet if node.running] or [self.node]) if r.random() < 0.7 else self.node
                self.sync(live_seconds=r.choice([0, 0, 0, 3]), timeout=1, hangs_up=r.random() < 0.05)
                self.away_until = self.history.now() + 30 * (r.random() < 0.03)

    def lines(self, event: dict, live: bool, timeout: int) -> Iterator[dict]:
        try:
            with contextlib.closing(self.node.connect(40)) as link:
                body = {"scope": self.ranges, "checkpoint": self.checkpoint, "live": live, "abbreviate": self.random.random() < 0.5}
                link.request("POST", f"/v1/sync?timeout={timeout}s", encode(body), {"Content-Type": "application/json"})
                response = link.getresponse()
                error = {} if response.status == 200 else {"error": response.read(300).decode(errors="replace")}
                event.update(status=response.status, state=response.headers["Tideline-State"], **error)
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    yield json.loads(line)
        except FAULTS as error:
            event["error"] = explain(error)

    def sync(self, live_seconds: int, timeout: int, hangs_up: bool = False) -> dict:
        """Returns the last event that it recorded."""
        asked = {"kind": "read", "what": "sync", "node": self.node.name, "start": self.history.now(), "status": None, "wait": None,
                 "low": "", "high": LAST, "covers": self.ranges, "issued": self.issued}
        copy, changes, is_reset, event = dict(self.copy), 0, False, None
        for line in self.lines(asked, live_seconds > 0, timeout):
            if "reset" in line:
                copy, is_reset = {}, True
            elif "checkpoint" not in line:
                record, changes = line.get("record") or line["removed"], changes + 1
                copy[f"{record['collection']}/{record['id']}"] = summary(record["collection"], record) if "record" in line else None
            elif hangs_up:
                return asked
            else:
                event = self.commit(asked | {"changes": changes, "reset": is_reset}, copy, line)
                changes, is_reset = 0, False
                if event["end"] > asked["start"] + live_seconds:
                    break
        if not event:  # an answer that ends before its first checkpoint is no answer
            self.history.add(event := asked | ({"status": None, "error": "IncompleteRead"} if asked["status"] == 200 else {}))
        return event

    def commit(self, asked: dict, copy: dict[str, dict | None], line: dict) -> dict:
        self.copy, self.shown = {key: copy[key] for key in sorted(copy) if copy[key]}, {} if asked["reset"] else self.shown
        self.checkpoint = (self.checkpoint or "")[:line.get("keep", 0)] + line["checkpoint"]
        event = asked | {"records": list(self.copy.values()), "brought": self.shown, "state": line["state"], "end": self.history.now()}
        if asked["start"] < (moment := line["at_millis"] / 1000 - self.history.began_wall - SLACK) < event["end"]:  # unless its clock is wrong
            event["start"] = moment
        self.shown = join(self.shown, dict(sorted(split(record["tag"]) for record in event["records"])))
        self.issued = [self.node.name, asked["start"]]
        self.history.add(event)
        return event

    def visit_at_rest(self, nodes: list[Replica]) -> None:
        """Goes to every replica that holds its ranges. The first may need a while to see that some writes of its checkpoint are gone."""
        with self.busy:
            deadline, is_first = self.history.now() + PATIENCE_AT_REST, True
            for self.node in self.random.sample(nodes, len(nodes)):
                if not self.node.scope or covers(self.node.status()["scope"]["held"], self.ranges):
                    while "records" not in (event := self.sync(0, 5)) and is_first and self.history.now() < deadline:
                        time.sleep(0.5)
                    self.history.add({"kind": "mirrored", "node": self.node.name, "is_first": is_first, "sync": event})
                    if "records" not in event:
                        self.copy, self.shown, self.checkpoint, self.issued = {}, {}, None, None
                        break
                    is_first = False


def survey_mirrors(nodes: list[Replica]) -> None:
    each(lambda client: client.visit_at_rest(nodes), MirrorClient.everyone)


def as_exported(record: dict) -> dict:
    """An export names no users, and has no tags for the values in a body."""
    return {name: part for name, part in record.items() if name != "by"} | {
        "values": {field: [[values[0][0], None], *values[1:]] for field, values in record["values"].items()}}


class MirrorCheck:
    def __init__(self, oracle: Oracle):
        self.oracle, self.check, self.notes = oracle, oracle.check, oracle.notes

    def judge(self) -> None:
        export = None
        for event in self.oracle.events:
            if event.get("final") and "records" in event and "covers" not in event:
                export = event
            elif event["kind"] == "mirrored":
                self.check_at_rest(event, event["sync"], export)
            elif event.get("what") == "sync" and "records" in event:
                self.notes["checkpoints"] += 1
                self.notes["checkpoints after a move"] += bool(event["issued"]) and event["issued"][0] != event["node"]
                self.notes["resets of mirrors"] += event["reset"]
                self.check("M3", event["state"] != "restoring", lambda: f"{where(event)} gave a checkpoint")

    def check_at_rest(self, visit: dict, sync: dict, export: dict) -> None:
        self.check("M3", "records" in sync, lambda: f"{where(sync)} refuses the checkpoint of {sync['issued']} at rest: {sync['status']} {sync.get('error')}")
        if "records" in sync:
            wanted = {record["key"]: as_exported(record) for record in export["records"] if covers(sync["covers"], [record["key"]])}
            got = {record["key"]: as_exported(record) for record in sync["records"]}
            differing = [(wanted.get(key), got.get(key)) for key in wanted | got if wanted.get(key) != got.get(key)]
            self.check("M1", not differing, lambda: f"{where(sync)}: at rest, the export has {differing[0][0]}, and the copy {differing[0][1]}")
            self.check("M4", visit["is_first"] or not (sync["changes"] or sync["reset"]),
                       lambda: f"{where(sync)} sent {sync['changes']} records, {'with' if sync['reset'] else 'without'} a reset, though nothing had changed since {sync['issued']}")
