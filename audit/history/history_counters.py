"""Counters and sets in check-history: the clients that change them, and the check of every answer that shows them.

Each increment of a counter is another power of four, so the digits of a sum say how often each increment has counted.
An *item* is such a digit, or an element of a set. A change is recorded as an ordinary write that `adds` or `removes` items,
so the oracle gives it the usual bounds: what its writer had seen, whether a reader must have it, and whether it must survive.
"""
import bisect
import collections
import functools
import itertools
import math
import time
from collections.abc import Iterator

from fleet import path
from history_clients import COUNTED, Client
from history_oracle import ALLOWED, Oracle, Write, join, overlaps, split, where
from history_scopes import includes

RECORDS, DIGITS, ELEMENTS = 20, 31, 6  # an increment must fit 64 bits
SET, EVERY = "tags", "*"
RETRY_PATIENCE = 15
Item = tuple[str, int]  # a field, and a digit or an element


def sign_of(field: str) -> int:
    return -1 if int(field[1:]) % 2 else 1


def items_in(record: dict | None) -> dict[Item, int]:
    """How often the record has each item."""
    found: dict[Item, int] = collections.Counter()
    for field, value in record["counts"].items() if record else ():
        if field == SET:
            found.update((field, element) for element in value)
        else:
            total = value * sign_of(field)  # of the wrong sign, it has digits that nobody added
            found.update({(field, digit): times for digit in range(DIGITS + 2) if (times := total >> 2 * digit & 3)})
    return found


