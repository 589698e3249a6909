"""Replays a record in order of time, keeps the map that each disk has surely shown, and judges every read by it."""
from strict_model import *

STALE = 17  # seconds by which `current` may lag: 10 for a silent link, 5 for late writes and 2 for heartbeats


def join(map, other):
    for clock, tick in other.items():
        if tick > map.get(clock, 0):
            map[clock] = tick
    return map


def meet(maps):
    return {clock: min(m.get(clock, 0) for m in maps) for clock in maps[0]} if maps else {}


def where(e):
    return e["node"], e["kind"], e["t0"], e["state"]


class Replay:
    def __init__(self, events, model, counters, must):
        self.m, self.counters, self.must = model, counters, must
        self.shown, self.earlier = defaultdict(dict), defaultdict(list)  # by disk: a map, and its copies with their times
        self.standing = defaultdict(lambda: defaultdict(set))  # by disk and record: values that were not yet seen to be absent
        self.outlived = {}  # by value: the map that was held by the last read that showed it
        self.gone = defaultdict(dict)  # by disk: when the other values were
        self.started, self.peers, self.tunnels, self.modes = defaultdict(list), defaultdict(set), defaultdict(list), {}
        self.closed = set()  # writes whose past includes that of their clock's earlier writes
        self.safe = {}  # a map of the writes that were said to be on a second disk
        self.survived = defaultdict(dict)  # by new disk: a map of what the disks that last to the end gave in their feeds
        steps = [(w.t0, self.begin_write, w) for w in model.tagged.values() if w.disk]
        steps += [(e["t1"], self.ack, w, e) for w, e in model.acks]
        for e in events:
            if e["kind"] == "feed":
                steps += [(t, self.learn, disk_of(e), model.tagged[w["tag"]], t) for t, _, kind, w in e["items"] if kind == "change"]
            elif e["kind"] in READS + ("clocks", "status", "file") and e["status"] in (200, 206, 404):
                steps += [(e["t0"], self.begin_read, e), (e["t1"] + 1e-9, self.end_read, e)]
            elif e["kind"] == "start":
                self.started[e["node"]].append((e["t1"], e["disk"]))
            elif e["kind"] == "link":
                self.change_link(e)
        for _, step, *args in steps:
            if step == self.learn and args[0] == self.disk_at(args[0][0], NEVER):
                self.note_survivor(args[1], args[2])
        for _, step, *args in sorted(steps, key=lambda s: s[0]):
            step(*args)

    def note_survivor(self, w, t):
        """A write that had not left its disk is lost with it. A copy that replaces the next disk in turn may bring it back, too late for that one."""
        for node, starts in self.started.items():
            for disk in range(1, starts[-1][1] + 1):
                if node != w.node or disk >= self.disk_at(node, t)[1]:
                    join(self.survived[node, disk], {w.clock: w.tick})

    def change_link(self, e):
        self.modes[tuple(e["ends"])] = e["mode"]
        for node, peer in (e["ends"], e["ends"][::-1]):
            self.peers[node].add(peer)
            cut, spans = all(mode != "up" for ends, mode in self.modes.items() if node in ends), self.tunnels[node]
            if cut != bool(spans and spans[-1][1] == NEVER):
                spans.append((e["t1"], NEVER) if cut else (spans.pop()[0], e["t0"]))

    def lasted(self, w):
        """Whether a disk that was never replaced has shown it."""
        return any(has(self.shown[self.disk_at(node, NEVER)], w) for node in self.started)

    def disk_at(self, node, t):
        return node, max((disk for at, disk in self.started[node] if at <= t), default=0)

    def shown_at(self, disk, t):
        i = bisect.bisect(self.earlier[disk], t, key=lambda p: p[0])
        return self.earlier[disk][i - 1][1] if i else {}

    def cut_off(self, node, t0, t1):
        return any(a < t0 and t1 < b for a, b in self.tunnels[node])

    def begin_write(self, w):
        w.past = dict(self.shown[w.disk])

    def closure(self, w):
        """The write, and all that it surely follows."""
        ticks, tick = self.m.ticks[w.clock], w.tick
        while tick and ticks.get(tick) not in self.closed:
            tick -= 1
        past = ticks[tick].past if tick else {}
        for x in filter(None, map(ticks.get, range(tick + 1, w.tick + 1))):
            past = x.past = join(join(dict(x.past), past), {x.clock: x.tick - 1})
            self.closed.add(x)
        return w.past | {w.clock: w.tick}

    def learn(self, disk, w, t):
        if not has(self.shown[disk], w):
            self.advance(disk, self.closure(w), t)

    def advance(self, disk, map, t):
        shown, earlier = self.shown[disk], self.earlier[disk]
        for clock, last in map.items():
            for tick in range(shown.get(clock, 0) + 1, last + 1):
                shown[clock] = tick
                if w := self.m.ticks[clock].get(tick):
                    self.standing[disk][w.key].update((w, f) for f in w.fields)
        if not earlier or t > earlier[-1][0] + 0.05:
            earlier.append((t, dict(shown)))

    def ack(self, w, e):
        if w.disk in (None, disk_of(e)):  # a new disk may give a retry its first tags before it holds those writes
            self.learn(disk_of(e), w, e["t1"])
        if "wait_for=peer" in e["url"] and e["status"] == 200:
            self.must("D2 no peer confirms in a tunnel", not self.cut_off(e["node"], w.t0, e["t1"]), w)
            join(self.safe, {w.clock: w.tick})

    def begin_read(self, e):
        e["floor"] = dict(self.shown[disk_of(e)])

    def dues(self, e):
        """What else the answer must show, by rule."""
        node, t = e["node"], e["t0"]
        if e.get("wait") in self.m.tagged:
            yield "D10 a wait shows its tag", self.closure(self.m.tagged[e["wait"]])
        if e["disk"] and e["state"] not in ("restoring", None):
            yield "B19 B20 D60 a new disk has caught up", meet([self.shown[node, e["disk"] - 1], self.survived[disk_of(e)]])
        if e["state"] == "current":
            since = max([t - STALE] + [at for at, _ in self.started[node] if at < t])
            follows = "train" in node and any("train" in peer for peer in self.peers[node])
            depots = [peer for peer in (self.started if follows else self.peers[node]) if "depot" in peer]
            since = t - STALE - 10 if follows else since
            yield "B11 D22 D49 current has caught up", meet([self.shown_at(self.disk_at(d, e["t1"]), since) for d in depots])
        if e.get("final"):
            kept = dict(self.safe)
            for disk, shown in list(self.shown.items()):
                join(kept, {c: tick for c, tick in shown.items() if writer(c) != disk[0] or disk == self.disk_at(disk[0], t)})
            yield "B1 B2 B21 D2 D3 saved writes are kept", kept

    def end_read(self, e):
        floor = e.pop("floor")
        e["dues"] = [("B16 B18 D1 D12 what was shown stays", floor), *self.dues(e)]
        own = {clock: tick for clock, tick in floor.items() if writer(clock) == e["node"]}
        if e["state"] == "current" and any("depot" in peer for peer in self.peers[e["node"]]):
            self.must("D21 D48 not current in a tunnel", not self.cut_off(e["node"], e["t0"] - 12, e["t1"]), *where(e))
        if e["kind"] == "status":
            self.check_status(e, own)
        elif e["kind"] == "file":
            e["held"] = floor
        elif e["kind"] != "clocks":
            self.check_records(e)
        elif not self.m.is_refilling(e):
            self.check_map(e, own)

    def check_status(self, e, own):
        if e["got"]["unsent_writes"] == 0:
            join(self.safe, own)
            unsent = [w for c, tick in own.items() if (w := self.m.ticks[c].get(tick)) and self.cut_off(e["node"], w.t0, e["t1"])]
            self.must("D3 unsent_writes is true", not unsent, *where(e), unsent)

    def check_map(self, e, own):
        heads = dict(map(split, e["got"]["newest"]))
        if e["state"] == "restoring":  # its own writes may be parked
            join(heads, own)
        for rule, due in e["dues"]:
            lacks = [(c, tick, heads.get(c)) for c, tick in due.items() if tick and not self.m.may_cover(heads, c, tick)]
            self.must(rule, not lacks, *where(e), "map lacks", lacks)

    def check_records(self, e):
        """Leaves in the event the values that it showed, and the map that its replica surely held."""
        m, causes = self.m, {}
        e["seen"], e["held"] = {key: set(values(r)) for key, r in records(e)}, {}
        for key, pairs in e["seen"].items():
            for f, n in pairs:
                line = m.asked.get(n, [{}])[0]
                written = line.get("collection"), line.get("id"), line.get("body", {}).get(f)
                self.must("D4 D11 a value was written there", written == (*key, n), *where(e), key, f, n)
                if n not in m.doubtful and m.numbered.get(n) and not has(causes, v := m.numbered[n][0]):
                    join(causes, self.closure(v))
        for w in self.counters.shown_by(e):
            if not has(causes, w):
                join(causes, self.closure(w))
        e["dues"].append(("B5 D9 causes are shown with a write", causes))
        for _, due in e["dues"]:
            join(e["held"], due)
        self.advance(disk_of(e), e["held"], e["t1"])
        self.check_absences(e)

    def check_absences(self, e):
        """Each value that the answer lacks needs a write that may have removed it."""
        disk, seen = disk_of(e), e["seen"]
        standing = self.standing[disk]
        if e["kind"] == "get":
            keys = [(e["c"], e["id"])]
        else:
            keys = list(seen) if e["kind"] == "conflicts" else [key for key in standing if key[0] == e.get("c", key[0])]
        for key in (key for key in keys if includes(e["covers"], key)):
            for v, f in list(standing[key]):
                if has(e["held"], v) and (e["kind"] != "query" or key in seen or f == "a"):
                    if (f, v.n) in seen.get(key, ()):
                        self.outlived[v, f] = e["held"]
                    else:
                        rule = next(rule for rule, due in e["dues"] if has(due, v))
                        excuse = self.m.excuse(v, f, disk, e["t1"], {} if v.n in self.m.doubtful else self.outlived.get((v, f), {}))
                        self.must(rule, excuse, *where(e), "lacks field", f, "of", v)
                        standing[key].remove((v, f))
                        self.gone[disk][v, f] = e["t1"]
