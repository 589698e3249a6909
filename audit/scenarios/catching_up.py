"""Deltas, snapshots, retention and waiting, counted write by write."""
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.fleet import until
from harness.trial import scenario
from harness.web import Feed, line, ndjson


def gained(replica, before):
    return {name: count - before[name] for name, count in replica.status()["received"].items()}


@scenario(seconds=45)
def exact_deltas(trial):
    fleet, random = trial.fleet, trial.random
    first, second = fleet.depot("first"), fleet.depot("second")
    first.dials(second)
    second.dials(first)
    train = fleet.train("train").dials(first, second)
    fleet.start()
    status = train.status()
    trial.check("status", {"name", "role", "state", "clock_map_entries", "unsent_writes", "received", "links"} <= set(status)
                and {"peer", "up", "verdict", "missing_writes", "eta_seconds"} <= set(status["links"][0]), f"fields: {status}")
    for turn, trouble in enumerate(["none", "resets", "failover", "restart"]):
        for link in train.links.values():
            link.cut()
        until(lambda: train.state() == "offline", 11)
        down, own = random.randrange(30000, 60000), random.randrange(1, 20000)
        theirs, mine = fill(second, f"down{turn}", down, random), fill(train, f"up{turn}", own, random)
        first.shows(theirs)
        if trouble == "restart":
            for replica in fleet.replicas:
                replica.kill()
                replica.start()
        trial.equal("status", train.status()["unsent_writes"], own, f"unsent writes ({trouble})")
        before = {replica: replica.status()["received"] for replica in fleet.replicas}
        carried = sum(link.carried["down"] for link in train.links.values())
        train.links[first].heal(None if trouble == "none" else 200_000)
        if trouble in ("resets", "failover"):
            until(lambda: gained(train, before[train])["writes"], 30)
            for _ in range(3):
                train.links[first].reset()
                time.sleep(random.uniform(0.3, 1.5))
        if trouble == "failover":
            train.links[first].cut()
            train.links[second].heal()
        trial.check("convergence", train.shows(theirs) and first.shows(mine) and second.shows(mine), f"a delta ({trouble})")
        trial.converges(f"a delta ({trouble})")
        for replica, missed in (train, down), (first, own), (second, own):
            got = gained(replica, before[replica])
            trial.equal("exact-delta", (got["writes"], got["snapshots"]), (missed, 0), f"{replica.label} ({trouble})")
        got = gained(train, before[train])
        trial.check("exact-delta", got["deltas"] >= 1 and got["duplicates"] == 0, f"the train ({trouble}) got {got}")
        carried = sum(link.carried["down"] for link in train.links.values()) - carried
        trial.check("exact-delta", 16 * down <= got["bytes"] <= carried + 1000, f"{got}, but the proxies carried {carried}")
        trial.check("status", until(lambda: train.status()["unsent_writes"] == 0, 5), "unsent writes after converging")
    mark(first, "third writer")
    trial.converges("restarts")
    trial.equal("status", train.status()["clock_map_entries"], 3, "map entries for three writers that restarted")


@scenario(seconds=25)
def waiting(trial):
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    link = train.links[depot]
    trial.fleet.start()
    for n in range(3):
        confirmed = train.call("PUT", f"/v1/records/c/{n}?wait_for=peer", {})
        link.cut()
        depot.kill()
        depot.start()
        trial.equal("wait-for", (confirmed.status, depot.get(f"/v1/records/c/{n}").status), (200, 200), "a peer's copy, after its crash")
        link.heal()
    link.black_hole("up")
    for method, path, body in [("DELETE", "/v1/records/c/0", None), ("PUT", "/v1/records/c/late", {}),
                               ("POST", "/v1/batch", '{"op":"put","collection":"c","id":"b","body":{}}')]:
        late = train.call(method, path + "?wait_for=peer&timeout=1s", body)
        trial.check("wait-for", late.status == 202 and b"train:" in late.raw and 1 <= late.ended - late.began < 3, f"{method}: {late}")
    trial.equal("status", train.status()["unsent_writes"], 3, "unsent writes on a one-way link")
    tag = late.json["tags"][0]
    for path in "records/c/late", "records/c", "export", "conflicts", "digest", "changes":
        early = depot.get(f"/v1/{path}?wait_for={tag}&timeout=300ms")
        trial.check("wait-for", early.status == 503 and early.ended - early.began >= 0.3 and early.state, f"{path}: {early}")
    default = depot.get(f"/v1/records/c/late?wait_for={tag}")
    trial.check("wait-for", default.status == 503 and 10 <= default.ended - default.began < 12, f"the default wait: {default}")
    link.heal()
    trial.equal("wait-for", depot.get(f"/v1/records/c/late?wait_for={tag}&timeout=30s").status, 200, "a tag that arrives")
    trial.equal("wait-for", depot.get(f"/v1/records/c/0?wait_for={tag}").status, 404, "a deleted record")
    clock, tick = tag.rsplit(":", 1)
    trial.equal("wait-for", train.get(f"/v1/digest?wait_for={clock}:{int(tick) + 1}&timeout=0s").status, 503, "a future tick")
    train.kill()
    train.start()
    trial.check("wait-for", depot.shows(mark(train, "new clock")) and depot.shows(tag, 1), "a tag of an earlier clock")


