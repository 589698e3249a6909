"""Scopes: those that the trains are given, and what a scoped train must refuse. The model knows what a write outside a scope may replace."""
import urllib.parse

# Each has some of the busiest records, and lacks others. A change from one to the next both gains and loses ranges.
SCOPES = [
    ["c/0", "f/0", "k-ballast", "k/r000..r003", "k/r01..r09", "l/r0", "m", "t", "u/u1..u4"],
    ["a-ballast/1", "c/05..14", "f", "k/r002..r04", "k/r15", "l", "m/r001..r12", "t/t1..t3", "u/u3..u7"],
    ["c", "f/1", "k", "l/r000", "m/r1", "t/t2", "u/u2"],
]


def includes(scope, key):
    """None is the scope of a full replica. Every scope has the reserved collections."""
    collection, id = key
    for name, _, ids in (text.partition("/") for text in scope or ()):
        first, _, last = ids.partition("..")
        if name == collection and first <= id and id[:len(last or first)] <= (last or first):
            return True
    return scope is None or collection.startswith("_")


def ranges_in(header):
    return [urllib.parse.unquote(text.strip()) for text in header.split(",") if text.strip()]


def key_of(line):
    return line["collection"], line["id"]


def needs_record(e, line):
    removes = line["op"] == "delete" or None in line.get("body", {}).values()
    return "cond" in e or "is_upload" in e or line["op"] == "update" or removes and line["merge"] == "keep"


def is_beyond(e, scope):
    """Whether the request needs a record that this scope lacks. A read of many records is always narrowed."""
    if e["kind"] == "write":
        return any(needs_record(e, line) and not includes(scope, key_of(line)) for line in e["lines"])
    return "id" in e and not includes(scope, (e["c"], e["id"]))


class ScopeRules:
    def __init__(self, judge):
        self.judge, self.must = judge, judge.must
        self.changes, self.rests = judge.of("rescoped"), [e["t1"] for e in judge.of("rest")]

    def may_await_ranges(self, e):
        """Whether this is a 503 from a train that has been given new ranges since the fleet last rested.

        It is for those ranges, or for any request that needs a record while the train replaces its store."""
        rested = max((t for t in self.rests if t < e["t0"]), default=0)
        earlier = [c["was"] for c in self.changes if c["node"] == e["node"] and rested < c["t1"] < e["t1"]]
        is_of_many = e["kind"] != "write" and "id" not in e
        if e["status"] != 503 or not earlier:
            return False
        if e["state"] == "restoring":
            kept = lambda line: all(includes(scope, key_of(line)) for scope in [e["scope"], *earlier])
            return e["kind"] != "write" or any(needs_record(e, line) or line["merge"] == "keep" and not kept(line) for line in e["lines"])
        return "scope" in str(e["got"]) and any(is_of_many or is_beyond(e, scope) for scope in earlier)

    def excuses(self, e):
        return e["status"] == 421 and is_beyond(e, e["scope"]) or self.may_await_ranges(e)

    def check(self):
        judge, finals = self.judge, {}
        for e in judge.events:
            if e["kind"] == "export" and e.get("final") and e["status"] == 200:
                self.check_export(e, finals)
            if e.get("scope") and e.get("status", 0) > 0:
                self.check_answer(e)

    def check_export(self, e, finals):
        if not e["scope"]:
            finals["full"] = e["got"]
        else:
            due = [r for r in finals["full"] if includes(e["scope"], key_of(r))]
            self.must("D92 a scoped train holds its ranges as a depot does", e["got"] == due, e["node"], e["t0"],
                      [r for r in due if r not in e["got"]][:1] if e["got"] != due else ())

    def check_answer(self, e):
        judge, where = self.judge, (e["node"], e["kind"], e["t0"], e["url"], e["status"])
        is_retry = e["kind"] == "write" and judge.first_sent[e["request"]] < e["t0"]
        if e["kind"] == "beyond" or is_beyond(e, e["scope"]) and not is_retry:
            may_fail_first = judge.may_lack_data(e) or e["kind"] == "write" and self.may_await_ranges(e) or e["kind"] == "write" and (judge.may_lack_key(e) or judge.may_lack_room(e))
            self.must("D93 what needs an outside record gets 421", e["status"] == 421 or may_fail_first or e.get("wait") and e["status"] == 503, *where)
        elif e["kind"] == "write" and e["status"] in (200, 202) and not is_retry:
            is_outside = not all(includes(e["scope"], key_of(line)) for line in e["lines"])
            may_be_fetching = any(c["node"] == e["node"] and c["t1"] < e["t1"] for c in self.changes)
            self.must("D94 a write outside the scope says so", e["outside"] == is_outside or may_be_fetching and not is_outside, *where)
        if "seen" in e:
            strays = [key for key in e["seen"] if not includes(e["scope"], key)]
            self.must("D93 no answer has a record from outside", not strays, *where, strays[:3])
