"""Tablets in check-history: the product's offline client in Node, whose answers are lost as it moves between replicas, and the check of its edits.

Each round has records of its own. A tablet edits *jobs*, which nobody else writes, so its edits say exactly what they must hold.
It adds to a *tally* that all share, by powers of four as in history_counters.py. It also logs *defects*, which a clerk deletes at any replica.
The clerk saves a *witness* behind each delete, so the delete has survived if its witness has.
"""
import collections
import itertools
import json
import os
import random
import subprocess
import threading
import time

from common import attempt, reach, reached
from fleet import HOME, HOST, Replica, encode, ndjson, need, path, put, thread
from history_clients import NOTES
from history_faults import Rig
from history_oracle import DESTROYING, Oracle, where

TABLETS, JOBS, DIGITS = 3, 6, 24  # a sum must fit a double
LOST_ANSWERS = 0.25
PATIENCE_AT_REST, QUIET = 120, 6  # a tablet leaves a record alone for up to 5 s


def contents(records: list[dict]) -> dict[str, list]:
    return {record["id"]: [record["body"], {field: [other["value"] for other in others] for field, others in record["conflicts"].items()}] for record in records}


class Tablet:
    def __init__(self, name: str, replicas: list[Replica], rig: Rig):
        self.name, self.replicas, self.increments = name, replicas, itertools.count()
        self.urls = [f"http://{HOST}:{node.http_port}" for node in replicas]
        with open(rig.fleet.dir / f"{name}.log", "ab") as log:
            self.process = subprocess.Popen(["node", "--no-warnings", os.path.join(os.path.dirname(__file__), "tablet.mjs"), HOME / "client-js", NOTES, *self.urls],
                                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, env=os.environ | {"LD_PRELOAD": ""})

    def order(self, *words: object) -> dict:
        print(encode(words), file=self.process.stdin, flush=True)
        need(line := self.process.stdout.readline(), f"{self.name} has crashed")
        return json.loads(line)

    def tune(self, in_range: list[str], losing: float = 0) -> None:
        self.order("tune", {"inRange": in_range, "losing": losing})


class Tablets:
    """They are out of range while the fleet comes to rest, since promise 4 is about a fleet that takes no writes."""

    def __init__(self, rig: Rig, chance: random.Random, writing: threading.Event):
        reached((HOME / "client-js/dist/index.js").exists(), "client-js is not built")
        self.rig, self.history, self.random, self.writing = rig, rig.history, chance, writing
        self.round, self.began, self.numbers, self.defects = 0, self.history.now(), itertools.count(1), []
        self.closed, self.busy = threading.Event(), [threading.Lock(), threading.Lock()]
        nodes = rig.in_service()
        trains = [node for node in nodes if node.role == "train"]
        self.tablets = [Tablet(f"tablet-{i}", chance.sample(trains, 3) if i else [*chance.sample(trains, 2), nodes[0]], rig) for i in range(TABLETS)]
        for tablet in self.tablets:
            tablet.tune(tablet.urls)
        reach(lambda: all("url" in tablet.order("report")["status"] for tablet in self.tablets), 60, "the tablets did not sync", 0.5)
        self.threads = [thread(self.repeat, action, busy) for action, busy in zip((self.use_a_tablet, self.close_a_defect), self.busy)]

    def repeat(self, action, busy: threading.Lock) -> None:
        while not self.closed.wait(0.15):
            with busy:
                if self.writing.is_set():
                    action()

    def use_a_tablet(self) -> None:
        r = self.random
        tablet, choice = r.choice(self.tablets), r.random()
        if choice < 0.01:
            tablet.order("reload")
        elif choice < 0.2:
            tablet.tune([url for url in tablet.urls if r.random() < 0.7], LOST_ANSWERS)
        else:
            tablet.order("edit", *(edit := self.draw_edit(tablet)))
            self.history.add({"kind": "edit", "node": tablet.name, "edit": edit})

    def draw_edit(self, tablet: Tablet) -> list:
        r, n = self.random, next(self.numbers)
        choice, job, part = r.random(), f"{self.round}-job-{tablet.name}-{r.randrange(JOBS)}", r.randrange(3)
        if choice < 0.2:
            number, digit = divmod(next(tablet.increments), DIGITS)
            return ["apply", f"{self.round}-tally", {"$inc": {f"{tablet.name}-{number}": 4 ** digit}}]
        if choice < 0.45:
            self.defects.append((f"{self.round}-defect-{n}", tablet))
            return ["put", self.defects[-1][0], {"note": n}]
        return r.choice([["put", job, {"note": n}], ["patch", job, {"note": n}], ["patch", job, {"state": n}], ["patch", job, {"note": None, "state": n}], ["delete", job],
                         ["apply", job, {"$inc": {"count": n}}], ["apply", job, {"$addToSet": {"parts": part}}], ["apply", job, {"$pull": {"parts": part}}]])

    def close_a_defect(self) -> None:
        """Most often where the tablet may just have left it."""
        if self.defects:
            id, tablet = self.random.choice(self.defects[-12:])
            node = self.random.choice(tablet.replicas * 4 + self.rig.nodes)
            if node.running and not node.attended and getattr(found := attempt(node.call, "GET", path(NOTES, id), timeout=1), "status", None) == 200:
                delete = {"op": "delete", "collection": NOTES, "id": id, "if_match": found.headers["ETag"]}
                self.history.add({"kind": "closing", "node": node.name, "id": id, "seen": found.json()["tag"]})
                attempt(node.call, "POST", "/v1/batch", ndjson([delete, put(NOTES, f"{id}-witness", {})]), 1)

    def pause(self) -> None:
        with self.busy[0], self.busy[1]:
            for tablet in self.tablets:
                tablet.tune([])

    def survey(self) -> None:
        """Waits until the tablets have sent everything, and their copies have equalled a depot's records for a while."""
        for tablet in self.tablets:
            tablet.tune(tablet.urls)
        start = changed = self.history.now()
        while self.history.now() < min(changed + QUIET, start + PATIENCE_AT_REST):
            time.sleep(1)
            reports, records = {tablet.name: tablet.order("report") for tablet in self.tablets}, contents(self.rig.in_service()[0].scan(NOTES))
            for tablet, report in zip(self.tablets, reports.values()):
                report.update(records=contents(report["records"]), replicas=[node.name for node in tablet.replicas])
                changed = self.history.now() if report["status"]["pending"] or report["records"] != records else changed
        self.history.add({"kind": "tablets", "node": "the tablets", "began": self.began, "start": start, "reports": reports, "notes": records})
        self.round, self.began, self.defects = self.round + 1, self.history.now(), []

    def close(self) -> None:
        self.closed.set()
        for worker in self.threads:
            worker.join(5)
        for tablet in self.tablets:
            tablet.process.kill()
            tablet.process.wait()


