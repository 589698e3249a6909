"""Collections' rules and history, for `applications`: their clients, and the rules for what those get back.

The schema of `graded` demands a level, which an admin raises at one depot after another. `signed` is append-only, and `traced` keeps its history.
Each write to those two has a number of its own.
"""
from collections import defaultdict

from common import *
from strict_faults import FAULT_SETS

TRACED, PAGE = 120, 7
COLLECTIONS = ["graded", "signed", "traced/0..4"]  # a scoped train's part


def schema(level):
    return {"schema": {"type": "object", "required": ["level"], "properties": {"level": {"type": "integer", "minimum": level}}}}


def is_outside(node, id):
    return bool(node.scope) and id[0] > "4"


def history_path(id, **query):
    return f"{path('traced', id)}/history?{urllib.parse.urlencode(query)}"


class RuleClients:
    def __init__(self, run):
        self.run, self.levels, self.highest = run, [], 0

    def start(self):
        run, depot = self.run, self.run.depots[0]
        for name, rules in dict(signed={"append_only": True}, traced={"history": True}, graded=schema(0)).items():
            answer = until(lambda: (a := depot.call("PUT", f"/v1/collections/{name}", rules)).status == 200 and a, 60, "no rules could be set", 1)
        self.levels.append((0, answer.json()["tag"]))
        need(all(holds(node, self.levels[0][1], 30) for node in run.nodes), "the rules did not reach every replica")
        run.loop(self.raise_level)
        for node in run.nodes:
            for work in self.grade, self.sign, self.sign, self.trace, self.inquire:
                run.loop(work, node)

    def write(self, kind, r, node, *request, **more):
        user = r.choice(list(self.run.crew))
        return self.run.call(kind, node, *request, self.run.crew[user], user=user, **more)

    @staticmethod
    def replacing(r, node, collection, id):
        """A query that names all of the record's values, or none."""
        shown = attempt(node.get, collection, id, False, tags="true")
        return dict(replaces=",".join(shown["tags"] if isinstance(shown, dict) and r.random() < 0.7 else []))

    def raise_level(self, r):
        node = r.choice(self.run.nodes)
        if self.run.writing and attempt(holds, node, self.levels[-1][1], 1) is True:
            self.highest += node.role == "depot"
            e = self.run.call("rules", node, "PUT", "/v1/collections/graded", schema(self.highest) if node.role == "depot" else {})
            if e["status"] == 200:
                self.levels.append((self.highest, e["got"]["tag"]))
        return 2

    def grade(self, r, node):
        """A batch of a valid line, and one that may be too low. With a patch, the rule is for the record that it would leave."""
        (known, tag), disk, id = r.choice(self.levels[-2:]), node.disk, str(next(self.run.ids))
        if self.run.writing and attempt(holds, node, tag, 0) is True:
            level = r.choice([known - 1, known, self.highest, 10 ** 6, None])
            last = r.choice([put("graded", id, {"level": level}), dict(op="patch", collection="graded", id=id, body={"level": level})])
            lines = [put("graded", id, {"level": 10 ** 6}), dict(op="patch", collection="graded", id=id, body={"note": 1}), last]
            e = self.write("grade", r, node, "POST", "/v1/batch", ndjson(lines), id=id, level=level)
            e |= dict(known=known if disk == node.disk else None, highest=self.highest)
        return 0.3

    def sign(self, r, node):
        """All the clients of the fleet race for each record."""
        if self.run.writing:
            id, n, method = str(int(now() * 2) - r.choice([0, 0, 0, 1, 20])), next(self.run.ids), r.choice(["PUT"] * 4 + ["PATCH", "DELETE", "POST"])
            body = dict(DELETE=None, POST={"$set": {"n": n}}).get(method, {"n": n})
            query = dict(merge="keep") if method == "POST" else r.choice([dict(merge="keep"), dict(merge="latest"), self.replacing(r, node, "signed", id)])
            self.write("sign", r, node, method, path("signed", id, **query), body, id=id, n=n, verb=method)
        return r.random() * 0.4

    def trace(self, r, node):
        if self.run.writing:
            id, n, op = str(int(TRACED * r.random() ** 2)), next(self.run.ids), r.choice(["put", "patch", "patch", "update", "delete"])
            body = dict(delete=None, update={"$inc": {"sum": n}}).get(op, {"n": n})
            query = dict(merge="keep") if op == "update" else r.choice([dict(merge="keep"), dict(merge="latest"), self.replacing(r, node, "traced", id)])
            url = path("traced", id, **query)
            self.write("trace", r, node, "POST" if op == "update" else op.upper(), url, body, id=id, op=op, sent=body, is_outside=is_outside(node, id))
        return r.random() * 0.2

    def inquire(self, r, node):
        self.read_history(node, str(int(TRACED * r.random() ** 2)), r.choice([PAGE, 1000]))
        return 0.2

    def read_history(self, node, id, limit, **more):
        """Reads the record, and then its history page by page."""
        t0, disk, writes, query, shown = now(), node.disk, [], dict(limit=limit), attempt(node.get, "traced", id, False)
        while isinstance(answer := attempt(node.call, "GET", history_path(id, **query), timeout=5), Answer) and answer.status == 200:
            writes += answer.json()["writes"]
            if not (after := answer.json().get("next")):
                break
            query["after"] = after
        if isinstance(answer, Answer) and disk == node.disk:
            tags = [shown["tag"], *(c["tag"] for cs in shown["conflicts"].values() for c in cs)] if isinstance(shown, dict) else []
            self.run.note("history", node, t0=t0, disk=disk, id=id, status=answer.status, state=answer.headers["Tideline-State"], writes=writes, shown=tags,
                          is_paged="after" in query, is_outside=is_outside(node, id), **more)

    def rest(self, export):
        run = self.run
        for node in run.nodes:
            for id in range(TRACED):
                self.read_history(node, str(id), 1000, rest=len(export))
        for e in (e for e in list(run.events) if e["kind"] in ("trace", "sign") and e["status"] == 200 and "lasted" not in e):
            e["lasted"] = e["disk"] == run.fleet.named[e["node"]].disk or holds(run.depots[0], e["got"]["tag"], 0)
        run.note("rules-rest", None, ids={c: [r["id"] for r in export if r["collection"] == c] for c in ("graded", "signed")},
                 rules=[attempt(lambda: node.call("GET", "/v1/collections/graded").raw.decode()) for node in run.nodes])


