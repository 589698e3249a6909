"""Every replica edits the same defects and queries them, while indexes, their files, links and processes fail."""
import collections
import itertools
import json
import random
import shutil
import signal
import time

from harness.data import SHORT, fill, has_left_the_log
from harness.fleet import until
from harness.overwrites import GROUPS, Overwrites
from harness.trial import scenario
from harness.web import line
from oracle import selectors
from scenarios.faults import injure, recovered
from scenarios.long_gaps import part, two_depots

RECORDS = 1500
INDEXES = {"by-line": ["line", "status", "severity"], "by-tag": ["tags", "line"], "by-severity": ["severity", "_id"], "by-km": ["site.km", "name"]}
REDEFINED = {"by-line": ["status", "severity", "line"], "by-tag": ["line", "tags"]}


def is_deletable(record_id):
    return int(record_id) % 4 == 0


def some_fields(chance):
    return {"line": chance.randrange(4), "status": chance.choice(["open", "closed", "watched"]), "severity": chance.randrange(6),
            "tags": chance.sample(range(8), chance.randrange(4)), "site": {"km": chance.randrange(50)},
            "name": chance.choice(["crack", "wear", "crushed", "c" * 200]) + str(chance.randrange(3))}


def some_query(chance):
    n, low = chance.randrange(4), f"{chance.randrange(RECORDS // 3):05}"
    selector, sort = chance.choice([
        ({"line": n, "status": "open", "severity": {"$gte": n}}, [{"severity": "desc"}]),
        ({"line": n, "status": {"$in": ["open", "watched"]}, "severity": {"$not": {"$gt": n}}}, []),
        ({"line": n, "$nor": [{"severity": 5}, {"status": "closed"}]}, [{"severity": "asc"}]),
        ({"status": "open", "line": n, "severity": {"$ne": n}, "_id": {"$gte": low}}, []),
        ({"line": n, "$or": [{"severity": {"$exists": False}}, {"tags": {"$size": 2}}]}, []),
        ({"tags": {"$all": [n, n + 1]}}, []),
        ({"tags": n, "line": {"$lt": 2}}, [{"line": "desc"}]),
        ({"line": n, "tags": {"$elemMatch": {"$gt": n, "$lt": n + 3}}}, []),
        ({"severity": n, "_id": {"$gt": low}}, []),
        ({"severity": {"$gt": 1, "$lt": 4}, "_id": {"$regex": "[1-4]$"}}, [{"severity": "asc"}]),
        ({}, [{"severity": "desc"}]),
        ({"site.km": {"$gte": 10 * n, "$lt": 10 * n + 9}, "name": {"$regex": "^c.*[01]$"}}, [{"site.km": "asc"}]),
        ({"_id": {"$in": [low, "00000", "00001"]}, "line": {"$gte": 1}}, [])])
    return {"collection": "defects", "selector": selector, "sort": sort, "limit": chance.choice([10, 10000]),
            **chance.choice([{}, {"conflicts": "any"}])}


