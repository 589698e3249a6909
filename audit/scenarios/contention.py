"""A few records that everybody writes all the time, on heaps so small that the store is always flushing."""
import collections
import itertools
import time

from harness.data import SHORT, fill, has_left_the_log, mark
from harness.fleet import until
from harness.link import spawn
from harness.trial import scenario
from harness.web import line
from oracle.crowded import Holding, fields_of

SMALL_HEAP = {"TIDELINE_JAVA_OPTS": "-Xmx160m"}
WIDTHS = {"narrow": 3, "wide": 200, "vast": 1500}


def crowd(trial, *flags):
    depot = trial.fleet.depot("depot", *flags)
    trains = [trial.fleet.train(f"train-{n}", *flags).dials(depot) for n in range(3)]
    for replica in trial.fleet.replicas:
        replica.environment = SMALL_HEAP
    trial.fleet.start()
    return depot, trains


class Rivals:
    def __init__(self, trial, *flags):
        self.trial, self.random, self.stamps = trial, trial.random, itertools.count(1)
        self.depot, self.trains = crowd(trial, *flags)
        self.held = {replica: collections.defaultdict(Holding) for replica in trial.fleet.replicas}
        for train in self.trains:
            train.links[self.depot].cut()

    def draw(self, replica):
        random, stamp = self.random, next(self.stamps)
        record, width = random.choice(list(WIDTHS.items()))
        body = {f"f{random.randrange(width)}": None if random.random() < 0.05 else stamp for _ in range(random.choice([1, 1, 4]))}
        latest = random.random() < 0.02
        self.held[replica][record].patch(stamp, replica.name, body, latest)
        return line("patch", "hot", record, body, merge="latest" if latest else "keep")

    def edit(self, replica):
        for size in self.random.choices([1, 1, 1, 20, 1500], k=8):
            replica.save([self.draw(replica) for _ in range(size)])
        if self.random.random() < 0.3:
            fill(replica, "ballast", 800, self.random, size=5000)
        time.sleep(0.02)  # All share one wall clock, so from here on stamps are higher than these.

    def meet(self, train):
        ends = [(source, sink, mark(source, source.label)) for source, sink in itertools.permutations([train, self.depot])]
        train.links[self.depot].heal()
        for source, sink, tag in ends:
            self.trial.check("convergence", sink.shows(tag), f"{tag} did not reach {sink.label}")
            for record, holding in self.held[source].items():
                self.held[sink][record].learn(holding)
        until(lambda: self.depot.status()["unsent_writes"] == self.depot.status()["log"]["leases"] == 0, 5)
        train.links[self.depot].cut()
        return ends[0][2]

    def compare(self, replica):
        for record, holding in self.held[replica].items():
            found, expected = fields_of(replica.get(f"/v1/records/hot/{record}").json), holding.fields()
            wrong = {name: (found.get(name), expected.get(name)) for name in {*found, *expected} if found.get(name) != expected.get(name)}
            self.trial.check("merge", not wrong, f"{replica.label} shows {len(wrong)} fields of {record} wrongly (found, due): {wrong}")

    def round(self):
        replicas, train = list(self.held), self.random.choice(self.trains)
        for replica in [*self.random.choices(replicas, k=2), train, self.depot]:
            self.edit(replica)
        self.meet(train)
        # What these two remember of the records from a moment ago is now out of date.
        self.edit(train)
        self.edit(self.depot)
        if self.random.random() < 0.25:
            victim = self.random.choice(replicas)
            victim.kill()
            victim.start()
        for replica in replicas:
            self.compare(replica)


@scenario(seconds=90)
def contended_records(trial):
    rivals = Rivals(trial, *SHORT)
    for _ in range(2):
        for _ in range(5):
            rivals.round()
        messenger, *absent = trial.random.sample(rivals.trains, 3)
        last = rivals.meet(messenger)
        until(lambda: has_left_the_log(rivals.depot, last), 30)
        for train in absent:
            before = train.status()["received"]["snapshots"]
            rivals.edit(train)
            rivals.meet(train)
            trial.equal("snapshot", train.status()["received"]["snapshots"], before + 1, "snapshots beyond the retention")
            rivals.edit(train)
            rivals.compare(train)
    trial.fleet.heal()
    trial.converges("contended records")


@scenario(seconds=45)
def racing_on_one_record(trial):
    """Nobody knows who saw what, but some things hold whatever the order."""
    depot, trains = crowd(trial)
    replicas, names, racing = trial.fleet.replicas, [f"f{n}" for n in range(150)], True

    def race(replica, offset):
        for n in itertools.takewhile(lambda _: racing, itertools.count(offset)):
            answer = replica.batch(line("patch", "hot", "one", {names[(7 * n + i) % len(names)]: n}) for i in range(1 + n % 3 * 40))
            trial.check("availability", answer.status == 200, f"a racing write on {replica.label}: {answer}")

    def read(replica):
        return replica.get("/v1/records/hot/one")

    for turn in range(4):
        racing, last = True, replicas[turn]
        clients = [spawn(race, replica, offset) for replica in replicas for offset in (0, 50)]
        for _ in range(3):
            fill(trial.random.choice(replicas), "ballast", 800, trial.random, size=5000)
            trial.random.choice(trains).links[depot].reset()
            time.sleep(1)
        racing = False
        for client in clients:
            client.join()
        trial.converges("a race")
        for name, rivals in read(last).json["conflicts"].items():
            writers = [rival["tag"].split(":")[0] for rival in rivals]
            trial.check("merge", len(writers) == len(set(writers)) < len(replicas), f"one writer has two values in {name}: {rivals}")
        removal = last.save([line("delete", "hot", "one") if turn % 2 else line("patch", "hot", "one", dict.fromkeys(names))])[0]
        for replica in replicas:
            left = replica.shows(removal) and read(replica)
            trial.equal("merge", left and (left.status, left.json.get("body")), (404, None) if turn % 2 else (200, {}),
                        f"{replica.label}, once {last.label} has seen every value and removed it")