class CollectionRules:
    def __init__(self, judge):
        self.judge, self.must, self.of = judge, judge.must, judge.of
        self.check_schema()
        self.check_append_only()
        self.traces = defaultdict(list)
        for e in self.of["trace"]:
            self.traces[e["id"]].append(e)
            due = 421 if e["is_outside"] and e["op"] != "put" else 200
            may_differ = due == 421 and self.may_lack_rules(e) and (e["status"] == 200 or judge.is_restoring(e))
            self.must("B14 D93 a write is taken, unless it needs an outside record", e["status"] in (0, due) or self.may_refuse(e) or may_differ, e)
        self.check_histories()

    def may_refuse(self, e):
        must_check_record = e["kind"] == "grade" or e["kind"] == "sign" and e["verb"] != "PUT" or "replaces" in e["url"]
        return (e["user"] or must_check_record) and self.judge.is_restoring(e) or self.judge.lacks_room(e)

    @staticmethod
    def may_lack_record(e):
        return e["disk"] and not e["user"] and e["state"] in ("restoring", None)

    def may_lack_rules(self, e):
        """An empty disk takes an anonymous token's writes before it has the rules. The backups and copies have them."""
        replaced = [x["what"] for x in self.of["fault"] if x["node"] == e["node"] and x["t1"] < e["t1"] and x["what"] in FAULT_SETS["disks"]]
        return self.may_lack_record(e) and replaced[-1:] == ["wipe"]

    def check_schema(self):
        for e in self.of["rules"]:
            due = 200 if "depot" in e["node"] else 403
            self.must("D110 only a depot changes rules", e["status"] in (0, due) or self.judge.is_restoring(e) or self.judge.lacks_room(e), e)
        for e in (e for e in self.of["grade"] if e["status"] and e.get("known") is not None and not self.may_refuse(e)):
            may_pass, may_fail = e["level"] is not None and e["level"] >= e["known"], e["level"] is None or e["level"] < e["highest"]
            self.must("D107 a schema is kept where it is shown", e["status"] == 200 and may_pass or e["status"] == 422 and may_fail, e)
            if e["status"] == 422:
                self.must("D107 a refusal names the field", "level" in str(e["got"]), e)
        for rest in self.of["rules-rest"]:
            saved = {e["id"] for e in self.of["grade"] if e["status"] not in (0, 200)}.intersection(rest["ids"]["graded"])
            self.must("D4 D107 a refused batch saves nothing", not saved, saved)
            self.must("D110 every replica ends with the same rules", len(set(rest["rules"])) == 1, rest["rules"])

    def check_append_only(self):
        signs = [e for e in self.of["sign"] if e["status"] and not self.may_refuse(e)]
        made, tried = defaultdict(list), defaultdict(list)
        for e in (e for e in self.of["sign"] if e["status"] in (0, 200) and e["verb"] != "DELETE"):
            tried[e["id"]].append(e)
            made[e["id"]] += [e] * (e["status"] == 200)
        unruled = {e["id"] for e in self.of["sign"] if e["status"] in (0, 200) and (self.may_lack_rules(e) or e["verb"] == "PUT" and self.may_lack_record(e))}
        for e in (e for e in signs if e["id"] not in unruled):
            if e["verb"] == "DELETE":
                self.must("D108 every delete gets 409", e["status"] == 409, e)
            elif e["status"] == 200:
                earlier = [x for x in made[e["id"]] if x is not e and (x["node"], x["disk"]) == (e["node"], e["disk"])]
                self.must("D108 a record is written once at a replica", not earlier, e, earlier[:1])
            else:
                self.must("D108 only a record that exists gets 409", e["status"] == 409 and any(x["t0"] < e["t1"] for x in tried[e["id"]] if x is not e), e)
        for rest in self.of["rules-rest"]:
            lost = {id for id, es in made.items() if any(e.get("lasted") and e["t1"] < rest["t1"] for e in es)} - unruled - set(rest["ids"]["signed"])
            self.must("D108 an append-only record stays", not lost, lost)

    def check_histories(self):
        at_rest, given = {}, {}
        for e in self.of["history"]:
            where = e["node"], e["t0"], e["state"], e["id"], e["status"]
            is_empty = e["status"] == 404 and not e["writes"]
            self.must("D109 a history is served", e["status"] == 421 if e["is_outside"] else e["status"] == 200 or is_empty or self.judge.is_restoring(e), *where)
            if e["status"] == 200 or is_empty:
                self.check_entries(e, where)
                earlier = given.get((e["node"], e["disk"], e["id"]), set())
                given[e["node"], e["disk"], e["id"]] = tags = {w["tag"] for w in e["writes"]}
                self.must("D109 a history only grows", "rest" in e or earlier <= tags, *where, earlier - tags)
                if "rest" in e:
                    self.must("D109 every replica ends with the same history", at_rest.setdefault((e["rest"], e["id"]), e["writes"]) == e["writes"], *where)

    def check_entries(self, e, where):
        places, traces = {w["tag"]: i for i, w in enumerate(e["writes"])}, self.traces[e["id"]]
        saved = {x["got"]["tag"]: x for x in traces if x["status"] == 200}
        self.must("D109 a history has each write once", len(places) == len(e["writes"]), *where)
        for w in e["writes"]:
            sources = [saved[w["tag"]]] if w["tag"] in saved else [x for x in traces if x["status"] in (0, 500) and w["tag"].startswith(x["node"])]
            self.must("D109 an entry is a write as it was made",
                      any((x["op"], x["sent"], x["user"]) == (w["op"], w.get("body") or None, w.get("written_by")) for x in sources), *where, w, sources[:1])
        for tag, x in saved.items():
            is_due = (x["node"], x["disk"]) == (e["node"], e["disk"]) or tag in e["shown"] or "rest" in e and x.get("lasted")
            if is_due and x["t1"] < e["t0"] and not self.may_lack_rules(x):
                self.must("D109 a history has every write", tag in places, *where, x)
        times, own = [w["written_at_millis"] for w in e["writes"]], defaultdict(list)
        for clock, _, tick in (tag.rpartition(":") for tag in places):
            own[clock].append(int(tick))
        self.must("D109 a history is oldest first", times == sorted(times) and all(ticks == sorted(ticks) for ticks in own.values()), *where, e["writes"])