class Crews:
    """Each write also numbers itself in its record, so only a delete can bring a record back to an earlier state."""

    def __init__(self, trial, numbered_at):
        self.trial, self.numbers, self.seen = trial, itertools.count(), collections.Counter()
        self.assets = Overwrites(trial, numbered_at, records=1500, size=20)
        self.assets.write(4000)
        self.edit(numbered_at, trial.random, 4000)
        self.define(numbered_at, INDEXES)
        numbered_at.call("PUT", "/v1/indexes/assets/by-group", {"fields": ["group", "n"]})
        self.assets.repeat(lambda: self.assets.write(self.assets.random.choice([5, 5, 200])), 0.2)
        for replica in trial.fleet.replicas:
            self.repeat(lambda replica, chance: self.edit(replica, chance, chance.choice([1, 3, 3, 20, 200])), replica, 0.3)
            self.repeat(self.ask, replica, 0.1)
            self.repeat(self.ask_of_the_numbered, replica, 0.4)

    def repeat(self, work, replica, pause):
        chance = random.Random(self.trial.random.random())
        self.assets.repeat(lambda: work(replica, chance), pause)

    def define(self, replica, indexes):
        for name, fields in indexes.items():
            self.trial.equal("indexes", replica.call("PUT", f"/v1/indexes/defects/{name}", {"fields": fields}).status, 200, f"defining {name}")

    def edit(self, replica, chance, count):
        lines = []
        for _ in range(count):
            record_id, fields, draw = f"{int(RECORDS * chance.random() ** 2):05}", some_fields(chance), chance.random()
            merge, number = chance.choice(["keep", "keep", "keep", "latest"]), {f"by-{replica.label}": next(self.numbers)}
            patch = {name: None if chance.random() < 0.15 else fields[name] for name in chance.sample(sorted(fields), 2)}
            lines.append(line("delete", "defects", record_id, merge=merge) if draw < 0.2 and is_deletable(record_id) else
                         line("put", "defects", record_id, fields | number, merge=merge) if draw < 0.5 else
                         line("patch", "defects", record_id, patch | number, merge=merge))
        answer = replica.batch(lines)
        self.trial.check("availability", answer.status in (0, 200), f"a batch on {replica.label}: {answer}")

    def ask(self, replica, chance):
        process, queries = replica.process, [some_query(chance) for _ in range(4)]
        calls = [replica.get("/v1/clocks"), replica.get("/v1/records/defects?limit=10000"),
                 *(replica.call("POST", "/v1/query", query) for query in queries),
                 replica.get("/v1/records/defects?limit=10000"), replica.get("/v1/clocks")]
        for call in calls:
            self.trial.check("availability", call.status in (0, 200), f"a read on {replica.label}: {call}")
        if process is not replica.process or any(call.status != 200 for call in calls):
            return
        before, after = ({record["id"]: record for record in scan.json["records"]} for scan in (calls[1], calls[-2]))
        is_still = calls[0].raw == calls[-1].raw
        for query, call in zip(queries, calls[2:]):
            answer = call.json
            wrong = selectors.objection(query, before, answer["records"], after, lambda i: is_still or not is_deletable(i))
            if not self.trial.check("indexes", not wrong, f"{replica.label} ({call.state}), by {answer['index']}, {json.dumps(query)}: {wrong}"):
                self.trial.fleet.note("query", replica=replica.label, query=query, answer=answer, wrong=wrong, began=call.began)
            self.seen[answer["index"]] += 1
            self.seen["by a conflict alone"] += any(not selectors.matches(record, query["selector"]) for record in answer["records"])
            # Writes are logged before they are shown, so the scans can differ although the maps do not.
            steady = [record for record in answer["records"] if before.get(record["id"]) == after.get(record["id"])]
            if steady and is_still:
                lacking = [record for record in answer["records"] if record is not steady[0]]
                self.trial.check("checker", selectors.objection(query, before, lacking, after, bool), "an answer that lacks a record passed")

    def ask_of_the_numbered(self, replica, chance):
        low = chance.randrange(GROUPS)
        selector, selects = chance.choice([
            ({"group": {"$all": [low]}, "_id": {"$regex": "^0"}}, lambda body: body.group == low),
            ({"group": {"$gte": low, "$not": {"$gt": low + 1}}}, lambda body: low <= body.group <= low + 1),
            ({"group": {"$lte": low}, "$nor": [{"group": 0}]}, lambda body: 0 < body.group <= low)])
        query = {"collection": "assets", "selector": selector, "limit": 10000, "conflicts": "any"}
        self.assets.look(replica, "indexes", lambda: replica.call("POST", "/v1/query", query), selects)

    def page_and_count(self, replica, query):
        """At rest, and with each page from any replica."""
        records = replica.get("/v1/records/defects?limit=10000").json["records"]
        due = sorted((record for record in records if selectors.matches(record, query["selector"], "conflicts" in query)),
                     key=lambda record: selectors.rank(record, query["sort"]))
        pages = [replica.call("POST", "/v1/query", query).json]
        while bookmark := pages[-1]["bookmark"]:
            pages.append(self.trial.random.choice(self.trial.fleet.replicas).call("POST", "/v1/query", query | {"bookmark": bookmark}).json)
        self.trial.equal("indexes", [record["id"] for page in pages for record in page["records"]], [record["id"] for record in due], f"pages of {query}")
        counting = {name: query[name] for name in query.keys() - {"sort", "limit"}} | {"count": True}
        self.trial.equal("indexes", replica.call("POST", "/v1/query", counting).json.get("count"), len(due), f"the count of {query}")

    def judge(self, after):
        trial, replicas = self.trial, self.trial.fleet.replicas
        self.assets.stop()
        trial.converges(after)
        self.assets.judge(replicas)
        for replica in replicas:
            ready = until(lambda: {index["state"] for index in replica.get("/v1/indexes").json["indexes"]} == {"ready"}, 60)
            trial.check("indexes", ready, f"{replica.label} has an index that is not ready, 60 s after {after}")
            for _ in range(10):
                self.ask(replica, trial.random)
                self.page_and_count(replica, some_query(trial.random) | {"limit": 97})
        trial.check("checker", all(self.seen[case] for case in (*INDEXES, "by a conflict alone")), f"answers: {self.seen}")


def three_replicas(fleet, *flags):
    east, west = two_depots(fleet, *flags)
    train = fleet.train("train", *flags).dials(west, east)
    fleet.start()
    return east, west, train


def spoil(folder, how, chance):
    for file in sorted(path for path in folder.rglob("*") if path.is_file()):
        try:
            with open(file, "r+b") as opened:
                if not (size := file.stat().st_size) or chance.random() < 0.3:
                    continue
                if how == "deleted":
                    file.unlink()
                elif how == "cut short":
                    opened.truncate(chance.randrange(size))
                else:
                    opened.seek(at := chance.randrange(size))
                    byte = opened.read(1)[0]
                    opened.seek(at)
                    opened.write(bytes([byte ^ 1 << chance.randrange(8)]))
        except FileNotFoundError:
            pass  # A running replica has just merged it away.


