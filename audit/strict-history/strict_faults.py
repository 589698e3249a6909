"""The faults. Each strikes one replica, and has undone what it can when it returns. Several run at once, on different replicas."""
import glob

from common import *
from diskfaults import cli, overwrite, used_bytes
from strict_scopes import SCOPES

FAULT_SETS = {  # methods of Faults, each listed as often as it should be drawn
    "plain": ["kill", "kill", "restart", "pause", "tunnel", "tunnel", "link", "flap", "slow", "tunnel_kill", "tunnel_kill"],
    "transfers": ["ambush"] * 8,
    "power": ["power", "tunnel_power"] * 3,
    "full": ["full"] * 4,
    "disks": ["wipe", "backup", "copy"],
    "damage": ["damage_log", "damage_store", "damage_outbox"],
    "clocks": ["clock"] * 2,
    "rot": ["rot_files"] * 4,
    "rescope": ["rescope"] * 4,
}
NEED_ROOT = {"power", "full"}
CUTS = ["reset", "blackhole"]


def linger(r):
    time.sleep(r.choice([0.3, 1, 3, 6, 13, 18]))


def command(*words):
    done = cli(*words)
    need(done.returncode == 0, f"tideline {words[0]} failed: {done.stderr[-300:]}")


def sync(node):
    """Keeps a later power cut from undoing what the harness itself did to the disk."""
    subprocess.run(["sync", "-f", node.data.parent], check=True)


