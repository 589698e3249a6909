"""A client that overwrites and deletes one collection's records at random, and readers that record what others show of it."""
import collections
import random
import time
import zlib

from harness.link import spawn
from harness.web import line
from oracle.sequence import Sequence

Summary = collections.namedtuple("Summary", "n group checksum")
GROUPS, LARGEST_BATCH = 7, 2000


def summary(body):
    return Summary(body.get("n", 0), body.get("group"), zlib.crc32(body.get("noise", "").encode()))


class Overwrites:
    def __init__(self, trial, replica, collection="assets", records=8000, size=500):
        self.trial, self.replica, self.collection, self.records, self.size = trial, replica, collection, records, size
        self.random = random.Random(trial.random.random())
        self.writes, self.tags, self.reads, self.threads, self.going = [], [], [], [], True

    def write(self, count):
        """Each batch ends by setting a head record, from which a reader can tell roughly how far its replica is."""
        for first in range(0, count, LARGEST_BATCH):
            lines, writes = [], []
            for _ in range(min(LARGEST_BATCH, count - first)):
                record_id, n = f"{self.random.randrange(self.records):05}", len(self.writes) + len(writes) + 1
                body = None if self.random.random() < 0.05 else {
                    "n": n, "group": self.random.randrange(GROUPS), "noise": self.random.randbytes(self.size).hex()}
                lines.append(line("put" if body else "delete", self.collection, record_id, body))
                writes.append((record_id, body and summary(body)))
            lines.append(line("put", "progress", self.collection, {"n": len(self.writes) + len(writes)}))
            answer = self.replica.batch(lines)
            while answer.status != 200 and (reached := self.progress(self.replica)) is None:
                time.sleep(0.3)
            if answer.status == 200 or reached > len(self.writes):
                self.writes += writes
            self.tags += answer.json["tags"] if answer.status == 200 else []
        return self.tags[-1] if self.tags else None

    def progress(self, replica):
        answer = replica.get(f"/v1/records/progress/{self.collection}")
        return answer.json["body"]["n"] if answer.status == 200 else 0 if answer.status in (404, 503) else None

    def scan(self, replica):
        return replica.get(f"/v1/records/{self.collection}?limit=10000")

    def look(self, replica, claim="one-instant", ask=None, selects=lambda body: True):
        disk, before = replica.disk, self.progress(replica)
        answer = ask() if ask else self.scan(replica)
        after = self.progress(replica)
        if answer.status == 200 and None not in (before, after) and disk == replica.disk:
            shown = {record["id"]: summary(record["body"]) for record in answer.json["records"]}
            self.reads.append((claim, f"{replica.label} at {answer.began:.2f}", shown, before, after + LARGEST_BATCH, selects))
        return answer

    def repeat(self, work, pause):
        def loop():
            while self.going:
                work()
                time.sleep(pause)
        self.threads.append(spawn(loop))

    def go_on(self, *readers):
        self.repeat(lambda: self.write(4), 0.1)
        for replica in readers:
            self.repeat(lambda replica=replica: self.look(replica), 0.7)

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def judge(self, replicas, claim="one-instant"):
        """Call it once the fleet has converged."""
        sequence, end = Sequence(self.writes), len(self.writes)
        for its_claim, where, shown, at_least, at_most, selects in self.reads:
            wrong = sequence.objection(shown, at_least, at_most, selects)
            self.trial.check(its_claim, not wrong, f"{where}: {wrong}")
        for replica in replicas:
            shown = {r["id"]: summary(r["body"]) for r in self.scan(replica).json["records"]}
            wrong = sequence.objection(shown, end, end)
            self.trial.check(claim, not wrong, f"{replica.label} in the end: {wrong}")
        torn = {**sequence.after(end), **{i: body for i, body in sequence.after(end // 2).items() if i < f"{self.records // 2:05}"}}
        self.trial.check("checker", sequence.objection(torn, 0, end), "ranges of keys from two instants passed for one")
