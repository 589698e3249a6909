"""Counters and sets, in the collection c: their clients, and the rules for every answer that shows them.

Each increment of a counter is another power of four, so the digits of a sum say how often each increment has counted.
An *item* is such a digit, or an element of the set. A change is recorded as a write that `adds` or `removes` items.
"""
import itertools
from collections import Counter, defaultdict

from fleet import ndjson, path
from strict_model import Write, disk_of, has, is_saved, tags_of
from strict_scopes import includes

RECORDS, DIGITS, ELEMENTS = 16, 31, 6  # a sum must fit 64 bits
SET, EVERY = "tags", "*"


def sign_of(field):
    return -1 if int(field[1:]) % 2 else 1


def items_in(body):
    """How often the record has each item. A sum of the wrong sign has digits that nobody added."""
    found = Counter((SET, element) for element in body.get(SET, ()))
    for field in body.keys() - {SET}:
        total = body[field] * sign_of(field)
        found.update({(field, digit): times for digit in range(DIGITS + 2) if (times := total >> 2 * digit & 3)})
    return found


def counters_in(e):
    """{id: record} of a read that was answered, or None if it does not cover the collection."""
    if e["kind"] == "export":
        return {r["id"]: r for r in e["got"] if r["collection"] == "c"}
    if e.get("c") == "c":
        return {r["id"]: r for r in ([e["got"]] * (e["status"] == 200) if e["kind"] == "get" else e["got"]["records"])}
    return None


class CounterClients:
    def __init__(self, clients):
        self.clients, self.increments = clients, {f"{i:02}": itertools.count() for i in range(RECORDS)}
        self.steps = [lambda node, r: clients.write(node, r, self.draw_request) + 0.05, self.read]

    def draw_change(self, r):
        """Half of the records are never set or deleted."""
        id, x = r.choice(list(self.increments)), r.random()
        line = dict(op="update", collection="c", id=id, merge="keep")
        if x < 0.25:
            element, is_added = r.randrange(ELEMENTS), r.random() < 0.5
            return line | {"adds" if is_added else "removes": [SET, element]}, {"$addToSet" if is_added else "$pull": {SET: element}}
        number, digit = divmod(next(self.increments[id]), DIGITS)
        field = f"c{number}"
        if x < 0.92 or int(id) % 2:
            return line | dict(adds=[field, digit]), {"$inc": {field: sign_of(field) * 4 ** digit}}
        if x < 0.98:
            op, body = r.choice([("patch", {field: 0}), ("update", {"$set": {field: 0}}), ("update", {"$unset": {field: ""}})])
            return line | dict(op=op, removes=[field, EVERY]), body
        return line | dict(op="delete", removes=[EVERY, EVERY]), None

    def draw_request(self, node, r):
        changes, query = [self.draw_change(r) for _ in range(r.choice([1, 1, 1, 3]))], "?wait_for=peer&timeout=1s" * (r.random() < 0.1)
        (line, operators), lines = changes[0], [line for line, _ in changes]
        request = "POST" if line["op"] == "update" else line["op"].upper(), path("c", line["id"]) + query, operators
        if len(lines) > 1:
            request = "POST", "/v1/batch" + query, ndjson({k: line[k] for k in ("op", "collection", "id")} | ({"body": body} if body else {})
                                                          for line, body in changes)
        return self.clients.request(node, r, request, {}, dict(lines=lines))

    def read(self, node, r):
        if r.random() < 0.05:
            self.clients.scan(node, "c")
        else:
            self.clients.get(node, "c", r.choice(list(self.increments)))
        return 0.08

    def read_everything(self, node):
        """The export has them."""


class CounterRules:
    def __init__(self, model, must):
        self.m, self.must = model, must
        self.adders, self.removers = defaultdict(lambda: defaultdict(list)), defaultdict(list)  # by record and item: the writes that may exist
        self.only_write = {}  # by record and digit: the increment, if it can have only one tag
        for tries in model.requests.values():
            for i, line in enumerate(tries[0]["lines"]):
                if line["collection"] == "c":
                    self.add(line, {model.tagged[tags_of(e)[i]] for e in tries if is_saved(e)}, tries)

    def add(self, line, saves, tries):
        writes = list(saves)
        if {e["disk"] for e in tries} != {e["disk"] for e in tries if is_saved(e)}:
            writes.append(self.m.note_reach(Write(line, tries[0]["node"], None, tries[0]["t0"]), tries))
        if "removes" in line:
            self.removers[line["id"], *line["removes"]] += writes
        else:
            self.adders[line["id"]][*line["adds"]] += writes
            if len(writes) == 1 and saves and line["adds"][0] != SET:
                self.only_write[line["id"], *line["adds"]] = writes[0]

    def shown_by(self, e):
        """The increments that this answer proves its replica to hold."""
        return [w for id, r in (counters_in(e) or {}).items() for item in items_in(r["body"]) if (w := self.only_write.get((id, *item)))]

    def check(self, e):
        if (found := counters_in(e)) is None:
            return
        for id in [e["id"]] if e["kind"] == "get" else self.adders.keys() | found.keys():
            if includes(e["covers"], ("c", id)):
                record = found.get(id, dict(body={}, conflicts={}))
                where, shown = (e["node"], e["kind"], e["t0"], e["state"], id), items_in(record["body"])
                self.must("D99 a set is a sorted array", (tags := record["body"].get(SET, [])) == sorted(tags), *where, tags)
                self.must("D96 increments do not conflict", all(self.were_set(e, id, *item) for item in record["conflicts"].items()), *where, record)
                for item in shown.keys() | self.adders[id].keys():
                    self.check_item(e, id, item, shown[item], where)

    def were_set(self, e, id, field, conflicts):
        """Only the plain 0 of a write that set the counter can be a conflict, and only beside another."""
        resets = [x for x in self.removers[id, field, EVERY] if x.t0 < e["t1"]]
        return len(resets) > len(conflicts) and all(c["value"] == 0 and any(x.tag in (None, c["tag"]) for x in resets) for c in conflicts)

    def check_item(self, e, id, item, times, where):
        m, disk, held = self.m, disk_of(e), e["held"]
        adders = [w for w in self.adders[id].get(item, ()) if w.t0 < e["t1"]]
        removers = [x for part in (item, (item[0], EVERY), (EVERY, EVERY)) for x in self.removers.get((id, *part), ()) if not x.is_blind]
        if not times:
            owed = (w for w in adders if has(held, w) and not any(m.may_hold(disk, x, e["t1"]) and m.may_follow(x, w) for x in removers[::-1]))
            lost = next(owed, None)
            self.must("D96 D99 a change counts until it is cancelled", not lost, *where, "lacks", item, "of", lost)
            return
        self.must("D97 a change counts once, and a refused one never", adders and times == 1, *where, "has", item, times, "times", adders[:1])
        if surely := [x for x in removers if has(held, x) and not x.may_be_blind]:
            stands = any(m.may_hold(disk, w, e["t1"]) and not any(has(x.past, w) for x in surely[::-1]) for w in adders[::-1])
            self.must("D98 D99 a cancelled change is gone", stands or not adders, *where, "still has", item, "of", adders[-1:], "after", surely[-1])
