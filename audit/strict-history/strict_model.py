"""What a record proves about each write: its tag, what its replica had surely shown before it, and what it may have shown.

A map is {clock: last tick}. A disk is (replica, number), and the number rises when the disk is replaced.
Throughout, v is a write that set a value, f is the field of that value, and x is a write that might remove it.
A write is *blind* if its replica's scope lacked the record. It still follows all that its replica had shown, but replaces none of it.
"""
import bisect
from collections import defaultdict
from functools import cache

from strict_rescopes import Rescopes
from strict_scopes import includes, key_of

NEVER = float("inf")
STAMP_SLACK = 1  # seconds within which stamps follow real time, as long as no wall clock is wrong
READS = ("get", "scan", "query", "export", "conflicts")


@cache
def split(tag):
    clock, _, tick = tag.rpartition(":")
    return clock, int(tick)


def disk_of(e):
    return e["node"], e["disk"]


@cache
def writer(clock):
    return clock.partition(":")[0]


def number(line):
    """The number that a write puts in its fields. A delete has none."""
    return next((value for value in line.get("body", {}).values() if type(value) is int), None)


def has(map, w):
    return map.get(w.clock, 0) >= w.tick


def is_saved(e):
    return e["status"] in (200, 202)


def tags_of(e):
    return e["got"].get("tags") or [e["got"]["tag"]]


def records(e):
    """{(collection, id): record} of a read that was answered."""
    found = [e["got"]] * (e["status"] == 200) if e["kind"] == "get" else e["got"] if e["kind"] == "export" else e["got"]["records"]
    return [((c, r["id"]), r) for r in found if (c := r.get("collection") or e["c"]) in ("k", "l", "m", "u", "f", "t")]


def values(r):
    return [*r["body"].items(), *((f, c["value"]) for f, cs in r["conflicts"].items() for c in cs)]


class Write:
    """It was saved, if at all, between t0 and t1. One that nobody has shown has no tag."""
    tag = clock = None
    tick, past, cond, resolves = NEVER, {}, None, None
    replaces = None  # the only tags whose values it may remove
    is_blind = may_be_blind = may_name_tags = False

    def __init__(self, line, node, disk=None, t0=0, t1=NEVER):
        self.line, self.node, self.disk, self.t0, self.t1, self.n = line, node, disk, t0, t1, number(line)
        self.key, self.body, self.latest = (line["collection"], line["id"]), line.get("body", {}), line["merge"] == "latest"
        self.fields = [f for f, v in self.body.items() if type(v) is int]

    def touches(self, f):
        return self.line["op"] != "patch" or f in self.body

    def __repr__(self):
        return f"<{self.tag} {self.line['op']} {'/'.join(self.key)} {self.body} {self.line['merge']} at {self.t0:.2f}>"


