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


def edges_of(scope):
    """The first key of each range, and the first one after it. If one scope has more than another, it has more at an edge of one of them."""
    for name, _, ids in (text.partition("/") for text in scope):
        first, _, last = ids.partition("..")
        yield name, first
        if last := last or first:
            yield name, last[:-1] + chr(ord(last[-1]) + 1)


def ranges_of_status(e):
    return e["got"]["scope"]["held"], e["got"]["scope"]["wanted"]


def ranges_in(header):
    return [urllib.parse.unquote(text.strip()) for text in header.split(",") if text.strip()]


def key_of(line):
    return line["collection"], line["id"]


def reads_first(e):
    return "cond" in e or "replaces" in e


def needs_record(e, line):
    removes = line["op"] == "delete" or None in line.get("body", {}).values()
    return "cond" in e or bool(e.get("replaces")) or "is_upload" in e or line["op"] == "update" or removes and line["merge"] == "keep"


def is_beyond(e, scope):
    """Whether the request needs a record that this scope lacks. A read of many records is always narrowed."""
    if e["kind"] == "write":
        return any(needs_record(e, line) and not includes(scope, key_of(line)) for line in e["lines"])
    return "id" in e and not includes(scope, (e["c"], e["id"]))


class ScopeRules:
    def __init__(self, judge):
        self.judge, self.must = judge, judge.must
        self.changes = judge.model.rescopes

    def may_await_ranges(self, e):
        """Whether this is a 503 that the manual allows while a train fetches the ranges that were added."""
        if e["status"] != 503 or not self.changes.may_await_any(e):
            return False
        is_restoring = e["state"] == "restoring"
        if e["kind"] == "write":
            awaited = [line for line in e["lines"] if self.changes.may_await(e, key_of(line))]
            unkept = awaited + [line for line in e["lines"] if not includes(e["scope"], key_of(line))]
            return any(needs_record(e, line) for line in awaited) or is_restoring and (reads_first(e) or any(line["merge"] == "keep" for line in unkept))
        return is_restoring or (self.changes.may_await(e, (e["c"], e["id"])) if "id" in e else self.changes.may_await_any(e, e.get("c")))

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
            keys = [key_of(line) for line in e["lines"]]
            is_outside = any(not includes(e["scope"], key) or self.changes.surely_awaits(e, key) for key in keys)
            may_be_fetching = any(self.changes.may_await(e, key) for key in keys)
            self.must("D94 a write outside the scope says so", e["outside"] == is_outside or may_be_fetching and e["outside"], *where)
        if e["kind"] == "status" and e["status"] == 200:
            self.check_status(e, where)
        if "seen" in e:
            strays = [key for key in e["seen"] if not includes(e["scope"], key)]
            self.must("D93 no answer has a record from outside", not strays, *where, strays[:3])

    def check_status(self, e, where):
        held, wanted = ranges_of_status(e)
        self.must("D95 a train is not current until it holds its ranges", held == wanted or e["got"]["state"] != "current", *where, held)
        lost = [key for key in [*edges_of(held), *edges_of(e["scope"])]
                if includes(e["scope"], key) and not includes(held, key) and not self.changes.may_await(e, key)]
        self.must("D95 a train holds the ranges that it kept", not lost, *where, lost)
