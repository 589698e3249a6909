"""Sets up the fleet, and takes it through rounds of load, faults and healing."""
import copy
import types

import own_disks
from common import *
from rogue import secure
from strict_clients import Clients
from strict_counters import CounterClients
from strict_faults import FAULT_SETS, NEED_ROOT, Faults
from strict_files import GRACE, FileClients
from strict_replaces import ReplacingClients
from strict_scopes import SCOPES

D, T = "depot-{}".format, "train-{}".format
LAYOUTS = {  # each replica, and those that it dials
    "pair": {D(1): [], D(2): [D(1)], T(1): [D(1), D(2)], T(2): [D(2), D(1)], T(3): [D(1)]},
    "chain": {D(1): [], D(2): [D(1)], D(3): [D(2)], D(4): [D(3)], T(1): [D(1), D(4)], T(2): [D(4), D(2)]},
    "star": {D(1): [], T(1): [D(1)], T(2): [D(1), T(3)], T(3): [D(1), T(2)]},
    "mesh": {D(1): [], D(2): [D(1)], D(3): [D(1), D(2)], T(1): [D(1), D(2), D(3)], T(2): [D(3), D(1)]},
    "yard": {D(1): [], D(2): [D(1)], T(1): [D(1), T(2)], T(2): [D(2), T(3)], T(3): [D(1), D(2), T(1)]},
}
MORE_CLIENTS = dict(counters=CounterClients, files=FileClients, replaces=ReplacingClients)
JAVA_OPTIONS = "-Xmx400m -XX:TieredStopAtLevel=1"
DISK_MIB = 400
BALLAST_MBIT = 24


def mount_own_disks(fleet, mib=DISK_MIB):
    for node in fleet.replicas:
        place = types.SimpleNamespace(dir=fleet.dir, replicas=[])
        node.device = own_disks.Replica(place, node.name, node.role).use_disk("ext4", mib)
        node.data = node.device.data


def keep_logs_and_unmount(fleet, folder):
    for log in fleet.dir.glob("*.log"):
        shutil.copy(log, folder)
    for mount in filter(os.path.ismount, fleet.dir.iterdir()):
        own_disks.works("umount", "-l", mount)


def scope_flags(node):
    return [word for text in node.scope or () for word in ("--scope", text)]


def agree(fleet, deadline):
    """Waits until the full replicas are equal, the scoped trains equal them within their scopes, and files are in place. Returns the seconds that took."""
    began, full = now(), copy.copy(fleet)
    full.replicas = [node for node in fleet.replicas if not node.scope]

    def equals_a_depot(train):
        url = "/v1/digest?" + urllib.parse.urlencode([("scope", text) for text in train.scope])
        answers = [node.call("GET", url) for node in (train, full.replicas[0])]
        return all(a.status == 200 for a in answers) and answers[0].json()["digest"] == answers[1].json()["digest"]
    for node in (node for node in fleet.replicas if node.scope):
        until(lambda: (s := node.status())["state"] == "current" and not s["unsent_writes"] and not s["parked_writes"], deadline - now(), f"{node.name} did not rest", 0.2)
    full.converge(deadline - now())
    for node in (node for node in fleet.replicas if node.scope):
        until(lambda: equals_a_depot(node), deadline - now(), f"{node.name} did not equal a depot", 0.2)
    until(lambda: not any((s := node.status()).get("unsent_files") or s.get("underreplicated_files") for node in fleet.replicas),
          deadline - now(), "the files were not in place", 0.5)
    return now() - began