def edited(body: dict | None, method: str, change: dict | None = None) -> dict | None:
    if method in ("put", "delete"):
        return change
    body = dict(body or {})
    if method == "patch":
        return {field: value for field, value in (body | change).items() if value is not None}
    (operator, operands), = change.items()
    (field, operand), = operands.items()
    if operator == "$inc":
        body[field] = body.get(field, 0) + operand
    elif operator == "$addToSet":
        body[field] = sorted({*body.get(field, []), operand})
    elif field in body:
        body[field] = [element for element in body[field] if element != operand]
    return body


class TabletCheck:
    def __init__(self, oracle: Oracle):
        self.oracle, self.check, self.notes = oracle, oracle.check, oracle.notes

    def judge(self) -> None:
        edits, closed = collections.defaultdict(list), set()
        for event in self.oracle.events:
            if event["kind"] == "edit":
                edits[event["node"], event["edit"][1]].append(event["edit"])
                self.notes["tablets' edits"] += 1
            elif event["kind"] == "closing":
                closed.add(event["id"])
            elif event["kind"] == "tablets":
                self.check_copies(event)
                for (name, id), made in edits.items():
                    self.check_record(event, name, id, made, id in closed)
                edits.clear()

    def check_copies(self, survey: dict) -> None:
        self.notes["tablets' lost answers"] = sum(report["lost_answers"] for report in survey["reports"].values())
        self.notes["tablets' edits that were saved twice"] = sum(report.get("saved_twice", 0) for report in survey["reports"].values())
        for name, report in survey["reports"].items():
            copy, notes = report["records"], survey["notes"]
            differing = [(id, notes.get(id), copy.get(id)) for id in notes | copy if notes.get(id) != copy.get(id)]
            self.check("M9", not differing and not report["status"]["pending"], lambda: f"{where(survey)}: {name} says {report['status']}; (id, at a depot, in its copy): {differing[:3]}")

    def may_have_lost_edits(self, survey: dict, report: dict) -> bool:
        """A tablet lets an edit go once a depot has it. So that depot's disk must have gone, and that of the replica which saved the edit."""
        destroyed = {name for name, node in self.oracle.nodes.items() for harm in node.harms if harm["how"] in DESTROYING and survey["began"] < harm["end"] < survey["end"]}
        return any(name.startswith("depot") for name in destroyed) and not destroyed.isdisjoint(report["replicas"])

    def check_record(self, survey: dict, name: str, id: str, edits: list[list], may_be_closed: bool) -> None:
        report, wanted, (body, conflicts) = survey["reports"][name], None, survey["notes"].get(id, [None, {}])
        for method, _, *change in edits:
            wanted = edited(wanted, method, *change)
        set_aside = [edit for edit in report["set_aside"] if edit["id"] == id]

        def evidence() -> str:
            return f"{where(survey)}: {id} is {body} with the conflicts {conflicts}. The edits of {name} make it {wanted}, and it has set aside {set_aside[:1]}"
        if f"{id}-witness" in survey["notes"]:
            self.notes["tablets' records that another client deleted"] += 1
            self.check("M8", body is None, lambda: evidence() + ". A clerk had deleted it")
            return
        if id.endswith("tally"):
            body = {field: total for field, total in (body or {}).items() if field.startswith(name)}
            self.check("M6 K2", all(not total & ~wanted.get(field, 0) for field, total in body.items()), evidence)
        if self.may_have_lost_edits(survey, report):
            self.notes["tablets' records that lost disks may have changed"] += 1
        else:
            self.check("M6", body == wanted and not set_aside or may_be_closed and body is None, evidence)
            self.check("M8", not conflicts, evidence)
