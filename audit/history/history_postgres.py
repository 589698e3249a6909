"""The PostgreSQL mirror in check-history: a real server and `tideline mirror postgres`, each of which is killed now and then.

The tables are read at one instant with their checkpoint. That is recorded as a read at the replica and the time that the checkpoint names,
so the oracle holds the rows to every promise about reads. At rest, all the tables must equal the export.
"""
import contextlib
import decimal
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from common import attempt, reach, reached
from fleet import HOST, LAUNCHER, free_port, path, thread
from history_clients import AWKWARD, LAST, summary
from history_faults import Rig
from history_oracle import SLACK

WATCHED = ["hot", "skewed", "stock"]
AWKWARD_IDS = ["'; DROP TABLE hot; --", 'a"b', "a\\", "NULL", "{a,b}", "$1 ? %s", "ü🚂", " a\n"]
AWKWARD_VALUES = [*AWKWARD_IDS, None, 10 ** 40 + 1, 0.1, [[], {}], {"')": "\\u0000"}]
PATIENCE_AT_REST = 60
FAULT_SECONDS = 15
# So that no process outlives the thread that started it.
AS_POSTGRES, AS_OURSELVES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=QUIT"], ["setpriv", "--pdeathsig=KILL"]


class Office:
    def __init__(self, rig: Rig, chance: random.Random, writing: threading.Event):
        self.rig, self.history, self.random, self.writing = rig, rig.history, chance, writing
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
        reached(self.programs, "PostgreSQL is not installed")
        self.folder, self.port, self.closed, self.busy = Path(tempfile.mkdtemp(prefix="tideline-office-")), free_port(), threading.Event(), threading.Lock()
        self.env = {name: text for name, text in os.environ.items() if name != "LD_PRELOAD" and not name.startswith(("PG", "TIDELINE_"))}
        full = [node for node in rig.in_service() if not node.scope]
        self.replicas = {f"{HOST}:{node.http_port}": node for node in chance.sample(full[:4], 4)}  # the depots, and a train
        self.processes: dict[str, subprocess.Popen] = {}
        shutil.chown(self.folder, "postgres")
        subprocess.run([*AS_POSTGRES, self.programs / "initdb", "-NA", "trust", "-E", "UTF8", "--no-locale", self.folder], env=self.env, check=True, capture_output=True)
        self.threads = [thread(self.tend)]
        reach(self.read_tables, 120, "the mirror made no tables", 0.5)
        self.threads.append(thread(self.watch))

    def start(self, name: str) -> None:
        command = ([*AS_POSTGRES, self.programs / "postgres", "-D", self.folder, "-h", HOST, "-p", str(self.port), "-k", ""] if name == "postgres" else
                   [*AS_OURSELVES, LAUNCHER, "mirror", "postgres", "--to", f"jdbc:postgresql://{HOST}:{self.port}/postgres?user=postgres", "--scope", "*", "--url", *self.replicas])
        with open(self.rig.fleet.dir / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, env=self.env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self, name: str) -> None:
        """The server then ends with no checkpoint of its own, and must recover."""
        self.processes[name].send_signal(signal.SIGQUIT if name == "postgres" else signal.SIGKILL)
        self.processes[name].wait()

    def tend(self) -> None:
        self.start("postgres")
        self.start("mirror")
        while not self.closed.wait(0.5):
            if (code := self.processes["mirror"].poll()) is not None:
                self.compared("a mirror that runs", f"exit {code}: {(self.rig.fleet.dir / 'mirror.log').read_text()[-300:]}")
                self.start("mirror")
            with self.busy:
                if self.writing.is_set():
                    self.write_awkward_record()
            if self.writing.is_set() and self.random.random() < 0.5 / FAULT_SECONDS:
                self.kill(name := self.random.choice(list(self.processes)))
                self.history.add({"kind": "killed", "what": name})
                self.start(name)
        for name in self.processes:
            self.kill(name)

    def write_awkward_record(self) -> None:
        r = self.random
        body = None if r.random() < 0.2 else {r.choice(AWKWARD_IDS[:5]): r.choice(AWKWARD_VALUES)}
        if (node := r.choice(list(self.replicas.values()))).running and not node.attended:
            attempt(node.call, "PUT" if body else "DELETE", path(AWKWARD, r.choice(AWKWARD_IDS)), body, 1)

    def select(self, query: str) -> dict | list | None:
        done = subprocess.run([self.programs / "psql", "-XAt", "-h", HOST, "-p", str(self.port), "-U", "postgres", "-c", query], env=self.env, capture_output=True)
        return json.loads(done.stdout, parse_float=decimal.Decimal) if done.stdout.strip() and not done.returncode else None

    def read_tables(self, wanted: list[str] | None = None) -> dict | None:
        """The checkpoint's row, with the `rows` of those tables, by one statement."""
        listing = "SELECT json_agg(collection ORDER BY collection) FROM _tideline_tables"
        names = self.select(listing) or []
        rows = " UNION ALL ".join(f"SELECT '{name}' AS collection, * FROM \"{name}\"" for name in names if name in (wanted or names))
        found = self.select(f"SELECT to_json(m) FROM (SELECT replica, replica_state, extract(epoch FROM as_of) AS as_of, ({listing}) AS names, "
                            f"(SELECT coalesce(json_agg(r), '[]') FROM ({rows}) r) AS rows FROM _tideline_mirrors) m")
        return found if found and found["names"] == names else None

    def watch(self) -> None:
        last = None
        while not self.closed.wait(1):
            if (tables := self.read_tables(WATCHED)) and tables["as_of"] != last:
                last, moment = tables["as_of"], float(tables["as_of"]) - self.history.began_wall
                if 0 < moment < self.history.now():  # unless that replica's clock was wrong
                    self.record(tables, moment)

    def record(self, tables: dict, moment: float) -> None:
        node = self.replicas[tables["replica"].rstrip("/").rpartition("/")[2]]
        since = itertools.takewhile(lambda event: event["kind"] != "fault" or event["end"] > moment, reversed(self.history[:]))
        stops = [event["end"] - 0.001 for event in since if event.get("what") == "stopped" and event["node"] == node.name]
        records = [summary(row["collection"], row) | {"by": [[row["tag"], row["written_by"]]]} for row in tables["rows"]]
        self.history.add({"kind": "read", "what": "sync", "tables": True, "node": node.name, "start": moment - SLACK, "end": min(stops, default=self.history.now()),
                          "status": 200, "state": tables["replica_state"], "wait": None, "low": "", "high": LAST, "covers": WATCHED, "issued": None, "reset": False,
                          "records": sorted(records, key=lambda record: record["key"])})

    def pause(self) -> None:
        with self.busy:
            pass

    def survey(self) -> None:
        def by_key(records: list[dict]) -> dict:
            return {(record["collection"], record["id"]): [record[part] for part in ("body", "conflicts", "tag")] for record in records if record["collection"] != "tideline-indexes"}
        deadline, differing = self.history.now() + PATIENCE_AT_REST, None
        while differing != [] and self.history.now() < deadline:
            time.sleep(1)
            export = by_key([json.loads(line, parse_float=decimal.Decimal) for line in self.rig.in_service()[0].call("GET", "/v1/export").raw.splitlines()])
            tables = by_key((self.read_tables() or {"rows": []})["rows"])
            differing = [f"{key}: the export has {str(export.get(key))[:250]}, and the table {str(tables.get(key))[:250]}" for key in export | tables if export.get(key) != tables.get(key)]
        self.compared([], differing[:3])

    def compared(self, wanted: object, got: object) -> None:
        self.history.add({"kind": "compared", "node": "the office", "what": "tables", "wanted": wanted, "got": got})

    def close(self) -> None:
        self.closed.set()
        for worker in self.threads:
            worker.join()
        with contextlib.suppress(OSError):
            shutil.rmtree(self.folder)
