"""The judge. No fault excuses a wrong answer, and only a write that no other disk is known to have held may go with its disk.

A rule begins with the ids of its promises in audit/history/PROMISES.md. Those about keys come from docs/api.md.
"""
from collections import Counter

from strict_counters import CounterRules
from strict_files import FileRules
from strict_replaces import check_tags
from strict_replay import *
from strict_scopes import ScopeRules, key_of


class Judge:
    def __init__(self, events):
        self.events, self.counts, self.broken = events, Counter(), defaultdict(list)
        if void := self.of("void"):
            raise ValueError(f"a fault could not be made: {void[0]}")
        self.full = self.of("full")
        self.last_served = {(e["node"], e["disk"]): e["t0"] for e in self.of("write") if is_saved(e)}
        self.serving_since = {(e["node"], e["life"]): e["t1"] for e in reversed(self.of("status")) if e["status"] == 200}
        self.first_sent = {e["request"]: e["t0"] for e in reversed(self.of("write"))}
        self.model = Model(events, self.must)
        self.scopes, self.counters = ScopeRules(self), CounterRules(self.model, self.must)
        self.replay = Replay(events, self.model, self.counters, self.must)
        self.check_reads()
        self.check_writes()
        self.check_feeds()
        self.check_rests()
        self.scopes.check()
        FileRules(self).check()
        check_tags(self)

    def must(self, rule, holds, *why):
        self.counts[rule] += 1
        if not holds:
            self.broken[rule].append(why)

    def of(self, *kinds):
        return [e for e in self.events if e["kind"] in kinds]

    def may_be_restoring(self, e):
        """Whether this is a 503 from a new or damaged disk that says it is restoring."""
        says_so = e["state"] == "restoring" or "restoring" in str(e.get("got"))
        return e["status"] == 503 and says_so and bool(e["disk"] or self.model.was_damaged(e, "log", "store"))

    def may_meet_a_bad_block(self, e):
        return e["status"] == 503 and self.model.was_damaged(e, "store") and "store that is damaged" in str(e.get("got"))

    def may_lack_data(self, e):
        return self.may_be_restoring(e) or self.may_meet_a_bad_block(e)

    def may_lack_its_record(self, e):
        """Whether a write gets a 503 that docs/disk-faults.md or docs/scopes.md allows. Any other is saved, blind if need be."""
        kept = [line for line in e["lines"] if line["merge"] == "keep"]
        is_refilling = self.may_be_restoring(e) and self.model.was_damaged(e, "log", "store")
        is_refilled_outside = is_refilling and any(not includes(e["scope"], key_of(line)) for line in kept)
        return "cond" in e and self.may_lack_data(e) or "replaces" in e and is_refilling or kept and self.may_meet_a_bad_block(e) or is_refilled_outside

    def may_lack_key(self, e):
        """Whether a replaced disk refuses a key that does not name it, and vouches for no time in which the old disk could answer."""
        if "doubting_disk" not in e:
            return False
        old_answers = [t for (node, disk), t in self.last_served.items() if node == e["node"] and disk < e["disk"]]
        self.must("a new disk vouches only for its own time", e["t1"] - e["kept"] > max(old_answers, default=-NEVER), *where(e))
        if (first := self.first_sent[e["request"]]) > self.serving_since.get((e["node"], e["life"]), NEVER) and first == e["t0"]:
            self.must("D74 a new disk vouches for a new key", e["kept"] > e["t1"] - first, *where(e), e["kept"])
        is_replaced = e["disk"] or self.model.was_damaged(e)
        return e["status"] == 503 and "key" in e and is_replaced and e["named_disk"] != e["doubting_disk"]

    def may_lack_first_try(self, e):
        """Whether a restoring disk refuses the retry of a request that an earlier disk may have saved."""
        return self.may_lack_data(e) and any(x["disk"] < e["disk"] for x in self.model.requests.get(e["request"], ()))

    def may_lack_room(self, e):
        return e["status"] == 507 and any(f["node"] == e["node"] and f["t0"] < e["t1"] and e["t0"] < f["t1"] for f in self.full)

    def check_reads(self):
        for e in self.of(*READS):
            if e.get("final"):
                self.must("B12 a read is served", e["status"] == 200, *where(e), e["status"])
            elif e["status"] > 0 and not e.get("wait"):
                self.must("B12 a read is served", e["status"] in (200, 404) or self.may_lack_data(e) or self.scopes.excuses(e), *where(e), e["got"])
            if e["status"] in (200, 404):
                self.counters.check(e)
            if e["status"] == 404:
                self.must("D20 no 404 while restoring", e["state"] != "restoring", *where(e))
            if e["status"] == 200:
                keys = [(r["body"].get("a", -1), key) if e["kind"] == "query" else key for key, r in records(e)]
                self.must("D16 records are in order", keys == sorted(set(keys), reverse="backwards" in e), *where(e))
                for f, n in (pair for pairs in e["seen"].values() for pair in pairs):
                    if n not in self.model.doubtful and self.model.numbered.get(n):
                        self.check_value(e, self.model.numbered[n][0], f)

    def check_value(self, e, v, f):
        by = [x for x in self.model.removers(v, f) if has(e["held"], x)]
        self.must("B18 D1 D13 D14 a replaced value is gone", not by, *where(e), "shows field", f, "of", v, "replaced by", by[:1])
        at = self.replay.gone[disk_of(e)].get((v, f), NEVER)
        self.must("B18 D14 what was gone stays gone", at > e["t0"], *where(e), "shows field", f, "of", v, "gone at", at)

    def check_writes(self):
        answered = {}
        for e in (e for e in self.of("write") if e["status"] > 0):
            may_refuse = "cond" in e and e["status"] == 412 or self.may_lack_its_record(e) or self.may_lack_room(e)
            may_refuse = self.may_lack_key(e) or self.may_lack_first_try(e) or self.scopes.excuses(e) or may_refuse
            self.must("B14 a write is taken", is_saved(e) or may_refuse, *where(e), e["got"])
            if first := answered.get((e["request"], e["disk"])):
                overlaps = not is_saved(e) and e["t0"] < first["t1"]
                self.must("a keyed retry gets the same tags", e["got"] == first["got"] or overlaps or self.may_lack_data(e),
                          *where(e), e["got"], first["got"])
            elif is_saved(e):
                answered[e["request"], e["disk"]] = e
                self.check_saved(e)
        for tries in self.model.requests.values():
            self.check_saved_once(tries)

    def check_saved(self, e):
        m = self.model
        ws = [m.tagged[tag] for tag in tags_of(e)]
        self.must("D5 a batch is in order", len(ws) == len(e["lines"]) and all(a.tick < b.tick for a, b in zip(ws, ws[1:])), ws)
        w = ws[0]
        if "cond" in e and (own := [y for y in m.by_clock[w.key][w.clock] if y.tick < w.tick]) and (y := own[-1]).t0 > e["cond_at"]:
            changed = [f for f in y.fields if not any(m.may_follow(w, x) and m.may_remove(x, y, f) for x in m.before(w))]
            self.must("D6 a condition held", not changed, w, "was saved after", y)

    def check_saved_once(self, tries):
        """A retry may be saved anew only if the earlier write was lost with its disk."""
        m, first, disks = self.model, tries[0], len({e["disk"] for e in tries})
        for i, line in enumerate(first["lines"]):
            saves = {m.tagged[tag] for e in tries if is_saved(e) for tag in tags_of(e)[i:i + 1]}.union(m.numbered.get(number(line), ()))
            saves = sorted(saves, key=lambda w: m.born[w.clock])
            self.must("a keyed write is saved once on a disk", len(saves) <= disks, *where(first), saves)
            if disks > 1:
                self.must("a keyed write is saved once across disks", not any(map(self.replay.lasted, saves[:-1])), *where(first), saves)

    def check_feeds(self):
        successors, followed, whole = {}, defaultdict(dict), set()
        for e in self.of("feed"):
            node, at = e["node"], e["after"]
            ticks = followed[node] if e["main"] else {}
            for t, id, kind, change in e["items"]:
                if kind == "ready" and not at and e["main"]:
                    whole.add(node)  # its main feed has given every write so far
                elif kind == "reset":
                    ticks.clear()
                    if e["main"]:
                        whole.discard(node)
                elif kind == "change":
                    self.check_change(node, t, change, ticks, e["main"] and node in whole, e["covers"])
                    due = successors.setdefault((node, at), change["tag"]) if at else change["tag"]
                    self.must("D19 a feed resumes alike", change["tag"] == due, node, t, at, change["tag"], due)
                at = id or at

    def has_given(self, clock, given, due, scope):
        """Whether a feed that is at one tick owes nothing up to another. A scoped train's skips what is outside, and so perhaps what nobody has shown."""
        skipped = map(self.model.ticks[clock].get, range(given + 1, due + 1))
        return all(scope is not None and not (w and includes(scope, w.key)) for w in skipped)

    def check_change(self, node, t, change, ticks, is_whole, scope):
        x = self.model.tagged[change["tag"]]
        given = ticks.get(x.clock, 0 if is_whole else x.tick - 1)
        self.must("B4 D19 a feed is in order", given < x.tick and self.has_given(x.clock, given, x.tick - 1, scope), node, t, x, given)
        if scope is not None:
            self.must("D93 a feed has no record from outside", includes(scope, x.key), node, t, x)
        if is_whole:
            self.must("D9 a feed gives causes first", all(self.has_given(c, ticks.get(c, 0), tick, scope) for c, tick in x.past.items()), node, t, x)
        ticks[x.clock] = x.tick
        if x.n:
            line, tries = self.model.asked.get(x.n, (None, ()))
            may_be_kept = not self.model.clocks_are_right and change["merge"] == "keep" and any(map(self.model.was_damaged, tries))
            self.must("D4 D11 D19 a change is as made", line and all(change[k] == v or k == "merge" and may_be_kept for k, v in line.items()), node, t, change)

    def check_rests(self):
        for rest in self.of("rest"):
            self.must("B13 B15 D23 converged", rest["converged"], rest["why"])
        self.must("D28 no deaths or failed starts", not self.of("trouble"), self.of("trouble"))
        exports = {}
        for e in (e for e in self.of("status", *READS) if e["status"] == 200):
            got = e["got"]
            if e["kind"] == "status":
                self.must("D30 no divergence", not got["scrub"]["divergences"], *where(e), got["scrub"])
                if e.get("final"):
                    self.must("D23 nothing unsent at rest", not got["unsent_writes"] and not got["parked_writes"], *where(e), got)
            elif e.get("final") and e["kind"] == "export":
                exports[e["node"]] = records(e)
            elif e.get("final"):
                due = {key: set(values(r)) for key, r in exports.get(e["node"], ())
                       if (r["conflicts"] if e["kind"] == "conflicts" else key[0] == "k" and "a" in r["body"])}
                wrong = [key for key in e["seen"] | due if e["seen"].get(key) != due.get(key)]
                self.must("D16 D18 live queries and conflicts match the export", not wrong, *where(e), wrong)


def judge(events):
    """Prints the verdict, and returns whether every promise held."""
    verdict = Judge(events)
    print(len(verdict.model.tagged), "writes, with faults", dict(Counter(e["what"] for e in verdict.of("fault"))))
    for rule, count in sorted(verdict.counts.items()):
        print(f"{count:9} checks: {rule}")
    for rule, cases in verdict.broken.items():
        print(f"BROKE {len(cases)} times: {rule}\n  first: {str(cases[0])[:600]}\n  last: {str(cases[-1])[:300]}")
    print("FAIL: " + "; ".join(verdict.broken) if verdict.broken else "PASS: no promise was broken")
    return not verdict.broken