class Rig:
    def __init__(self, fleet, options):
        self.fleet, self.nodes, self.options, self.random = fleet, fleet.replicas, options, random.Random(options.seed)
        self.clients = Clients(fleet, options.seed)
        self.clients.more = [kind(self.clients) for name, kind in MORE_CLIENTS.items() if name in options.features]
        self.faults = Faults(fleet, self.clients.note, BALLAST_MBIT * options.ballast)
        self.serve, fleet.processes.serve = fleet.processes.serve, self.launch
        if options.tls:
            secure(fleet, flags=())
        for node in self.nodes:
            node.env, node.disk = {}, 0  # the disk's number rises when it is replaced
            node.launcher = options.previous or LAUNCHER
            is_scoped = "scopes" in options.features and node.role == "train" and node.name != T(1)
            node.scope = SCOPES[int(node.name[-1]) % 2] if is_scoped else None
        if NEED_ROOT.intersection(options.faults):
            mount_own_disks(fleet)
        for relay in fleet.relays:
            self.record_changes_of(relay)

    def launch(self, _program, flags, log, cpus):
        node = self.fleet.named[flags[flags.index("--name") + 1]]
        if node.disk or node.life >= 0 and self.random.random() < 0.7:  # a new disk always gets the new build
            node.launcher = LAUNCHER
        self.clients.note("start", node, disk=node.disk, scope=node.scope, launcher=str(node.launcher))
        trains = {f"{HOST}:{relay.port}" for relay in self.fleet.relays if relay.ends[1].role == "train"}
        flags = ["--neighbour" if value in trains else flag for flag, value in zip(flags, flags[1:] + [""])]
        return self.serve(node.launcher, flags + scope_flags(node), log, node.env | {"TIDELINE_JAVA_OPTS": JAVA_OPTIONS}, cpus)

    def record_changes_of(self, relay):
        change, lock = relay.set, threading.Lock()

        def change_and_note(mode=None, mbit=None):
            with lock:
                t0 = now()
                change(mode, mbit)
                self.clients.note("link", None, t0=t0, ends=[end.name for end in relay.ends], mode=relay.mode)
        relay.set = change_and_note
        relay.set()

    def start(self):
        self.fleet.start()
        self.nodes[0].ok("PUT", "/v1/indexes/k/by-a", {"fields": ["a"]})
        if self.options.ballast:
            for _ in range(6):
                self.clients.ballast(self.nodes[0], self.random, 200)
            agree(self.fleet, now() + 60)
            for node in self.nodes:
                node.set_links(mbit=BALLAST_MBIT)
                thread(self.clients.loop, self.clients.ballast, node, random.Random(self.random.random()))
        self.clients.start()
        if "disks" in self.options.faults and not self.options.control:
            time.sleep(2)
            each(self.faults.keep_copies, self.nodes)

    def strike(self):
        kinds, r = [kind for name in self.options.faults for kind in FAULT_SETS[name]], self.random
        self.clients.writing, end, workers = True, now() + self.options.seconds, {}
        while now() < end:
            time.sleep(r.uniform(0.5, 3))
            node = r.choice(self.nodes)
            if not self.options.control and not (node in workers and workers[node].is_alive()):
                workers[node] = thread(self.faults.strike, node, r.choice(kinds), random.Random(r.random()))
        self.clients.writing = False
        for worker in workers.values():
            worker.join()

    def converge(self, deadline):
        """A digest may be the first read to meet a damaged block. The repair then has the rest of the minute."""
        while "store that is damaged" in str(took := attempt(agree, self.fleet, deadline)) and now() < deadline:
            time.sleep(0.5)
        return took

    def heal(self):
        """Returns whether the fleet converged."""
        for node in self.nodes:
            node.heal()
            if error := attempt(node.need_alive):
                self.clients.note("trouble", node, why=explain(error))
                node.kill()
                attempt(node.start)
        attempt(until, lambda: not self.clients.busy, 30, "")
        took = self.converge(now() + 60)
        converged = isinstance(took, float)
        time.sleep(3)  # for live queries and acknowledgements
        self.clients.note("rest", None, converged=converged, why=str(took))
        for node in self.nodes:
            self.clients.read_everything(node, final=converged)
        return converged


def record(options, folder):
    flags = ["--fleet", "strict"] + ["--log-retention", "10s", "--reclaim-after", "10s"] * options.short
    flags += ["--file-grace", f"{GRACE}s"] * ("files" in options.features)
    layout = [(name, name.partition("-")[0], dials) for name, dials in LAYOUTS[options.layout].items()]
    folder.mkdir(parents=True, exist_ok=True)
    with Fleet(layout, flags=flags) as fleet:
        try:
            rig = Rig(fleet, options)
            rig.start()
            for _ in range(options.rounds):
                rig.strike()
                if not rig.heal():
                    break
            (folder / "history.json").write_text(json.dumps(rig.clients.stop()))
        finally:
            keep_logs_and_unmount(fleet, folder)
