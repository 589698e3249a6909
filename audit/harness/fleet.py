"""Real replica processes, known only by their flags, their ports and their data folders."""
import hashlib
import os
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness.launcher import Processes, has_flag
from harness.link import Link
from harness.web import call, ndjson

TIDELINE = os.environ.get("AUDIT_TIDELINE", str(Path(__file__).resolve().parents[2] / "bin" / "tideline"))
PREVIOUS = os.environ.get("AUDIT_PREVIOUS")  # bin/tideline of the previous release
CONVERGENCE_SECONDS = 60


def until(condition, seconds, pause=0.05):
    deadline = time.time() + seconds
    while not (outcome := condition()) and time.time() < deadline:
        time.sleep(pause)
    return outcome


def command(*arguments, seconds=60):
    return subprocess.run([TIDELINE, *map(str, arguments)], capture_output=True, text=True, timeout=seconds)


class Replica:
    def __init__(self, fleet, label, role, flags):
        self.fleet, self.label, self.name, self.role, self.flags = fleet, label, label, role, list(flags)
        port = 14000 + 2 * len(fleet.replicas)
        self.http, self.listen = (fleet.host, port), (fleet.host, port + 1)
        self.program, self.data = TIDELINE, fleet.folder / label
        self.output = fleet.folder / f"{label}.out"
        self.links, self.environment, self.disk, self.process = {}, {}, f"{label}#0", None
        self.may_found = role == "depot"  # for one start

    def dials(self, *peers):
        """A train dials another train as a neighbour. Such a link is noted apart, since it can vouch for no state."""
        for peer in peers:
            def note(passable, to=peer):
                self.fleet.note("neighbour" if self.is_neighbour(to) else "link", replica=self.label, peer=to.label, passable=passable)
            self.links[peer] = Link(self.fleet.host, peer.listen, note)
            note(True)
        return self

    def is_neighbour(self, peer):
        return self.role == peer.role == "train"

    def arguments(self):
        flags = ["--name", self.name, "--role", self.role, "--data", self.data, "--http", "%s:%d" % self.http]
        flags += ["--listen", "%s:%d" % self.listen] if self.role == "depot" or any(map(self.is_neighbour, self.links)) else []
        for peer, link in self.links.items():
            flags += ["--neighbour" if self.is_neighbour(peer) else "--peer", link.address]
        if self.may_found and has_flag(self.program, "--new-fleet"):
            flags.append("--new-fleet")
        return [str(flag) for flag in flags + self.flags]

    def launch(self, arguments=None):
        flags = self.arguments() if arguments is None else arguments
        self.process = self.fleet.processes.serve(self.program, flags, self.output, self.environment)
        self.may_found = False
        return self

    def answers(self):
        until(lambda: self.process.poll() is not None or self.get("/health").status, 60)
        return self.process.poll() is None

    def start(self):
        if not self.launch().answers():
            raise RuntimeError(f"{self.label} did not start: {self.output.read_text()[-600:]}")
        self.fleet.note("process", replica=self.label, running=True)
        return self

    def kill(self, how=signal.SIGKILL):
        self.fleet.note("process", replica=self.label, running=False)
        return self.fleet.processes.end(self.process, how, 60)

    def pause(self):
        self.fleet.note("process", replica=self.label, running=False)
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)
        self.fleet.note("process", replica=self.label, running=True)

    def copy_disk(self):
        return shutil.copytree(self.data, self.fleet.folder / f"{self.label}-copy-{time.time_ns()}")

    def lose_disk(self, replacement=None):
        self.kill()
        self.fleet.note("destroyed", disk=self.disk)
        self.disk += "'"
        shutil.rmtree(self.data)
        if replacement:
            shutil.copytree(replacement, self.data)
        return self

    def founding_again(self):
        """An operator takes the fleet for lost, and gives this depot --new-fleet once more."""
        self.may_found = True
        return self

    def call(self, method, path, body=None, strict=False, **options):
        """What a restoring replica holds is on trial too, so a read that it withholds is asked again, unless `strict`."""
        answer = call(self.http, method, path, body, **options)
        is_read = method == "GET" or path.startswith("/v1/query")
        if is_read and not strict and (answer.status, answer.state) == (503, "restoring") and b"allow_partial" in answer.raw:
            return call(self.http, method, path + ("&" if "?" in path else "?") + "allow_partial=true", body, **options)
        return answer

    def get(self, path, **options):
        return self.call("GET", path, **options)

    def batch(self, lines, query=""):
        return self.call("POST", "/v1/batch" + query, ndjson(lines))

    def save(self, lines, query=""):
        answer = self.batch(lines, query)
        if answer.status != 200:
            raise RuntimeError(f"{self.label} did not take a valid batch: {answer}")
        return answer.json["tags"]

    def status(self):
        return self.get("/v1/status").json

    def logged(self, text):
        return self.output.read_text().count(text)

    def state(self):
        return self.get("/health").state

    def shows(self, tag, seconds=CONVERGENCE_SECONDS):
        return self.get(f"/v1/clocks?wait_for={tag}&timeout={seconds}s", timeout=seconds + 30).status == 200

    def fingerprint(self):
        """The checker's own hash of the export: the replica's digest is one of the things on trial."""
        export = self.get("/v1/export")
        return hashlib.sha256(export.raw).hexdigest() if export.status == 200 else f"no export from {self.label}"


class Fleet:
    def __init__(self, folder):
        # A loopback address of its own lets every fleet use the same ports.
        self.host = "127.%d.%d.%d" % tuple(random.SystemRandom().randrange(1, 255) for _ in range(3))
        self.folder, self.replicas, self.history, self.processes = folder, [], [], Processes()

    def note(self, kind, **facts):
        self.history.append({"kind": kind, "at": time.time(), **facts})

    def depot(self, label, *flags):
        self.replicas.append(Replica(self, label, "depot", flags))
        return self.replicas[-1]

    def train(self, label, *flags):
        self.replicas.append(Replica(self, label, "train", flags))
        return self.replicas[-1]

    def start(self, *replicas):
        replicas = replicas or self.replicas
        for replica in replicas:
            replica.launch()
        for replica in replicas:
            if not replica.answers():
                raise RuntimeError(f"{replica.label} did not start: {replica.output.read_text()[-600:]}")
            self.note("process", replica=replica.label, running=True)
        if not until(lambda: all(replica.state() == "current" for replica in replicas), CONVERGENCE_SECONDS):
            raise RuntimeError(f"a new fleet is not current: {[(r.label, r.state()) for r in replicas]}")

    def heal(self):
        for replica in self.replicas:
            for link in replica.links.values():
                link.heal()

    def running(self):
        return [replica for replica in self.replicas if replica.process and replica.process.poll() is None]

    def stop(self):
        for replica in self.running():
            replica.kill()

    def close(self):
        self.stop()
        self.processes.close()


def converged(replicas):
    def alike():
        return (all(replica.state() == "current" for replica in replicas)
                and len({replica.fingerprint() for replica in replicas}) == 1)
    return until(alike, CONVERGENCE_SECONDS, pause=0.5)
