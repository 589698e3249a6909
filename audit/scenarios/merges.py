"""Random edits on replicas that meet in a random order. The checker knows what each held, so it knows every answer."""
import collections
import itertools
import json
import time

from harness.fleet import until
from harness.trial import scenario
from harness.web import line
from oracle import model
from scenarios.api import pages

RECORDS, FIELDS = 300, "abc"


class Editors:
    padding = ()  # The collections that a scenario fills beside the edited one.

    def __init__(self, trial, *flags):
        self.trial, self.random, self.stamps = trial, trial.random, itertools.count(1)
        self.depot = trial.fleet.depot("depot", *flags)
        self.trains = [trial.fleet.train(f"train-{n}", *flags).dials(self.depot) for n in range(3)]
        self.held = {replica: collections.defaultdict(set) for replica in trial.fleet.replicas}
        self.last_tags = {}
        trial.fleet.start()
        for train in self.trains:
            train.links[self.depot].cut()

    def draw(self, replica, number):
        random, held, stamp = self.random, self.held[replica][number], next(self.stamps)
        op = random.choices(["patch", "put", "delete"], [8, 2, 1])[0]
        names = [] if op == "delete" else random.sample(FIELDS, random.choice([0, 1, 1, 1, 2, 3]))
        body = {name: None if random.random() < 0.15 else stamp for name in names}
        latest = random.random() < (0, 0.1, 0.5)[number % 3]
        fields = {name: values for name, values in model.visible(held).items() if name is not model.EXISTS}
        # Only tags whose every value this write touches are resolved, since the interface is silent on the others.
        rivals = {value for values in fields.values() for value in values[1:]}
        resolves = [rival for rival in sorted(rivals, key=lambda write: write.stamp) if rival.tag and random.random() < 0.4
                    and all(name in body for name, values in fields.items() if rival in values)]
        write = model.Write(stamp, replica.name, op, body, latest, resolves)
        model.make(write, held)
        held.add(write)
        return write, line(op, "m", str(number), None if op == "delete" else body, merge="latest" if latest else "keep",
                           resolves=[rival.tag for rival in resolves])

    def edit(self, replica):
        writes, lines = zip(*(self.draw(replica, self.random.randrange(RECORDS)) for _ in range(self.random.choice([30, 200]))))
        for write, tag in zip(writes, replica.save(lines)):
            write.tag = self.last_tags[replica] = tag
        time.sleep(0.005)  # All share one wall clock, so from here on stamps are higher than these.

    def meet(self, train):
        train.links[self.depot].heal()
        for source, sink in (train, self.depot), (self.depot, train):
            newest = {w.writer: w for w in sorted(itertools.chain(*self.held[source].values()), key=lambda w: w.stamp)}
            for write in newest.values():
                self.trial.check("convergence", sink.shows(write.tag), f"{write.tag} did not reach {sink.label}")
            for number, writes in self.held[source].items():
                self.held[sink][number] |= writes
        # A cut that swallows the last confirmation leaves a catch-up running, which rightly pins the log for a while.
        self.trial.check("retention", until(self.depot_pins_nothing, 5), f"{train.label} has all, but the log is still pinned")
        train.links[self.depot].cut()

    def depot_pins_nothing(self):
        status = self.depot.status()
        return status["unsent_writes"] == status["log"]["leases"] == 0

    def compare(self, replica):
        export = [r for r in map(json.loads, replica.get("/v1/export").raw.splitlines()) if r["collection"] not in self.padding]
        self.trial.equal("merge", [r for r in export if r["collection"] != "m"], [], f"stray records on {replica.label}")
        shown = {int(r["id"]): r for r in export}
        for number in range(RECORDS):
            held, found = self.held[replica][number], shown.get(number)
            expected = model.record(held)
            agree = not found and not expected
            if found and expected:
                conflicts = {name: {c["tag"]: c["value"] for c in values} for name, values in found["conflicts"].items()}
                agree = (found["body"], conflicts) == expected[:2] and found["tag"] in expected[2]
            self.trial.check("merge", agree, "" if agree else f"{replica.label} shows {found}, not {expected}, after "
                             f"{sorted(held, key=lambda write: -write.stamp)}")
        for number in self.random.sample(range(RECORDS), 30):
            read = replica.get(f"/v1/records/m/{number}")
            found = {"collection": "m", **read.json} if read.status == 200 else None
            if found:  # What exports leave out.
                winners = found.pop("winners", {})
                self.trial.equal("records", sorted(winners), sorted(found["conflicts"]), "the fields that have winners")
                for write in [found, *winners.values(), *(rival for rivals in found["conflicts"].values() for rival in rivals)]:
                    written = write.pop("written_at_millis") / 1000
                    self.trial.check("records", self.trial.fleet.history[0]["at"] <= written <= read.ended, f"written at {written}")
            self.trial.equal("records", found, shown.get(number), "GET")
        listed = [record["id"] for record in pages(replica, "/v1/conflicts?", 17)]
        self.trial.equal("paging", listed, [r["id"] for r in shown.values() if r["conflicts"]], "the list of conflicts")

    def round(self):
        replicas = list(self.held)
        for replica in self.random.choices(replicas, k=4):
            self.edit(replica)
        if self.random.random() < 0.3:
            victim = self.random.choice(replicas)
            victim.kill()
            victim.start()
        self.meet(self.random.choice(self.trains))
        for replica in replicas:
            self.compare(replica)


@scenario(seconds=45)
def merges_by_delta(trial):
    editors = Editors(trial)
    for _ in range(14):
        editors.round()
    trial.fleet.heal()
    trial.converges("concurrent edits")


@scenario(seconds=80)
def merges_by_snapshot(trial):
    editors = Editors(trial, "--log-retention", "10s")
    depot = editors.depot
    for _ in range(3):
        editors.round()
        editors.round()
        messenger, *absent = trial.random.sample(editors.trains, 3)
        for replica in editors.held:
            editors.edit(replica)
        editors.meet(messenger)
        trial.check("retention", until(lambda: editors.last_tags[messenger] in depot.get("/v1/clocks").json["oldest"], 30),
                    "the log was not cut within three times the retention")
        for train in absent:
            before = train.status()["received"]["snapshots"]
            editors.edit(train)
            editors.meet(train)
            trial.equal("snapshot", train.status()["received"]["snapshots"], before + 1, "snapshots beyond the retention")
            editors.compare(train)
    trial.fleet.heal()
    trial.converges("concurrent edits and snapshots")


@scenario(seconds=10)
def empty_edits_against_a_delete(trial):
    """An edit that sets no value survives a concurrent delete, whatever patch the deleter made first."""
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    train.links[depot].cut()
    patches = list(itertools.product(["patch"], [{}, {"a": None}], ["keep", "latest"]))
    edits, preludes = [*patches, ("put", {}, "keep"), ("put", {}, "latest")], [*patches, ("patch", {"a": 1}, "latest")]
    cases = {json.dumps(case): case for case in itertools.product(edits, preludes)}
    depot.save(line(op, "m", name, body, merge=rule) for name, ((op, body, rule), _) in cases.items())
    time.sleep(0.05)
    train.save(line(op, "m", name, body, merge=rule) for name, (_, (op, body, rule)) in cases.items())
    train.save(line("delete", "m", name) for name in cases)
    trial.fleet.heal()
    trial.converges("empty edits")
    shown = {record["id"]: record["body"] for record in depot.get("/v1/records/m").json["records"]}
    for name in cases:
        trial.equal("merge", shown.get(name), {}, f"an edit, and the patch before the delete: {name}")