@scenario(seconds=70)
def retention(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot", *SHORT)
    near, away, slow = (fleet.train(name, *SHORT).dials(depot) for name in ("near", "away", "slow"))
    fleet.start()
    trial.check("convergence", away.shows(mark(depot, "shared")), "a first write")
    feed = Feed(away.http)
    for train in away, slow:
        train.links[depot].cut()
    old_feed = Feed(depot.http)
    until(lambda: old_feed.tags(), 5)
    old_feed.following = False
    unsent = fill(away, "unsent", 500, trial.random)
    for what, origin in ("its own write", depot), ("a train's write", near):
        tag, arrived = mark(origin, what), time.time()
        until(lambda: has_left_the_log(depot, tag), 25)
        age = time.time() - arrived
        trial.check("retention", 9.5 <= age <= 12.5, f"{what} left a 10 s log after {age:.1f} s")
    trial.check("retention", not has_left_the_log(away, unsent), "writes that no peer has left the log")
    for what, last_id in ("a cut log", old_feed.last_id), ("another replica's id", feed.last_id):
        resumed = Feed(depot.http, "", last_id)
        trial.check("feed", until(resumed.resets, 5), f"no reset for {what}: {resumed.events}")
        resumed.following = False

    before = depot.status()["received"]
    fleet.heal()
    trial.converges("an outage beyond the retention")
    trial.equal("snapshot", away.status()["received"]["snapshots"], 1, "snapshots")
    trial.equal("snapshot", depot.get("/v1/digest").json["records"], 503, "records")
    got = gained(depot, before)
    trial.equal("exact-delta", (got["writes"], got["snapshots"], got["duplicates"]), (500, 0, 0), "the upload beside a snapshot")
    trial.check("feed", until(feed.resets, 5), "the feed kept quiet about a snapshot")

    # Made beforehand, so that on a busy machine the outage itself still stays within the retention.
    batches = [ndjson(line("put", f"slow{n}", str(i), {"x": trial.random.randbytes(200).hex()}) for i in range(1000))
               for n in range(20)]
    slow.links[depot].cut()
    before = slow.status()["received"]
    for batch in batches:
        last = depot.call("POST", "/v1/batch", batch).json["tags"][-1]
        time.sleep(0.1)
    slow.links[depot].heal(160_000)
    time.sleep(14)
    trial.check("checker", 0 < gained(slow, before)["writes"] < 20000, "the delta is not under way when its source is killed")
    slow.links[depot].reset()
    depot.kill()
    depot.start()
    trial.check("convergence", slow.shows(last), "a slow delta")
    got = gained(slow, before)
    trial.equal("retention", (got["writes"], got["snapshots"]), (20000, 0), "a delta that outlasts the retention and its source")


@scenario(seconds=65)
def interrupted_snapshots(trial):
    fleet, random = trial.fleet, trial.random
    depot = fleet.depot("depot", *SHORT)
    witness, train = (fleet.train(name, *SHORT).dials(depot) for name in ("witness", "train"))
    link = train.links[depot]
    fleet.start()
    train.shows(fill(depot, "held", 60000, random, size=200))
    link.cut()
    last = fill(depot, "missed", 60000, random, size=100)
    until(lambda: has_left_the_log(depot, last), 30)
    before = link.carried["down"]
    link.heal(700_000)
    written = 0
    while not train.status()["received"]["snapshots"] and written < 600:
        written += 1
        mark(train, f"own{written}")
        first, final = (train.get(f"/v1/records/missed/{n:07}") for n in (0, 59999))
        trial.check("snapshot", first.status == 404 or final.status == 200, "half a snapshot shows")
        trial.check("current", final.status == 200 or final.state != "current", "current before the snapshot is in")
        if written in (30, 60):
            link.reset()
        time.sleep(0.08)
    carried = link.carried["down"] - before
    trial.check("snapshot", carried < 9_000_000, f"{carried} bytes, cut twice, for 6 MB missed of 18 MB")
    link.heal()
    trial.converges("a snapshot that was cut")

    train.lose_disk()
    for n in range(6):
        train.start()
        mark(train, f"between crashes {n}")
        time.sleep(random.uniform(0, 1.2))
        train.kill()
    train.start()
    trial.converges("crashes during a snapshot")
    trial.equal("snapshot", witness.get("/v1/digest").json["records"], 120000 + written + 6, "records in the end")


@scenario(seconds=40)
def counters_after_a_snapshot(trial):
    """Whoever has waited for a tag must find it counted, and in the newest map."""
    depot = trial.fleet.depot("depot", *SHORT)
    witness, train = (trial.fleet.train(name).dials(depot) for name in ("witness", "train"))
    trial.fleet.start(depot, witness)
    last = fill(depot, "c", 1000, trial.random)
    until(lambda: has_left_the_log(depot, last), 30)
    for _ in range(10):
        train.start()
        shown = until(lambda: (answer := train.get(f"/v1/clocks?wait_for={last}&timeout=0s")).status == 200 and answer, 60, pause=0)
        counted = train.status()["received"]["snapshots"]
        trial.equal("snapshot", (counted, last in shown.json["newest"]), (1, True), "snapshots, and the tag in the newest map")
        train.lose_disk()