class CounterClient(Client):
    increments = {f"{COUNTED}/{i:02}": itertools.count() for i in range(RECORDS)}
    tablets = itertools.count()

    def __init__(self, history, node, random):
        super().__init__(history, node, random)
        self.home, self.tablet, self.tablet_increments = node, next(self.tablets), 0

    def change_counter(self) -> None:
        """Half of the records are only ever added to."""
        r, choice = self.random, self.random.random()
        key = r.choice(list(self.increments))
        if choice < 0.15:
            self.send_total()
        elif choice < 0.3:
            element, is_added = r.randrange(ELEMENTS), r.random() < 0.5
            self.change(key, {"$addToSet" if is_added else "$pull": {SET: element}}, **{"adds" if is_added else "removes": [[SET, element]]})
        else:
            number, digit = divmod(next(self.increments[key]), DIGITS)
            field = f"c{number}"
            if choice < 0.92 or int(key[-1]) % 2:
                self.change(key, {"$inc": {field: sign_of(field) * 4 ** digit}}, adds=[[field, digit]])
            elif choice < 0.98:
                self.change(key, r.choice([{"$set": {field: 0}}, {"$unset": {field: ""}}]), removes=[[field, EVERY]])
            else:
                self.change(key, None, removes=[[EVERY, EVERY]])

    def send_total(self) -> None:
        """As a tablet does that has lost an answer: it sends its running total to its own replica, and the same again to another."""
        number, digit = divmod(self.tablet_increments, DIGITS)
        self.tablet_increments += 1
        field = f"t{self.tablet * 1000 + number}"
        total = {"$by": f"tablet-{self.tablet}", "$seq": self.tablet_increments, "$total": sign_of(field) * (4 ** (digit + 1) // 3)}
        others = [node for node in self.fleet if node.running and not node.attended]
        for self.node in [self.home, *self.random.sample(others, min(len(others), self.random.randrange(2)))]:
            if self.node is self.home or self.node.writers[0].acquire(blocking=False):  # which whoever stops its applications takes
                self.change(f"{COUNTED}/{self.tablet % 2}t", {"$inc": {field: total}}, adds=[[field, earlier] for earlier in range(digit + 1)])
                if self.node is not self.home:
                    self.node.writers[0].release()
        self.node = self.home

    def change(self, key: str, operators: dict | None, **effect: list) -> None:
        line, wait = self.line(key, "update" if operators else "delete") | effect, self.random.random() < 0.1
        url = path(*key.split("/"), **({"wait_for": "peer", "timeout": "1s"} if wait else {}))
        headers = {"Idempotency-Key": f"write-{line['n']}"} if self.random.random() < 0.5 else {}

        def attempt() -> dict:
            event = {"kind": "write", "what": "counter", "lines": [line], "wait": wait}
            answer = self.ask(event, "POST" if operators else "DELETE", url, operators, headers)
            if event["status"] in (200, 202):
                line["tag"] = answer.json()["tag"]
                self.recent_tags.append((key, line["tag"]))
            return event
        self.impatient = bool(headers) and self.random.random() < 0.1
        event, self.impatient = attempt(), False
        while headers and event["status"] is None and self.history.now() < event["start"] + RETRY_PATIENCE:
            time.sleep(0.2)
            if self.node.running and (again := attempt())["status"] in (200, 202):
                event = again | {"start": event["start"], "retried": True}
            event["last_sent"] = self.history.now()
        self.history.add(event)

    def read_counter(self) -> None:
        if self.random.random() < 0.1:
            self.scan(COUNTED, "0", RECORDS * 2)
        else:
            self.get(self.random.choice([*self.increments, f"{COUNTED}/0t", f"{COUNTED}/1t"]))


class CounterCheck:
    def __init__(self, oracle: Oracle):
        self.oracle, self.check, self.notes = oracle, oracle.check, oracle.notes
        self.adders: dict[str, dict[Item, list[Write]]] = collections.defaultdict(lambda: collections.defaultdict(list))
        self.counted: dict[str, list[tuple]] = {name: [(0, -math.inf, {})] for name in oracle.nodes}  # (a read's start, its end, all counted by then)
        self.removers: dict[tuple, list[Write]] = collections.defaultdict(list)
        for write in (write for write in oracle.writes.values() if write.event.get("what") == "counter" and not write.refused):
            line = write.event["lines"][0]
            self.notes["changes to counters and sets"] += 1
            self.notes["retries under a key"] += "retried" in write.event
            for field, part in line.get("adds", []):
                self.adders[write.key][field, part].append(write)
            for field, part in line.get("removes", []):
                self.removers[write.key, field, part].append(write)

    def judge(self) -> None:
        for read, bounds, most in self.oracle.bounds_of_reads:
            if keys := [key for key in self.adders if read["low"] <= key <= read["high"] and includes(read.get("covers"), key)]:
                least, records = {}, {record["key"]: record for record in read["records"]}
                for vector in (vector for ids, vector in bounds if ids not in ALLOWED):
                    least = join(least, vector)
                least = join(least, self.counted_by(read, [records[key] for key in keys if key in records]))
                for key in keys:
                    self.check_record(read, key, records.get(key), least, most)

    def counted_by(self, read: dict, records: list[dict]) -> dict:
        """The increments in this read's sums, and in those that its replica had given before it began, on a disk that has since been sound."""
        node, ticks = self.oracle.nodes[read["node"]], {}
        for record in records:
            for item in items_in(record):
                adders = self.adders[record["key"]].get(item, ())
                if len(adders) == 1 and (write := adders[0]).tag and not self.may_have_lost_its_key(write):
                    ticks[write.clock] = max(ticks.get(write.clock, 0), write.tick)
        earlier = self.counted[node.name]

        def until(time: float) -> dict:
            since, _, vector = earlier[bisect.bisect_left(earlier, time, key=lambda entry: entry[1]) - 1]
            return {} if overlaps(node.unsure, since, read["end"]) else vector
        before = until(read["start"])
        if self.oracle.sure(node, read) and not read.get("final"):
            earlier.append((read["start"], read["end"], join(until(math.inf), ticks)))
        return join(before, ticks)

    def check_record(self, read: dict, key: str, record: dict | None, least: dict, most: dict | None) -> None:
        shown, wrongs = items_in(record), {}
        for item in shown.keys() | self.adders[key].keys():
            if wrong := self.wrong_with(read, key, item, shown.get(item, 0), least, most):
                wrongs.setdefault("K4" if item[0] == SET else wrong[0], f"{where(read)}, in {item} of {key}, {wrong[1]}")
        if record and any(len(self.removers.get((key, field, EVERY), ())) < 2 for field in record["conflicts"]):  # as two values of $set may
            wrongs["K1"] = f"{where(read)} shows conflicts in {record}"
        for id in {"K1", "K2", "K3", "K4", *wrongs}:
            self.check(id, id not in wrongs, lambda: wrongs[id])

    def wrong_with(self, read: dict, key: str, item: Item, times: int, least: dict, most: dict | None) -> tuple[str, str] | None:
        """The promise that is broken by showing the item so many times, and how."""
        def may_be_held(write: Write) -> bool:
            return write.start < read["end"] and self.oracle.may_hold(most, write.clock, write.tick)
        adders = [write for write in self.adders[key].get(item, ()) if write.start < read["end"]]
        removers = [write for part in (item, (item[0], EVERY), (EVERY, EVERY)) for write in self.removers.get((key, *part), ())]
        if not times:
            owed = (write for write in adders if write.within(least) and not any(may_be_held(later) and self.may_have_seen(later, write) for later in removers))
            return next((("K1", f"lacks {write}, which nothing can have cancelled") for write in owed), None)
        if not adders:
            return "K2", "has what nobody added, or a change that was refused"
        if times > 1 and not self.may_have_lost_its_key(adders[0]):
            return "K2", f"counts {adders[0]} {times} times"
        held = [later for later in removers if later.within(least)]
        cancelled = [(write, next((later for later in held if later.follows(write)), None)) for write in adders if may_be_held(write)] if held else []
        if cancelled and all(later for _, later in cancelled):
            write, later = cancelled[-1]
            is_blind = all(self.oracle.is_blind(other) for other in held if other.follows(write)) and self.went_on(write, item[0], later, read)
            return "K3-blind" if is_blind else "K3", f"still has {write}, which {later} had cancelled"
        return None

    def may_have_seen(self, later: Write, write: Write) -> bool:
        return self.oracle.possibly_replaces(later, write, SET)  # an update touches every field

    def may_have_lost_its_key(self, write: Write) -> bool:
        return "last_sent" in write.event and any(write.start < harm["end"] < write.event["last_sent"] for harm in self.oracle.nodes[write.node].harms)

    @functools.cache
    def cutoffs_at_admission(self, write: Write) -> list[dict]:
        """The oldest map of each full replica, at the first poll that had the write."""
        found = {}
        for poll in (event for event in self.oracle.events if event["kind"] == "clocks" and "said" in event and event["end"] > write.start):
            if poll["node"] not in found and self.oracle.may_hold(dict(map(split, poll["said"]["newest"])), write.clock, write.tick):
                is_full = self.oracle.nodes[poll["node"]].may_be_full(write.start, poll["end"])
                found[poll["node"]] = dict(map(split, poll["said"]["oldest"] * is_full))
        return list(found.values())

    def went_on(self, write: Write, field: str, remover: Write, read: dict) -> bool:
        """Whether its replica may have added to that counter again, unseen by the remover, and beyond the reach of a log."""
        return any(other is not write and other.node == write.node and write.start < other.end and other.start < read["end"] and not remover.follows(other)
                   and any(self.oracle.may_hold(oldest, other.clock, other.tick) for oldest in self.cutoffs_at_admission(remover))
                   for digit in range(DIGITS) for other in self.adders[write.key].get((field, digit), ()))