@scenario(seconds=35)
def indexes_through_deltas(trial):
    east, west, train = three_replicas(trial.fleet)
    crews = Crews(trial, east)
    part(train)
    time.sleep(4)
    crews.define(west, REDEFINED)
    train.kill()
    train.start()
    trial.fleet.heal()
    injure(trial, 15)
    crews.judge("deltas and kills")


@scenario(seconds=110)
def indexes_with_spoiled_files(trial):
    east, west, train = three_replicas(trial.fleet)
    crews, past = Crews(trial, east), {}
    time.sleep(35)  # Long enough for a checkpoint.
    for replica in west, train:
        replica.kill()
        past[replica] = replica.copy_disk()
        replica.start()
    harms = list(itertools.product(["flipped", "cut short", "deleted"], ["running", "killed", "stopped"]))
    for turn, (how, when) in enumerate(trial.random.sample(harms, len(harms))):
        replica = (west, train)[turn % 2]
        if when != "running":
            replica.kill(signal.SIGKILL if when == "killed" else signal.SIGTERM)
        trial.check("checker", any((replica.data / "indexes").iterdir()), f"{replica.label} has no index files")
        spoil(replica.data / "indexes", how, trial.random)
        if when != "running":
            replica.start()
        time.sleep(3)
    crews.define(train, REDEFINED)
    recovered(trial, "spoiled index files")
    train.kill(signal.SIGTERM)
    shutil.rmtree(past[train] / "indexes")
    shutil.copytree(train.data / "indexes", past[train] / "indexes")  # Newer than the store that they are put beside.
    train.lose_disk(past[train]).start()
    time.sleep(4)
    recovered(trial, "an old disk with new indexes")
    west.lose_disk(past[west]).start()
    crews.define(east, INDEXES)
    injure(trial, 8)
    crews.judge("spoiled index files and old disks")


@scenario(seconds=150)
def indexes_through_snapshots(trial):
    """The train goes on editing while each snapshot is staged."""
    east, west, train = three_replicas(trial.fleet, *SHORT, "--reclaim-after", "10s")
    crews = Crews(trial, east)
    for trouble in "none", "a kill", "another depot":
        part(train)
        if trouble == "a kill":
            crews.define(east, REDEFINED)
        last = fill(east, "padding", 6000, trial.random, 500)
        trial.check("checker", until(lambda: has_left_the_log(east, last) and has_left_the_log(west, last), 90), "the logs were not cut")
        link = train.links[west]
        carried = link.carried["down"]
        link.heal(500_000)
        until(lambda: link.carried["down"] > carried + 1_500_000, 30)
        if trouble == "a kill":
            train.kill()
            train.start()
        if trouble == "another depot":
            link.cut()
            train.links[east].heal(500_000)
        trial.check("convergence", train.shows(last), f"no snapshot within 60 s, after {trouble}")
        trial.check("checker", until(lambda: train.status()["received"]["snapshots"], 5), "the train took no snapshot")
        trial.fleet.heal()
        time.sleep(3)
    recovered(trial, "snapshots")
    west.lose_disk().start()
    time.sleep(6)
    crews.judge("snapshots")


@scenario(seconds=130)
def indexes_in_large_catch_ups(trial):
    """Backlogs large enough for an index's bulk paths: a delta, a compacted transfer, and all of it onto an empty disk."""
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    assets, link, chance = Overwrites(trial, depot, records=40000, size=40), train.links[depot], random.Random(trial.random.random())
    depot.call("PUT", "/v1/indexes/assets/by-group", {"fields": ["group", "n"]})
    train.shows(assets.write(60000))

    def ask():
        group = chance.randrange(GROUPS)
        query = {"collection": "assets", "selector": {"group": group}, "sort": [{"n": "desc"}], "limit": 10000}
        assets.look(train, "indexes", lambda: train.call("POST", "/v1/query", query), lambda body: body.group == group)

    for route in "delta", "compacted", "empty disk":
        link.cut()
        last = assets.write(400_000 if route != "empty disk" else 10)
        if route == "empty disk":
            train.lose_disk().start()
        link.piece, carried, killed = 32768, link.carried["down"], False
        link.heal(300_000 if route == "compacted" else None)
        deadline = time.time() + 120
        while not train.shows(last, 1) and time.time() < deadline:
            ask()
            if not killed and link.carried["down"] > carried + (1_500_000 if route == "compacted" else 10_000_000):
                killed = True
                train.kill()
                train.start()
        trial.check("convergence", train.shows(last, 1), f"{route}: not caught up in 120 s")
        trial.check("checker", route != "compacted" or until(lambda: train.status()["received"]["compacted"], 5), "nothing came compacted")
        for _ in range(GROUPS):
            ask()
    trial.converges("large catch-ups")
    assets.judge([])
