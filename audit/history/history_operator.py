"""What check-history does in an operator's place: the runbook's procedures under load, and accepting a loss that it has caused itself."""
import contextlib
import shutil
import subprocess
import time

from common import attempt, holds, log_of
from fleet import FAULTS, HOST, LAUNCHER, until
from history_oracle import DESTROYING, REPLACED, join, split

CLEAN_EXITS = (0, 143)


def tideline(*words, launcher=LAUNCHER):
    return subprocess.run([launcher, *words], capture_output=True, text=True, errors="replace")


def ask(node, *words):
    return tideline(*words, "--url", f"{HOST}:{node.http_port}", launcher=node.launcher)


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
            self.try_to_retire(train, depot)
            return depot

    def try_to_retire(self, node, depot):
        """Among other faults. A call that got no answer may have taken effect."""
        answer = attempt(depot.call, "DELETE", f"/v1/fleet/{node.name}", timeout=3)
        if isinstance(answer, Exception) or answer.status < 300:
            self.rig.note("retired", node)

    def other_depot(self, node):
        return next(other for other in self.rig.in_service() if other.role == "depot" and other is not node)

    def retire(self, node):
        done = ask(self.other_depot(node), "fleet", "--retire", node.name)
        self.rig.note("retired", node, code=done.returncode, log=(done.stdout + done.stderr)[-400:])

    def revoke(self, node):
        """With TLS, its key is revoked through another depot, and its name is given a new one."""
        if authority := self.rig.authority:
            depot = self.other_depot(node)
            before = depot.status()["revoked_certificates"]
            tideline("certs", "revoke", "--dir", authority, node.name).check_returncode()
            shutil.copy(authority / "revoked.pem", depot.tls)
            until(lambda: depot.status()["revoked_certificates"] > before, 20, f"{depot.name} did not take a revocation")
            shutil.rmtree(node.tls)
            self.rig.issue(LAUNCHER, node)
            self.rig.note("revoked", node)

    def see_synced(self, node):
        """The last step of most procedures. In a fleet with no other fault it must pass."""
        began, done = self.history.now(), ask(node, "status", "--until-synced", "60s")
        self.rig.note("finished", node, start=began, code=done.returncode, log=(done.stdout + done.stderr)[-600:])

    # Accepting a loss

    def accept_losses(self):
        """With everything healed. A replica that waits for any other reason is left waiting, and so fails the run."""
        with contextlib.suppress(*FAULTS):
            for node in self.rig.in_service():
                status = node.status()
                if (status["state"] != "current" or status.get("parked_writes")) and (gone := self.destroyed_for(node, status)):
                    self.accept_loss(node, gone, status)

    def destroyed_for(self, node, status):
        """The writes that it has a right to be waiting for, that no replica holds, and of which this run has destroyed every copy.

        A write is in its holder's outbox until two depots have it and the holder's store has too. So damage to a log destroys none."""
        harms = [event for event in self.history[:] if event.get("what") == "harmed" and event["how"] in DESTROYING]
        depots_lost = len({harm["node"] for harm in harms if harm["node"].startswith("depot")}) >= 2
        outbox_lost = {harm["node"] for harm in harms if harm["how"] == "lose-outbox"}
        suspects = self.on_harmed_disk(node.name, ["damage-store"] * depots_lost + ["lose-outbox"] * (node.name in outbox_lost))
        if status.get("parked_writes") and (depots_lost or outbox_lost):  # their needs may be what was destroyed
            for name in {harm["node"] for harm in harms}:
                suspects = join(suspects, self.on_harmed_disk(name, DESTROYING))
        tags = [f"{clock}:{tick}" for clock, tick in suspects.items()]
        return [tag for tag in tags if not any(holds(other, tag, 0) for other in self.rig.in_service())]

    def on_harmed_disk(self, name, harms):
        """What that replica is known to have held when its disk was harmed in one of those ways, unless it has given that up since."""
        held, at_risk, earlier = {}, {}, []
        for event in self.history[:]:
            if event.get("node") != name:
                continue
            tags = [line["tag"] for line in event.get("lines", []) if "tag" in line] + event.get("said", {}).get("newest", []) + [event.get("tag")]
            held = join(held, dict(map(split, filter(None, tags))))
            if event.get("what") == "harmed" and event["how"] in harms:
                at_risk = join(at_risk, held)
            elif event.get("what") == "harmed" and event["how"] in REPLACED or event.get("what") == "accepted":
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
        ask(node, "accept-loss", "--discard-salvage")
        self.rig.note("accepted", node, code=done.returncode, salvaged=salvaged, log=(done.stdout + done.stderr)[-400:])
