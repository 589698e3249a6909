"""Tablets, for `applications`: tablets.mjs runs them in Chromium, reloads them, takes them offline and loses their answers. Nobody releases an edit.

Each *count* is a batch that makes a record and adds another power of four to a counter, so a digit says how often it was applied.
A *report* sets a field that all tablets share. Each edit has a *mark*, which is a text that no other has.
"""
import atexit
from collections import defaultdict

from common import *
from harness.launcher import real_popen
from strict_faults import FAULT_SETS

SCOPE, DIGITS = ["edits", "reports", "tallies"], 20


def contents(records):
    return {(r["collection"], r["id"]): (r["body"], sorted(c["value"] for cs in r["conflicts"].values() for c in cs)) for r in records if r["collection"] in SCOPE}


class TabletClients:
    def __init__(self, run):
        self.run, self.port, self.process, self.latest, self.ready = run, free_port(), None, {}, threading.Event()
        self.flags = ["--allow-origin", f"http://{HOST}:{self.port}"]

    def start(self):
        run = self.run
        self.urls = {f"http://{HOST}:{node.http_port}": node for node in run.nodes}
        settings = dict(client=str(HOME / "client-js"), chromium=shutil.which("chromium"), port=self.port, urls=list(self.urls),
                        tokens=list(run.crew.values()), scope=SCOPE, digits=DIGITS)
        self.process = real_popen(["node", Path(__file__).with_name("tablets.mjs"), encode(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        atexit.register(lambda: self.process.stdin.close() or self.process.wait(30))
        thread(self.listen)
        need(self.ready.wait(120), "the tablets did not start")
        run.loop(lambda _: print("work" if run.writing else "rest", file=self.process.stdin) or 0.5)

    def listen(self):
        for e in map(json.loads, self.process.stdout):
            self.ready.set()
            kind, node = e.pop("kind"), self.urls.get(e.get("url", "").partition("/v1")[0])
            if kind == "tablet-rest":
                self.latest[e["tablet"]] = e | dict(t1=now())
            else:
                self.run.note(kind, node, **e, disk=node and node.disk)

    def rest(self, _export):
        """Waits until every queue is empty and every copy equals the export, or for 40 s."""
        def look():
            t0 = now()
            export = [json.loads(line) for line in self.run.depots[0].call("GET", "/v1/export").raw.splitlines()]
            until(lambda: len(self.latest) == len(self.run.crew) and all(e["t1"] > t0 + 1 for e in self.latest.values()), 30, "a tablet hung")
            return [r for r in export if r["collection"] in SCOPE], list(self.latest.values())
        deadline, (export, tablets) = now() + 40, look()
        while now() < deadline and any(e["queue"] or contents(e["records"]) != contents(export) for e in tablets):
            export, tablets = look()
        self.run.note("tablets-rest", None, export=export, tablets=tablets, disks={node.name: node.disk for node in self.run.nodes})


class TabletRules:
    def __init__(self, judge):
        self.must, self.of = judge.must, judge.of
        self.edits, self.sent = self.of["tablet-count"] + self.of["tablet-report"], defaultdict(list)
        for e in self.edits:
            self.sent[e["mark"]] = [x for x in self.of["tablet-sent"] if e["mark"] in x["body"]]
        for rest in self.of["tablets-rest"]:
            self.check_rest(rest)
        for e in self.of["tablet-look"]:
            self.check_counts(e["tablet"], contents(e["records"]), e["t1"], "D106 a tablet shows each of its edits once", "")

    def lost_disks(self, mark, disks):
        """The replicas to which the edit was sent, and that have had another disk since."""
        return {x["node"] for x in self.sent[mark] if x["disk"] != disks[x["node"]] or self.was_being_replaced(x)}

    def was_being_replaced(self, sent):
        """A disk's number rises when the old one is killed, but a request is for the old one until the new one serves."""
        earlier = [e for e in self.of["fault"] + self.of["fault-end"] if e["node"] == sent["node"] and e["t1"] < sent["t1"]]
        last = max(earlier, key=lambda e: e["t1"], default={})
        return last.get("kind") == "fault" and last["what"] in FAULT_SETS["disks"]

    def may_be_lost(self, mark):
        """A depot holds what it saves, so the tablet lets that go. Until the fleet next rests, that may be the only copy."""
        sent = max((x["t1"] for x in self.sent[mark]), default=0)
        disks = next((rest["disks"] for rest in self.of["tablets-rest"] if rest["t1"] > sent), None)
        return disks and any("depot" in x["node"] and x["disk"] != disks[x["node"]] for x in self.sent[mark])

    def check_counts(self, tablet, found, t, rule, queued):
        for e in (e for e in self.of["tablet-count"] if e["tablet"] == tablet and e["t1"] < t):
            tally, digit = divmod(e["n"], DIGITS)
            times = found.get(("tallies", f"{tablet}.{tally}"), [{}])[0].get("sum", 0) >> 2 * digit & 3
            may_lack = e["mark"] in queued or self.may_be_lost(e["mark"])
            self.must(rule, times == 1 or times == 0 and may_lack, t, e, times, self.sent[e["mark"]][-2:])
            if queued:
                self.must("D106 a tablet's batch is saved whole", bool(times) == (("edits", e["mark"]) in found), e, times)

    def check_rest(self, rest):
        found, queued = contents(rest["export"]), str([e["queue"] for e in rest["tablets"]])
        for e in rest["tablets"]:
            self.check_counts(e["tablet"], found, rest["t1"], "D106 an edit is applied once, or is still queued", queued)
            self.must("D106 a copy ends equal to the export", e["queue"] or contents(e["records"]) == found, e["tablet"], e["status"])
            blocked = set()
            for edit in e["queue"]:
                records, mark = {(w["collection"], w["id"]) for w in edit["writes"]}, next(x["mark"] for x in self.edits if x["mark"] in str(edit))
                may_wait = edit["state"] == "uncertain" and self.lost_disks(mark, rest["disks"]) or edit["state"] == "queued" and records & blocked
                self.must("D106 an edit stays queued only for a lost disk", may_wait, e["tablet"], edit, e["status"], self.sent[mark][-2:])
                blocked |= records
        reports = [e for e in self.of["tablet-report"] if e["t1"] < rest["t1"]]
        for e in reports:
            body, conflicts = found.get(("reports", e["id"]), ({}, []))
            may_lack = any(x.get("seen") == e["mark"] for x in reports) or e["mark"] in queued or self.may_be_lost(e["mark"])
            self.must("D106 an edit replaces only what its user saw", e["mark"] in (body.get("status"), *conflicts) or may_lack, e, self.sent[e["mark"]][-2:])
