"""Clients that write and read on every replica, and record all that they send and get back.

A *run* is one client's unbroken sequence of batches. Each adds numbered ledger records, which are never overwritten, and
then sets the run's *head*: how far it has got, and the heads that its replica showed before. A client that is left in
doubt starts a new run.
"""
import itertools
import json
import random
import time

from harness.link import spawn
from harness.web import line

BATCH = 5
BURST = 5000


def heads_in(records):
    return {r["id"]: r["body"]["count"] for r in records}, {r["id"]: r["body"]["saw"] for r in records}


def survey(export):
    """Reduces an export to its heads and, for each run, how many ledger records there are and the highest."""
    ledger, heads, wrong = {}, [], 0
    for text in export.splitlines():
        if b'"ballast"' not in text:
            record = json.loads(text)
            if record["collection"] == "heads":
                heads.append(record)
            elif record["collection"] == "ledger":
                run, number = record["id"].split("/")
                count, highest = ledger.get(run, (0, 0))
                ledger[run] = count + 1, max(highest, int(number))
                wrong += record["body"] != {"of": record["id"]} or record["conflicts"] != {}
    counts, saw = heads_in(heads)
    return {"heads": counts, "saw": saw, "ledger": ledger, "wrong": wrong}


class Load:
    def __init__(self, trial):
        self.fleet, self.seed = trial.fleet, trial.random.random()
        self.runs, self.threads, self.going = itertools.count(), [], True
        for replica in self.fleet.running():
            self.join(replica)

    def join(self, replica):
        self.threads += [spawn(client, replica) for client in (self._write, self._read, self._burst)]

    def stop(self):
        self.going = False
        for thread in self.threads:
            thread.join()

    def look(self, replica, whole, final=False):
        disk = replica.disk
        answer = replica.get("/v1/export" if whole else "/v1/records/heads?limit=10000")
        seen = {}
        if answer.status == 200:
            seen = survey(answer.raw) if whole else dict(zip(("heads", "saw"), heads_in(answer.json["records"])))
        self._note("read", replica, disk, answer, final=final, **seen)
        return seen.get("heads", {}) if replica.disk == disk else {}

    def _note(self, kind, replica, disk, answer, **facts):
        self.fleet.note(kind, replica=replica.label, name=replica.name, disk=disk, status=answer.status, state=answer.state,
                        began=answer.began, ended=answer.ended, **facts)

    def _write(self, replica):
        chance, run, count, process = random.Random(f"{self.seed}{replica.label}"), None, 0, None
        while self.going:
            time.sleep(0.08)
            if process is not replica.process:
                run, process = None, replica.process
            disk, saw = replica.disk, self.look(replica, whole=False)
            if process.poll() is not None:
                continue
            if run is None:
                run, count = f"{replica.label}.{next(self.runs)}", 0
            ids = [f"{run}/{n}" for n in range(count + 1, count + BATCH + 1)]
            count += BATCH
            lines = [line("put", "ledger", i, {"of": i}) for i in ids] + [line("put", "heads", run, {"count": count, "saw": saw})]
            confirm = chance.random() < 0.2
            answer = replica.batch(lines, "?wait_for=peer&timeout=300ms" if confirm else "")
            saved = answer.status in (200, 202)
            self._note("write", replica, disk, answer, run=run, count=count, tags=answer.json["tags"] if saved else [],
                       on_peer=confirm and answer.status == 200)
            run = run if saved else None

    def _read(self, replica):
        for turn in itertools.count():
            if not self.going:
                return
            self.look(replica, whole=turn % 12 == 0)
            time.sleep(0.25)

    def _burst(self, replica):
        """Large batches on shared records, so that backlogs take the bulk paths and hold conflicts."""
        chance = random.Random(f"{self.seed}{replica.label} bursts")
        while self.going:
            time.sleep(0.5)
            if chance.random() < 0.08:
                disk = replica.disk
                answer = replica.batch(line("patch", "ballast", str(int(3000 * chance.random() ** 3)), {f"f{n % 3}": n},
                                            merge="keep" if n % 3 else "latest") for n in range(BURST))
                self._note("write", replica, disk, answer, tags=answer.json["tags"] if answer.status == 200 else [])
