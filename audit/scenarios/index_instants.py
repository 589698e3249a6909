"""Indexed answers, held against one writer's known history, and not against scans that were made before and after."""
import base64
import bisect
import collections
import random
import time

from harness.fleet import until
from harness.link import spawn
from harness.trial import scenario
from harness.web import line


def index_state(replica):
    return [index["state"] for index in replica.get("/v1/indexes").json["indexes"]]


@scenario(seconds=90)
def indexes_built_in_slices_amid_patches(trial):
    """On one core a build takes 160 MB at a time. The last records are patched again and again before it reaches them."""
    records, patched, groups = 28000, 2000, 7
    depot = trial.fleet.depot("depot")
    depot.environment = {"TIDELINE_JAVA_OPTS": "-XX:ActiveProcessorCount=1"}
    trial.fleet.start()
    group_of = {f"{n:05}": n % groups for n in range(records)}
    ids = list(group_of)
    for first in range(0, records, 200):
        depot.save(line("put", "photos", i, {"group": group_of[i], "kind": "photo", "data": base64.b64encode(trial.random.randbytes(20000)).decode()})
                   for i in ids[first:first + 200])
    for name in "first", "second":
        depot.call("PUT", f"/v1/indexes/photos/{name}", {"fields": ["kind", "group"]})
        batches, deadline = 0, time.time() + 120
        while index_state(depot) != ["ready"] and time.time() < deadline:
            changes = {i: trial.random.randrange(groups) for i in trial.random.sample(ids[-patched:], 20)}
            depot.save(line("patch", "photos", i, {"group": group}) for i, group in changes.items())
            group_of |= changes
            batches += 1
        trial.check("checker", batches > 10, f"only {batches} batches were written during the build")
        for group in range(groups):
            query = {"collection": "photos", "selector": {"kind": "photo", "group": group}}
            trial.equal("indexes", depot.call("POST", "/v1/query", query | {"limit": 1}).json["index"], name, "the index that answers")
            trial.equal("indexes", depot.call("POST", "/v1/query", query | {"count": True}).json["count"],
                        sum(each == group for each in group_of.values()), f"the count of group {group}")
        depot.call("DELETE", f"/v1/indexes/photos/{name}")


class Flicker:
    """A few records that go back and forth between a few states."""
    IDS, STATES = [f"{n:02}" for n in range(40)], ["open", "closed", "watched"]

    def __init__(self, replica, chance):
        self.replica, self.chance, self.state = replica, chance, {}
        self.after, self.batch_ends = [{}], [0]

    def write(self):
        """Each batch ends by saying how many writes there have been."""
        lines = []
        for _ in range(self.chance.choice([1, 1, 4])):
            i, draw = self.chance.choice(self.IDS), self.chance.random()
            fields = {"status": self.chance.choice(self.STATES), "severity": self.chance.randrange(3)}
            op, body = ("delete", None) if draw < 0.15 else ("put", fields) if draw < 0.5 else ("patch", dict([self.chance.choice(list(fields.items()))]))
            lines.append(line(op, "defects", i, body, merge=self.chance.choice(["keep", "latest"])))
            self.state = {k: v for k, v in self.state.items() if k != i} | ({} if op == "delete" else {i: (self.state.get(i, {}) if op == "patch" else {}) | body})
            self.after.append(self.state)
        self.batch_ends.append(len(self.after) - 1)
        self.replica.save([*lines, line("put", "progress", "defects", {"n": self.batch_ends[-1]})])

    def instants(self, before, after):
        """A peer may show the start of a batch without its end."""
        return self.after[before:self.batch_ends[min(bisect.bisect(self.batch_ends, after), len(self.batch_ends) - 1)] + 1]


@scenario(seconds=70)
def indexed_answers_are_of_one_instant(trial):
    """It also counts the false alarms of a model which takes a record that two scans show alike to have stood still between them."""
    depot = trial.fleet.depot("depot")
    train = trial.fleet.train("train").dials(depot)
    trial.fleet.start()
    flicker, reads, end = Flicker(depot, random.Random(trial.random.random())), [], time.time() + 60
    depot.call("PUT", "/v1/indexes/defects/by-status", {"fields": ["status", "severity"]})
    flicker.write()
    until(lambda: train.get("/v1/records/progress/defects").status == 200 and index_state(train) == index_state(depot) == ["ready"], 30)

    def write():
        while time.time() < end:
            flicker.write()

    def ask(replica, chance):
        def progress():
            return replica.get("/v1/records/progress/defects").json["body"]["n"]

        def bodies(answer):
            return {record["id"]: record["body"] for record in answer.json["records"]}
        while time.time() < end:
            status, least = chance.choice(Flicker.STATES), chance.randrange(3)
            first, before = bodies(replica.get("/v1/records/defects")), progress()
            answer = replica.call("POST", "/v1/query", {"collection": "defects", "selector": {"status": status, "severity": {"$gte": least}}})
            reads.append((replica.label, status, least, answer.json["index"], bodies(answer), before, progress(), first, bodies(replica.get("/v1/records/defects"))))

    for thread in [spawn(write), *(spawn(ask, replica, random.Random(trial.random.random())) for replica in (depot, train))]:
        thread.join()
    seen = collections.Counter()
    for label, status, least, index, shown, before, after, first, last in reads:
        def selected(state):
            return {i: body for i, body in state.items() if body.get("status") == status and body.get("severity", -1) >= least}
        trial.check("indexes", any(selected(state) == shown for state in flicker.instants(before, after)),
                    f"{label}, {status} from {least}: {shown} is not the answer after any of the writes {before} to {after}")
        seen[index] += 1
        seen["false alarms"] += any(first.get(i) == last.get(i) and selected(first).get(i) != shown.get(i) for i in Flicker.IDS)
    trial.check("checker", seen["by-status"] > 200, f"answers: {seen}")
    print(f"     indexed_answers_are_of_one_instant: {dict(seen)}")
