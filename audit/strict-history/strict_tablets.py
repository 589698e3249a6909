"""Tablets, for `applications`: tablets.mjs runs them in Chromium, reloads them, takes them offline and loses their answers. Nobody releases an edit.

Each *count* is a batch that makes a record and adds another power of four to a counter, so a digit says how often it was applied.
A *report* sets a field that all tablets share, and some are deleted. A *photo* is a file in a record of its own.
Each edit has a *mark*, which is a text that no other has. Users' tokens are revoked, and a tablet that is locked takes its user's next one.
"""
import atexit
from collections import Counter, defaultdict

from common import *
from harness.launcher import real_popen
from strict_faults import FAULT_SETS

SCOPE, DIGITS = ["edits", "photos", "reports", "tallies"], 20
TOKENS = 12  # for each user


def contents(records):
    return {(r["collection"], r["id"]): (r["body"], sorted(c["value"] for cs in r["conflicts"].values() for c in cs)) for r in records if r["collection"] in SCOPE}


class TabletClients:
    def __init__(self, run):
        self.run, self.port, self.process, self.latest, self.ready = run, free_port(), None, {}, threading.Event()
        self.tokens, self.in_use = {}, defaultdict(int)
        self.flags = ["--allow-origin", f"http://{HOST}:{self.port}"]

    def start(self):
        run = self.run
        self.urls = {f"http://{HOST}:{node.http_port}": node for node in run.nodes}
        for i, user in enumerate(run.crew):
            issued = [run.depots[0].ok("POST", f"/v1/users/{user}/tokens") for _ in range(TOKENS)] if user else [dict(token=run.crew[None])]
            need(not user or all(holds(node, issued[-1]["tag"], 30) for node in run.nodes), "a token did not reach every replica")
            self.tokens[f"tablet-{i}"] = issued
        settings = dict(client=str(HOME / "client-js"), chromium=shutil.which("chromium"), port=self.port, urls=list(self.urls),
                        tokens=[[t["token"] for t in issued] for issued in self.tokens.values()], scope=SCOPE, digits=DIGITS)
        self.process = real_popen(["node", Path(__file__).with_name("tablets.mjs"), encode(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        atexit.register(lambda: self.process.stdin.close() or self.process.wait(30))
        thread(self.listen)
        need(self.ready.wait(120), "the tablets did not start")
        for tablet, user in list(zip(self.tokens, run.crew))[1:]:  # the first has the admin's token
            run.loop(self.revoke, tablet, user)
        run.loop(lambda _: print("work" if run.writing else "rest", file=self.process.stdin) or 0.5)

    def revoke(self, r, tablet, user):
        time.sleep(r.uniform(5, 25))
        if self.run.writing and (issue := self.in_use[tablet]) < TOKENS - 1:
            self.run.call("tablet-revoke", r.choice(self.run.depots), "DELETE", f"/v1/users/{user}/tokens/{self.tokens[tablet][issue]['id']}", tablet=tablet, issue=issue)

    def listen(self):
        for e in map(json.loads, self.process.stdout):
            self.ready.set()
            kind, node = e.pop("kind"), self.urls.get(e.get("url", "").partition("/v1")[0])
            if kind == "tablet-admitted":
                self.in_use[e["tablet"]] = e["issue"]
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
        depot = self.run.depots[0]
        for e in tablets:
            e["is_revoked"] = depot.call("GET", "/v1/me", headers=bearer(self.tokens[e["tablet"]][e["issue"]]["token"])).status == 401
        served = {r["id"]: depot.call("GET", path("photos", r["id"]) + "/files/a?timeout=5s") for r in export if r["collection"] == "photos"}
        self.run.note("tablets-rest", None, export=export, tablets=tablets, disks={node.name: node.disk for node in self.run.nodes},
                      files={mark: hashlib.sha256(a.raw).hexdigest() if a.status == 200 else a.status for mark, a in served.items()})


class TabletRules:
    def __init__(self, judge):
        self.must, self.of = judge.must, judge.of
        self.edits, self.sent = [e for kind in ("count", "report", "delete", "photo") for e in self.of["tablet-" + kind]], defaultdict(list)
        self.hashes = {e["mark"]: hashlib.sha256(e["mark"].encode() * e["repeats"]).hexdigest() for e in self.of["tablet-photo"]}
        for e in self.edits:
            self.sent[e["mark"]] = [x for x in self.of["tablet-sent"] if e["mark"] in x["body"]]
        for rest in self.of["tablets-rest"]:
            self.check_rest(rest)
        for e in self.of["tablet-look"]:
            self.check_counts(e["tablet"], contents(e["records"]), e["t1"], "D106 a tablet shows each of its edits once", "")
        for e in self.of["tablet-view"]:
            self.must("D101 a tablet gives no wrong byte", e.get("sha256", self.hashes[e["mark"]]) == self.hashes[e["mark"]], e)
            if e.get("pending"):
                self.must("D114 an unsent file is kept", "sha256" in e, e)
        self.check_locks()

    def check_locks(self):
        for e in self.of["tablet-locked"]:
            revoked = [x for x in self.of["tablet-revoke"] if (x["tablet"], x["issue"]) == (e["tablet"], e["issue"]) and x["t0"] < e["t1"]]
            self.must("D114 only a revocation locks a copy", revoked, e)
        for e in self.of["tablet-stranger"]:
            self.must("D114 another token does not open a copy", "another token" in e["got"], e)
        for e in self.of["tablet-unsaved"]:
            self.must("D114 a locked copy takes no edit", not any(e["mark"] in x["body"] for x in self.of["tablet-sent"]), e)

    def lost_disks(self, mark, disks):
        """The replicas to which the edit was sent, and that have had another disk since."""
        return {x["node"] for x in self.sent[mark] if x["disk"] != disks[x["node"]] or self.was_being_replaced(x)}

    def was_cut_short(self, mark, replica, t):
        """A request that the browser dropped before we saw it is uncertain all the same, if its replica has had another disk since the edit."""
        made = next(e["t1"] for e in self.edits if e["mark"] == mark)
        is_replaced = any(e["node"] == replica and made < e["t1"] < t and e["what"] in FAULT_SETS["disks"] for e in self.of["fault-end"])
        return is_replaced and all(x["node"] != replica for x in self.sent[mark])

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
            self.must("D114 a revocation locks a copy", not e["is_revoked"], e["tablet"], e["issue"], e["status"])
            blocked, cut_short = set(), Counter()
            for edit in e["queue"]:
                records, mark = {(w["collection"], w["id"]) for w in edit["writes"]}, next(x["mark"] for x in self.edits if x["mark"] in str(edit))
                is_in_doubt = self.lost_disks(mark, rest["disks"])
                if not is_in_doubt and self.was_cut_short(mark, replica := edit.get("replica"), rest["t1"]):
                    cut_short[replica] += 1
                    is_in_doubt = cut_short[replica] <= 2 * rest["disks"][replica]  # a tablet has one batch and one upload open there
                may_wait = edit["state"] == "uncertain" and is_in_doubt or edit["state"] == "queued" and records & blocked
                self.must("D106 an edit stays queued only for a lost disk", may_wait, e["tablet"], edit, e["status"], self.sent[mark][-2:])
                blocked |= records
        self.check_reports(rest, found, queued)
        self.check_photos(rest, found, queued)

    def check_reports(self, rest, found, queued):
        reports, deletes = ([e for e in self.of[kind] if e["t1"] < rest["t1"]] for kind in ("tablet-report", "tablet-delete"))
        shown = defaultdict(set, {id: {body.get("status"), *conflicts} for (c, id), (body, conflicts) in found.items() if c == "reports"})
        seen = {e.get("seen") for e in reports}.union(*(e["seen"] for e in deletes))
        for e in reports:
            may_lack = e["mark"] in seen or e["mark"] in queued or self.may_be_lost(e["mark"])
            self.must("D106 an edit replaces only what its user saw", e["mark"] in shown[e["id"]] or may_lack, e, self.sent[e["mark"]][-2:])
        for e in deletes:
            is_saved = ("edits", e["mark"]) in found
            self.must("D106 a delete is saved, or is still queued", is_saved or e["mark"] in queued or self.may_be_lost(e["mark"]), e)
            # The manual lets a delete that follows an unsent edit leave others' conflicting values.
            due = [mark for i, mark in enumerate(e["seen"]) if not (i and e.get("pending")) or mark.startswith(e["tablet"])]
            self.must("D106 a delete removes what its user saw", not is_saved or shown[e["id"]].isdisjoint(due), e, shown[e["id"]])

    def check_photos(self, rest, found, queued):
        for mark in (e["mark"] for e in self.of["tablet-photo"] if e["t1"] < rest["t1"] and e["mark"] not in queued):
            is_whole = rest["files"].get(mark) == self.hashes[mark]
            may_lack = rest["files"].get(mark) in (None, 410) and self.may_be_lost(mark)
            self.must("D100 D106 a tablet's file reaches the fleet", is_whole or may_lack, mark, rest["files"].get(mark), found.get(("photos", mark)), self.sent[mark][-2:])
