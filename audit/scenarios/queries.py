"""Queries, with an index and without, and conditional writes, while replicas and links fail."""
import collections
import http.client
import json
import shutil
import time
from urllib.parse import quote

from harness.data import SHORT, has_left_the_log
from harness.fleet import until
from harness.link import spawn
from harness.overwrites import GROUPS, Overwrites
from harness.trial import scenario
from harness.web import line
from scenarios.faults import injure
from scenarios.long_gaps import part, two_depots


def latest_result(replica, query, results):
    """Keeps the last answer of a live query, until the stream ends."""
    connection = http.client.HTTPConnection(*replica.http)
    connection.request("GET", "/v1/query/live?q=" + quote(json.dumps(query)))
    try:
        for text in connection.getresponse():
            if text.startswith(b"data:"):
                results[:] = [json.loads(text[5:])]
    except (OSError, ValueError, http.client.HTTPException):
        pass


@scenario(seconds=150)
def queries_under_faults(trial):
    fleet, chance, used = trial.fleet, trial.random, collections.Counter()
    flags = *SHORT, "--reclaim-after", "10s"
    east, west = two_depots(fleet, *flags)
    train = fleet.train("train", *flags).dials(west, east)
    fleet.start()
    assets = Overwrites(trial, east, records=3000, size=40)
    assets.write(20000)
    define = lambda: west.call("PUT", "/v1/indexes/assets/by-group", {"fields": ["group", "n"]})
    trial.equal("queries", define().status, 200, "defining an index")

    def ask(replica):
        low = chance.randrange(GROUPS)
        selector, selects, sort = chance.choice([
            ({"group": low}, lambda body: body.group == low, [{"n": "desc"}]),
            ({"group": {"$gte": low, "$lt": low + 2}}, lambda body: low <= body.group < low + 2, []),
            ({"group": {"$in": [0, low]}, "n": {"$gt": 15000}}, lambda body: body.group in (0, low) and body.n > 15000, [])])
        query = {"collection": "assets", "selector": selector, "sort": sort, "limit": 10000}
        answer = assets.look(replica, "queries", lambda: replica.call("POST", "/v1/query", query), selects)
        if trial.check("availability", answer.status in (0, 200), f"a query on {replica.label}: {answer}") and answer.status:
            found = answer.json
            used[found["index"]] += 1
            order = [-record["body"]["n"] if sort else record["id"] for record in found["records"]]
            trial.check("queries", order == sorted(set(order)), f"{replica.label}: {query} is out of order, or has a repeat")

    assets.repeat(lambda: assets.write(chance.choice([5, 5, 5, 50, 1000])), 0.1)
    for replica in fleet.replicas:
        assets.repeat(lambda replica=replica: ask(replica), 0.1)
    injure(trial, 25)
    trial.check("indexes", until((train.data / "indexes").exists, 90), "the train has saved no index")
    train.kill()
    past = train.copy_disk()
    train.start()
    west.call("DELETE", "/v1/indexes/assets/by-group")
    time.sleep(3)
    define()
    injure(trial, 15)
    for trouble in "an old disk", "old indexes", "no indexes":
        train.lose_disk(past) if trouble == "an old disk" else train.kill()
        if trouble != "an old disk":
            shutil.rmtree(train.data / "indexes", ignore_errors=True)
        if trouble == "old indexes":
            shutil.copytree(past / "indexes", train.data / "indexes")
        train.start()
        time.sleep(6)

    live, query = [], {"collection": "assets", "selector": {"group": 1}, "sort": [{"n": "desc"}], "limit": 20}
    part(train)
    spawn(latest_result, train, query, live)
    time.sleep(2)
    assets.stop()
    last = assets.write(500)
    until(lambda: has_left_the_log(east, last) and has_left_the_log(west, last), 90)
    fleet.heal()
    trial.converges("queries under faults")
    assets.judge(fleet.replicas)
    due = east.call("POST", "/v1/query", query).json["records"]
    trial.check("queries", until(lambda: live and live[0]["records"] == due, 20), "a live query after a snapshot is stale")
    for replica in fleet.replicas:
        scanned = collections.Counter(r["body"]["group"] for r in replica.get("/v1/records/assets?limit=10000").json["records"])
        counted = {group: replica.call("POST", "/v1/query", {"collection": "assets", "selector": {"group": group}, "count": True}).json["count"]
                   for group in scanned}
        trial.equal("queries", counted, dict(scanned), f"counts on {replica.label}")
    trial.check("checker", used[None] and used["by-group"], f"answers by index: {used}")


@scenario(seconds=50)
def conditional_writes(trial):
    """Eight clients count on one record, while another replica edits its other field, and their own is killed."""
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    path, won, in_doubt, created, odd = "/v1/records/stock/rails", [], [], [], []
    train.call("PUT", path, {"count": 0})
    deadline = time.time() + 240

    def going():
        return len(won) < 150 and time.time() < deadline

    def count(client):
        while going():
            if (read := train.get(path)).status != 200:
                time.sleep(0.1)
                continue
            value, etag = read.json["body"]["count"] + 1, read.headers["ETag"]
            if client % 2:
                answer = train.call("PATCH", path, {"count": value}, headers={"If-Match": etag})
            else:
                answer = train.batch([line("put", "receipts", f"{value}/{client}", {}), line("patch", "stock", "rails", {"count": value}, if_match=etag)])
            {200: won, 0: in_doubt, 412: []}.get(answer.status, odd).append((value, client))
            if train.call("PUT", f"/v1/records/once/{value}", {}, headers={"If-None-Match": "*"}).status == 200:
                created.append(value)

    def meddle():
        while going():
            depot.call("PATCH", path, {"other": time.time()})
            time.sleep(0.05)

    threads = [spawn(count, client) for client in range(8)] + [spawn(meddle)]
    for reached in 50, 100:
        until(lambda: len(won) >= reached, 100)
        train.kill()
        train.start()
    for thread in threads:
        thread.join()
    trial.converges("conditional writes")
    final, values = depot.get(path).json["body"]["count"], [value for value, _ in won]
    trial.equal("conditional", (len(values), len(created), odd), (len(set(values)), len(set(created)), []), "winners, creators, odd answers")
    trial.check("conditional", set(values) <= set(range(1, final + 1)) <= {value for value, _ in won + in_doubt}, f"the count ended at {final}")
    receipts = {r["id"] for r in depot.get("/v1/records/receipts?limit=10000").json["records"]}
    trial.equal("conditional", receipts - {f"{value}/{client}" for value, client in won + in_doubt}, set(), "lines of batches that got 412")
    trial.check("checker", final >= 150, f"only {final} increments")
