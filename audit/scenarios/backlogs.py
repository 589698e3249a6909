"""Backlogs many times the heap's share, and trains that return into traffic. Whatever shows must be an exact prefix."""
import itertools
import time

from harness.data import SHORT, has_left_the_log, mark
from harness.fleet import until
from harness.link import spawn
from harness.trial import scenario
from harness.web import Feed
from scenarios.contention import SMALL_HEAP

WRITES, RECORDS, FIELDS, BATCH = 1_200_000, 200_003, 701, 10_000


def nth_write(n):
    """One write in eight goes to a single wide record, and the others go round."""
    record, name = ("!hot", f"f{n // 8 % FIELDS}") if n % 8 == 0 else (f"{n % RECORDS:06}", f"f{n // RECORDS % 2}")
    return record, name, n * 0x9E3779B97F4A7C15 % 2**61


def write_all(replica, first, last):
    for start in range(first, last, BATCH):
        tags = replica.save('{"op":"patch","collection":"b","id":"%s","body":{"%s":%d}}' % nth_write(n)
                            for n in range(start, start + BATCH))
    return tags[-1]


def shown_prefix(trial, replica, what):
    """How many of the writes a page shows, which must be exactly the first so many."""
    answer = replica.get("/v1/records/b?limit=3000")
    if not trial.check("availability", answer.status == 200, f"a scan {what}: {answer}"):
        return 0
    records = answer.json["records"]
    count = max((int(record["tag"].rsplit(":", 1)[1]) for record in records), default=0)
    numbers = {*range(max(0, count - 8 * FIELDS) // 8 * 8, count, 8),
               *(n for lap in range(0, count, RECORDS) for n in range(lap, min(count, lap + 4000)) if n % 8)}
    expected = {}
    for record, name, value in map(nth_write, sorted(numbers)):
        expected.setdefault(record, {})[name] = value
    found = [(record["id"], record["body"], record["conflicts"]) for record in records]
    trial.check("order", found == [(i, body, {}) for i, body in sorted(expected.items())[:3000]], f"{what}: not the first {count} writes")
    trial.check("current", count > WRITES - 8 or answer.state != "current", f"{what}: current with {count} writes")
    return count


def harass(trial, depot, train, bytes_per_second):
    """Kills either end, or resets the link, until the train has everything. Returns how often that was."""
    link, seen, own = train.links[depot], 0, []
    link.heal(bytes_per_second)
    train.start()
    for fault in trial.random.sample(["train", "train", "train", "train", "link", "link", "link", "depot"], 8):
        before = link.carried["down"]
        until(lambda: link.carried["down"] > before + 200_000, 10)
        time.sleep(trial.random.uniform(0, 0.8))
        count = shown_prefix(trial, train, f"before a fault of the {fault}")
        trial.check("monotonic", count >= seen, f"{count} writes show, after {seen} did")
        if (seen := count) > WRITES - 8:
            break
        own.append(mark(train, f"own{len(own)}"))
        if fault == "link":
            link.reset()
        else:
            victim = train if fault == "train" else depot
            victim.kill()
            victim.start()
    link.heal()
    trial.check("checker", len(own) >= 3, f"only {len(own)} faults fell within the catch-up")
    trial.converges("faults in a large catch-up", depot, train)
    trial.check("order", shown_prefix(trial, train, "in the end") > WRITES - 8, "the last writes are missing")
    trial.equal("durability", len(depot.get("/v1/records/marks").json["records"]), len(own), "writes made between the faults")


@scenario(seconds=90)
def faults_in_a_large_delta(trial):
    depot = trial.fleet.depot("depot").start()
    train = trial.fleet.train("train").dials(depot)
    train.environment = SMALL_HEAP
    write_all(depot, 0, WRITES)
    harass(trial, depot, train, 1_000_000)
    trial.equal("exact-delta", train.status()["received"]["snapshots"], 0, "snapshots within the retention")


@scenario(seconds=100)
def faults_in_a_large_snapshot(trial):
    depot = trial.fleet.depot("depot", *SHORT)
    witness, train = (trial.fleet.train(name).dials(depot) for name in ("witness", "train"))
    train.environment = SMALL_HEAP
    trial.fleet.start()
    train.shows(write_all(depot, 0, WRITES // 4))
    train.kill()
    last = write_all(depot, WRITES // 4, WRITES)
    trial.check("retention", until(lambda: has_left_the_log(depot, last), 60), "the backlog is still in the log")
    witness.kill()
    harass(trial, depot, train, 1_000_000)


@scenario(seconds=50)
def returning_into_traffic(trial):
    """Each train must change over from the log to the live stream, again and again, with no gap and no repeat."""
    fleet, random = trial.fleet, trial.random
    depot = fleet.depot("depot")
    trains = [fleet.train(f"train-{n}").dials(depot) for n in range(4)]
    fleet.start()
    feed, written, going = Feed(trains[0].http), {replica: [] for replica in (depot, trains[0], trains[1])}, True

    def write(replica):
        for n in itertools.takewhile(lambda _: going, itertools.count()):
            written[replica] += replica.save('{"op":"put","collection":"c","id":"%s-%d-%d","body":{"n":%d}}' % (replica.name, n, i, i)
                                             for i in range(3000 if n % 100 == 99 else 1 + n % 30))
            time.sleep(0.02)

    clients = [spawn(write, replica) for replica in written]
    for _ in range(60):
        link = random.choice(trains).links[depot]
        random.choice([link.cut, link.reset, link.heal, link.heal, lambda: link.heal(30_000)])()
        time.sleep(random.uniform(0, 0.8))
    going = False
    for client in clients:
        client.join()
    fleet.heal()
    trial.converges("trains came and went")
    total = sum(map(len, written.values()))
    for replica in fleet.replicas:
        got = replica.status()["received"]
        trial.equal("exact-delta", (got["writes"], got["snapshots"], replica.get("/v1/digest").json["records"]),
                    (total - len(written.get(replica, [])), 0, total), f"writes, snapshots and records on {replica.label}")
    until(lambda: len(feed.events) > total, 30)
    feed.following = False
    for replica, tags in written.items():
        trial.check("feed", [tag for tag in feed.tags() if tag.startswith(replica.name + ":")] == tags, f"the writes of {replica.label}")
