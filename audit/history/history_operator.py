"""What check-history does in an operator's place: the runbook's procedures under load, and accepting a loss that it has caused itself."""
import contextlib
import shutil
import subprocess
import time

from common import holds, log_of
from fleet import FAULTS, HOST, LAUNCHER, encode
from history_oracle import LOG_DAMAGE, join, split

CLEAN_EXITS = (0, 143)


def tideline(*words):
    return subprocess.run([LAUNCHER, *words], capture_output=True, text=True, errors="replace")


def ask(node, *words):
    return tideline(*words, "--url", f"{HOST}:{node.http_port}")


def last_life(node):
    """What it has logged since it last started."""
    return log_of(node).rpartition("started Tideline")[2] if node.log.exists() else ""


def linked_depots(status):
    return {link["peer"] for link in status["links"] if link["up"] and link["peer"].startswith("depot")}


class Operator:
    def __init__(self, rig):
        self.rig, self.history = rig, rig.history

    # The runbook

    @contextlib.contextmanager
    def applications_stopped(self, node):
        with contextlib.ExitStack() as stopped:
            for writer in node.writers:
                stopped.enter_context(writer)
            yield

    @contextlib.contextmanager
    def attending(self, node):
        """No trap is set meanwhile, since one that stopped it would not be sprung until the operator had given up."""
        node.attended = True
        try:
            time.sleep(0.1)
            node.ok("GET", "/v1/status", timeout=3)
            yield
        finally:
            node.attended = False

    def replace(self, node, stop_applications):
        """Wipes it only if `--until-synced` passes and it then stops cleanly, having handed over what any applications wrote meanwhile. Returns whether it did."""
        with self.attending(node), self.applications_stopped(node) if stop_applications else contextlib.nullcontext():
            began = self.history.now()
            passed = ask(node, "status", "--until-synced", "15s").returncode == 0
            self.rig.note("synced" if passed else "not-synced", node, start=began)
            if not passed or not (process := node.process):
                return False
            self.rig.kill(node, gently=True)
            if process.returncode not in CLEAN_EXITS or not stop_applications and "not handed over" in last_life(node):
                self.rig.note("left-writes", node, code=process.returncode)
                return False
            self.rig.note("left", node)
            shutil.rmtree(node.data)
            self.rig.note("harmed", node, how="runbook", copied=None)
            subprocess.run(["sync", "-f", node.disk], check=True)
            return True

    def retire_train(self, train):
        """It is then added again, under the same name. Returns the depot that it had, if it was retired."""
        depots = linked_depots(train.ok("GET", "/v1/status", timeout=3))
        if self.replace(train, stop_applications=True) and depots:
            depot = self.rig.fleet.named[min(depots)]
            with contextlib.suppress(*FAULTS):
                depot.call("DELETE", f"/v1/fleet/{train.name}", timeout=3)
            return depot

    # Accepting a loss

    def accept_losses(self):
        """With everything healed. A replica that waits for any other reason is left waiting, and so fails the run."""
        with contextlib.suppress(*FAULTS):
            statuses = {node.name: node.status() for node in self.rig.nodes}
            for node in self.rig.nodes:
                if statuses[node.name]["state"] != "current" and (gone := self.destroyed_for(node, statuses)):
                    self.accept_loss(node, gone, statuses[node.name])

    def destroyed_for(self, node, statuses):
        """The writes that it has a right to be waiting for, that were on a disk which this run harmed, and that no replica holds."""
        status = statuses[node.name]
        suspects = self.on_harmed_disk(node.name, LOG_DAMAGE) if status["state"] == "restoring" else {}
        in_reach = linked_depots(status).union(*(linked_depots(statuses[depot]) for depot in linked_depots(status)))
        for name in statuses:  # any other would be heard to come back without them, which must end the wait
            if name.startswith("depot") and name not in in_reach | {node.name} and f'"{name}"' in encode(status.get("waiting_for")):
                suspects = join(suspects, self.on_harmed_disk(name))
        tags = [f"{clock}:{tick}" for clock, tick in suspects.items()]
        return [tag for tag in tags if not any(holds(other, tag, 0) for other in self.rig.nodes)]

    def on_harmed_disk(self, name, harms=None):
        """What that replica is known to have held when its disk was harmed in one of those ways, unless it has given that up since."""
        held, at_risk, earlier = {}, {}, []
        for event in self.history[:]:
            if event.get("node") != name:
                continue
            tags = [line["tag"] for line in event.get("lines", []) if "tag" in line] + event.get("said", {}).get("newest", []) + [event.get("tag")]
            held = join(held, dict(map(split, filter(None, tags))))
            if event.get("what") == "harmed" and (harms is None or event["how"] in harms):
                at_risk = join(at_risk, held)
            elif event.get("what") == "harmed" and event["how"] != "damage-store" or event.get("what") == "accepted" and harms:
                copied = event["copied"][1] if event.get("how") == "old" else -1  # an old copy still waits for what it did then
                held, at_risk = {}, next((then for time, then in reversed(earlier) if time < copied), {})
            if event["kind"] == "fault":
                earlier.append((event["end"], at_risk))
        return at_risk

    def accept_loss(self, node, gone, status):
        """If it is refused, what `salvage/` has is saved first. That is not imported, since each value must name one write."""
        self.rig.note("accepting", node, gone=gone, waiting_for=status.get("waiting_for"))
        done, salvaged = ask(node, "accept-loss"), None
        if done.returncode:
            with node.busy:
                self.rig.kill(node, gently=True)
                salvaged = len(tideline("salvage", node.data).stdout.splitlines())
                self.rig.revive(node)
            done = ask(node, "accept-loss")
        self.rig.note("accepted", node, code=done.returncode, salvaged=salvaged, log=(done.stdout + done.stderr)[-400:])