class Faults:
    def __init__(self, fleet, note, usual_mbit):
        self.fleet, self.note, self.usual_mbit = fleet, note, usual_mbit
        self.harming = threading.Lock()

    def strike(self, node, kind, r):
        """Only one disk is harmed at a time, until its replica is current again, so a write on two disks must survive."""
        harms = kind in FAULT_SETS["disks"] + FAULT_SETS["damage"]
        if harms and not self.harming.acquire(blocking=False):
            return
        self.note("fault", node, what=kind)
        try:
            getattr(self, kind)(node, r)
        except Fail as error:
            self.note("trouble", node, what=kind, why=explain(error))
        except Exception as error:
            self.note("void", node, what=kind, why=explain(error))
        self.note("fault-end", node, what=kind)
        if harms:
            thread(self.allow_harm_once_current, node)

    def allow_harm_once_current(self, node):
        while attempt(node.state) != "current":
            time.sleep(0.5)
        self.harming.release()

    # Processes

    def revive(self, node, r):
        time.sleep(r.choice([0, 0, 2, 5]))
        node.start()

    def kill(self, node, r):
        node.kill()
        self.revive(node, r)

    def restart(self, node, r):
        stop(node)
        self.revive(node, r)

    def pause(self, node, r):
        node.pause()
        linger(r)
        node.resume()

    def clock(self, node, r):
        """Restarts it with a wrong wall clock, or with the right one again."""
        wrong = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": r.choice(["+3h", "-3h", "+400d", "-400d"]),
                 "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
        node.env = {} if node.env else wrong
        self.note("clock", node, to=node.env.get("FAKETIME"))
        self.kill(node, r)

    def rescope(self, node, r):
        """Restarts a scoped train with other ranges. The pauses part the requests to its two lives."""
        if was := node.scope:
            r.choice([stop, lambda node: node.kill()])(node)
            time.sleep(1)
            node.scope = r.choice([scope for scope in SCOPES if scope != was])
            self.note("rescoped", node, was=was)
            time.sleep(1)
            self.revive(node, r)

    # Links

    def outage(self, links, r):
        for link in links:
            link.set(r.choice(CUTS))
        linger(r)
        for link in links:
            link.set("up")

    def tunnel(self, node, r):
        self.outage(node.links(), r)

    def link(self, node, r):
        self.outage([r.choice(node.links())], r)

    def flap(self, node, r):
        for _ in range(40):
            r.choice(node.links()).set(r.choice(["reset", "up"]))
            time.sleep(r.random() * 0.3)
        node.heal()

    def slow(self, node, r):
        node.set_links(mbit=r.choice([0.02, 0.05, 0.2]) * (self.usual_mbit or 1))
        linger(r)
        linger(r)
        node.set_links(mbit=self.usual_mbit)

    def in_tunnel(self, fault, node, r):
        node.cut(r.choice(CUTS))
        linger(r)
        fault(node, r)
        time.sleep(r.choice([0, 2, 5]))
        for link in r.sample(node.links(), len(node.links())):
            link.set("up")
            time.sleep(r.choice([0, 0, 1, 3]))

    def tunnel_kill(self, node, r):
        self.in_tunnel(self.kill, node, r)

    def tunnel_power(self, node, r):
        self.in_tunnel(self.power, node, r)

    def ambush(self, node, r):
        """A long tunnel, and then kills and cuts in the middle of the catch-up."""
        node.cut()
        time.sleep(r.uniform(16, 28))
        node.heal()
        for _ in range(r.randint(1, 3)):
            enough = node.bytes_in() + (r.uniform(1e5, 5e6) if self.usual_mbit else r.uniform(200, 20000))
            attempt(until, lambda: node.bytes_in() > enough, 6, "", 0.005)
            if r.random() < 0.4:
                node.kill()
                node.start()
            else:
                node.cut()
                r.choice(node.links()).set("up")
        time.sleep(2)
        node.heal()

    # Disks

    def power(self, node, r):
        node.device.process = node.process
        node.kill()
        node.device.cut_power()
        self.revive(node, r)

    def full(self, node, r):
        """Another program fills the disk. The replica may have to start on it."""
        t0 = now()
        try:
            node.device.fill_disk(r.choice([0, 0, 50_000, 500_000]))
            time.sleep(r.choice([3, 12, 20]))
            if r.random() < 0.5:
                r.choice([self.kill, self.restart, self.power])(node, r)
                linger(r)
        finally:
            node.device.free_disk()
            sync(node)  # ext4 gives the room back only once its journal is written
            self.note("full", node, t0=t0)

    def backup_of(self, node):
        return self.fleet.dir / f"{node.name}.backup"

    def keep_copies(self, node):
        """Makes the backup and the copied folder that later faults put back."""
        command("backup", self.backup_of(node), "--url", f"{HOST}:{node.http_port}")
        node.kill()
        node.save()
        sync(node)
        node.start()

    @contextlib.contextmanager
    def new_disk(self, node, r):
        node.kill()
        node.disk += 1
        yield
        sync(node)
        self.revive(node, r)

    def wipe(self, node, r):
        with self.new_disk(node, r):
            node.wipe()

    def copy(self, node, r):
        with self.new_disk(node, r):
            node.restore()

    def backup(self, node, r):
        with self.new_disk(node, r):
            node.wipe()
            command("restore", self.backup_of(node), "--data", node.data)

    def rot_files(self, node, r):
        """Spoils some of the copies that depot-1 keeps, while it runs. No other depot's rot, so each has a sound copy."""
        depot = self.fleet.named["depot-1"]
        largest = sorted(files(depot, "*.kept").items(), key=lambda item: -item[1])[:200]
        for file, size in r.sample(largest, min(10, len(largest))):
            with contextlib.suppress(OSError), open(file, "r+b") as copy:
                self.note("rotted", depot, hash="sha256:" + file.name[:64])
                copy.seek(r.randrange(max(1, size - 8)))
                copy.write(r.randbytes(min(8, size)))

    def damage(self, node, pattern, r):
        if found := sorted(file for file, size in files(node, pattern).items() if size):
            file = r.choice(found)
            at = r.randrange(max(1, used_bytes(file) - 64))
            overwrite(file, at, r.randbytes(64))
            sync(node)
            self.note("damaged", node, file=str(file.relative_to(node.data)), at=at)
        self.revive(node, r)

    def damage_log(self, node, r):
        node.kill()
        self.damage(node, LOG_FILES, r)

    def damage_store(self, node, r):
        stop(node)  # which flushes, so that there is a table
        self.damage(node, TABLES, r)

    def damage_outbox(self, node, r):
        node.kill()
        self.damage(node, "outbox/*", r)