class Model:
    def __init__(self, events, must):
        self.must = must
        self.requests = defaultdict(list)  # by request: the tries that were saved, or may have been
        self.polls = defaultdict(list)  # by disk: the newest maps that it gave
        self.damaged, disks = defaultdict(list), {}  # by disk: the damage that was done to it
        self.rescopes = Rescopes(events)
        self.scopes = defaultdict(list)  # by replica: all that it was started with
        self.clocks_are_right = not any(e["kind"] == "clock" for e in events)
        for e in events:
            if e["kind"] == "start":
                disks[e["node"]] = disk_of(e)
                self.scopes[e["node"]] += [e["scope"]] * (e["scope"] not in self.scopes[e["node"]])
            if e["kind"] == "damaged":
                self.damaged[disks[e["node"]]].append(e)
            if e["kind"] == "write" and e["status"] in (0, 200, 202, 500):
                self.requests[e["request"]].append(e)
            if e["kind"] == "clocks" and e["status"] == 200 and not self.is_refilling(e):
                self.polls[disk_of(e)].append((e["t0"], e["t1"], dict(map(split, e["got"]["newest"]))))
        for polls in self.polls.values():
            polls.sort(key=lambda p: p[0])
        self.asked = {number(line): (line, tries) for tries in self.requests.values() for line in tries[0]["lines"] if number(line)}

        self.unanswered_replacers = {(e["node"], key_of(e["lines"][0])) for tries in self.requests.values() for e in tries
                                     if "replaces" in e and not any(map(is_saved, tries))}
        self.tagged, self.numbered = {}, defaultdict(list)
        self.born = {}  # by clock: when it was first seen
        self.place = defaultdict(lambda: [{}])  # by disk: each write's position in the feed, for each store that it has filled
        self.hiders = defaultdict(set)  # by tag: the tags of values that were shown in the body while its value was a conflict
        self.acks = [(self.name(tag, line, e["t1"], tries), e) for tries in self.requests.values()
                     for e in tries if is_saved(e) for line, tag in zip(e["lines"], tags_of(e))]
        for e in events:
            if e["kind"] == "feed":
                self.name_changes(e)
            elif e["kind"] in READS and e["status"] == 200:
                self.name_conflicts(e)

        untagged = list(self.untagged())
        self.doubtful = {w.n for w in untagged} | {n for n, ws in self.numbered.items() if len(ws) > 1}  # may have several tags
        self.on, self.by_clock, self.ticks, self.hit = defaultdict(list), defaultdict(lambda: defaultdict(list)), defaultdict(dict), {}
        for w in sorted(self.tagged.values(), key=lambda w: w.tick):
            self.by_clock[w.key][w.clock].append(w)
            self.ticks[w.clock][w.tick] = w
        for w in sorted([*self.tagged.values(), *untagged], key=lambda w: w.t0):
            self.on[w.key].append(w)

    def was_damaged(self, e, *folders):
        """Whether this disk had been damaged, in one of these folders if any are named. Damage may lie unseen for any time."""
        return any(d["t1"] < e["t1"] and d["file"].startswith(folders or "") for d in self.damaged[disk_of(e)])

    def is_refilling(self, e):
        """Whether its replica said `restoring` after damage to its log or store, or while it fetched new ranges. Its map may then lack writes that it held."""
        return e["state"] == "restoring" and (self.was_damaged(e, "log", "store") or self.rescopes.may_await_any(e))

    def name(self, tag, line, t, tries=None):
        """Takes note that this write had this tag by time t."""
        if w := self.tagged.get(tag):
            self.must("B3 one write per tag", (w.key, w.n) == ((line["collection"], line["id"]), number(line)), w, line)
        else:
            w = self.tagged[tag] = Write(line, writer(tag))
            w.tag, (w.clock, w.tick) = tag, split(tag)
            if tries := [e for e in tries or self.asked.get(w.n, (None, ()))[1] if e["t0"] < t]:
                w.t0, w.cond, w.resolves = min(e["t0"] for e in tries), tries[0].get("cond"), tries[0].get("resolves")
                w.disk = disk_of(tries[0]) if tries[0]["disk"] == tries[-1]["disk"] else None
            self.note_reach(w, tries)
            if w.n:
                self.numbered[w.n].append(w)
        w.t1, self.born[w.clock] = min(w.t1, t), min(self.born.get(w.clock, t), t)
        return w

    def note_reach(self, w, tries):
        """A delete that only a feed has shown has no tries."""
        if not tries:
            w.may_name_tags = (w.node, w.key) in self.unanswered_replacers
            inside = [includes(scope, w.key) for scope in self.scopes[w.node]]
            w.is_blind, w.may_be_blind = not any(inside), not all(inside)
            return w
        w.replaces = tries[0].get("replaces")
        said_inside = len(tries) == 1 and is_saved(tries[0]) and not tries[0]["outside"]
        w.is_blind = all(not includes(e["scope"], w.key) or self.rescopes.surely_awaits(e, w.key) for e in tries)
        w.may_be_blind = w.is_blind or not said_inside and any(not includes(e["scope"], w.key) or self.rescopes.may_await(e, w.key) for e in tries)
        return w

    def name_changes(self, e):
        """After a change of scope, a feed begins again. It then gives writes that the train had held, and that the earlier feed had left out."""
        orders = self.place[disk_of(e)]
        for t, _, kind, change in e["items"]:
            if kind == "reset" and e["main"] and len(self.scopes[e["node"]]) > 1:
                orders.append({})
            elif kind == "change":
                self.name(change["tag"], change, t)
                if e["main"]:
                    orders[-1].setdefault(change["tag"], len(orders[-1]))

    def name_conflicts(self, e):
        for _, r in records(e):
            named = [(c["value"], c["tag"]) for cs in r["conflicts"].values() for c in cs]
            for f, winner in r.get("winners", {}).items():
                named.append((r["body"].get(f), winner["tag"]))
                for c in r["conflicts"].get(f, ()):
                    self.hiders[c["tag"]].add(winner["tag"])
            for n, tag in named:
                if n in self.asked:
                    self.name(tag, self.asked[n][0], e["t1"])

    def untagged(self):
        """An unanswered write may have been saved under a tag that nobody showed."""
        for tries in self.requests.values():
            disks = {e["disk"] for e in tries}
            if disks != {e["disk"] for e in tries if is_saved(e)}:
                yield from (self.note_reach(Write(line, tries[0]["node"], None, tries[0]["t0"]), tries) for line in tries[0]["lines"]
                            if len(self.numbered.get(number(line), ())) < len(disks))

    def may_cover(self, heads, clock, tick):
        """A newest map names only each writer's last clocks, which stand for its earlier ones."""
        if clock in heads and heads[clock] >= tick:
            return True
        return any(c != clock and writer(c) == writer(clock) and self.may_be_later(c, clock) for c in heads)

    def may_be_later(self, clock, other):
        """Only feeds show a clock of removals, so it may be first seen after a later clock has answered a write."""
        if self.born.get(clock, NEVER) > self.born.get(other, 0):
            return True
        first = self.ticks[other].get(1)
        is_removals = first and not first.t0
        return is_removals and any(order.get(first.tag, NEVER) < order.get(f"{clock}:1", -1) for orders in self.place.values() for order in orders)

    def may_hold(self, disk, w, t):
        if w.t0 > t:
            return False
        polls = self.polls.get(disk, ())
        i = bisect.bisect(polls, (t, NEVER))
        return not w.tag or i == len(polls) or self.may_cover(polls[i][2], w.clock, w.tick)

    def may_follow(self, x, v):
        """False only if x's replica surely lacked v when it saved x."""
        if x.node == v.node:  # a restoring replica may park its own writes, and its map then leaves them out
            return not has(v.past, x) and v.t0 < x.t1
        orders = self.place.get(x.disk, ())
        return not has(v.past, x) and self.may_hold(x.disk, v, x.t1) and all(order.get(v.tag, -1) < order.get(x.tag, NEVER) for order in orders)

    def before(self, x):
        """The writes to its record that began before it was saved, latest first."""
        writes = self.on[x.key]
        return (w for w in reversed(writes[:bisect.bisect(writes, x.t1, key=lambda w: w.t0)]) if w is not x)

    def may_reach(self, x, v, f):
        may_see = not x.is_blind or x.node == v.node and x.clock in (None, v.clock)
        return x is not v and x.touches(f) and (may_see and self.may_follow(x, v) or x.latest and not self.outranks(v, x))

    def outranks(self, w, other):
        """True only if it surely does. A blind write ranks by its time."""
        if w.may_be_blind and w.clock != other.clock:
            return self.clocks_are_right and w.t0 > other.t1 + STAMP_SLACK
        return has(w.past, other)

    def was_hidden(self, x, v, f):
        """True only if a value that outranks v surely stood at x's replica when it saved x."""
        hiders = (u for tag in self.hiders.get(v.tag, ()) if (u := self.tagged.get(tag)) and f in u.fields and has(x.past, u))
        return any(not any(self.may_follow(x, y) and self.may_reach(y, u, f) for y in self.before(x)) for u in hiders)

    def may_remove(self, x, v, f):
        """A `keep` value replaces only the value in the body, and those that it resolves. A condition says which values were there."""
        if not self.may_reach(x, v, f):
            return False
        if x.replaces is not None:
            return v.tag in x.replaces
        if x.latest or x.may_be_blind or x.resolves == v.tag:
            return True
        if x.cond is not None:
            return bool(x.cond) and (f, v.n) in (x.cond["body"].items() if f in x.fields else values(x.cond))
        return f not in x.fields or not self.was_hidden(x, v, f)

    def excuse(self, v, f, disk, t, outlived):
        """A write that the disk may hold, and that may have removed this value. The writes of the map `outlived` did not."""
        writes = self.on[v.key]
        i = bisect.bisect(writes, v.t0, key=lambda w: w.t0)
        suspects = (x for x in writes[i:] + writes[:i][::-1] if not has(outlived, x))
        return next((x for x in suspects if self.may_hold(disk, x, t) and self.may_remove(x, v, f)), None)

    def removes(self, x, v, f):
        """For an x that follows v: true only if it surely removed the value. A conflict stays, even if x's own replica wrote it."""
        if not x.touches(f) or x.may_name_tags:
            return False
        if x.replaces is not None:
            return v.tag in x.replaces
        if x.may_be_blind:
            return self.outranks(x, v) if x.latest else x.is_blind and x.clock == v.clock and f in x.fields
        if x.latest or f not in x.fields or x.resolves == v.tag or x.cond and x.cond["body"].get(f) == v.n:
            return True
        return not any(f in u.fields and u is not v and not self.outranks(v, u) and v.tag not in self.hiders.get(u.tag, ())
                       and self.may_follow(x, u) for u in self.before(x))

    def removers(self, v, f):
        """Each clock's first write that surely removed this value."""
        if (v, f) not in self.hit:
            followers = (xs[bisect.bisect(xs, False, key=lambda x: has(x.past, v)):] for xs in self.by_clock[v.key].values())
            firsts = (next((x for x in xs if has(x.past, v) and self.removes(x, v, f)), None) for xs in followers)
            self.hit[v, f] = [x for x in firsts if x]
        return self.hit[v, f]
