"""On top of rogue.py: a hand-made peer whose heartbeats the script can choose."""
import os
import sys
sys.dont_write_bytecode = True
from rogue import *
from bottleneck import add_flags

RESTORING, OFFLINE, CATCHING_UP, CURRENT = range(4)


def listed(items):
    return var(len(items)) + b"".join(items)


def beat(state=CURRENT, stream=True, lags=(), log_end=0, cut_off=False, radius=0, wall=None):
    """lags is [(hops, clock, tick)]"""
    return (b"B" + signed(int(now() * 1000)) + signed((1 << 63) - 1) + signed(wall or int(time.time() * 1000)) + var(log_end) + b"\0"
            + bytes([state, cut_off, stream]) + listed([var(h) + long(c) + var(t) for h, c, t in lags]) + var(radius) + bytes(4))


class Thief(Rogue):
    def __init__(self, replica, folder, name="stolen", role="train", version=8, announce={}, yours={}, instance=None, **status):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
        self.link = context.wrap_socket(socket.create_connection((HOST, replica.link_port), timeout=30))
        self.link.setblocking(False)
        self.lock, self.frames, self.ended, self.stream, self.sent = threading.Lock(), queue.Queue(), False, None, 0
        self.sending, self.refusal, self.announced, self.status = threading.Lock(), None, announce, status
        self.instance, self.their_map = instance or random.getrandbits(62), None
        thread(self._read)
        if greeting := self.next(b"H"):
            greeting.var(), greeting.raw(greeting.var()), greeting.raw(1)
            self.their_instance = struct.unpack(">q", greeting.raw(8))[0]
            greeting.raw(1), greeting.raw(greeting.var())
            self.send(b"H" + bytes([version]) + sized(name) + bytes([role == "train"]) + long(self.instance) + b"\2" + sized("railway") + greeting.data[greeting.at:])
            self.send(b"M" + heads(announce) + b"\0\1\0")
            if theirs := self.next(b"M"):
                self.their_map = theirs.heads()
                self.send(b"C" + b"\0" * len(self.their_map) + heads({}) + heads(yours))
                self.send(b"l" + long(0) + b"\0")  # It knows of no revocation.
                thread(self._beat)

    def _beat(self):
        while self.send(beat(**self.status)):
            time.sleep(1)


def junk(clock, tick=1, id=None):
    return Write(clock, tick, 1, "junk", id or "j", {"n": "1"})


def timed_put(replica, id="probe", seconds=10):
    began = now()
    return outcome(attempt(replica.call, "PUT", path("defects", id), {"kind": "crack"}, seconds))[:40], round(now() - began, 1)


def revoke_by_file(fleet, name, *depots):
    """As revoke(), without asking a depot that may not answer."""
    certs(fleet.ca, "revoke", name)
    for depot in depots:
        shutil.copy(fleet.ca / "revoked.pem", depot.tls / "revoked.pem")


def forge_snapshot(depot, folder, claimed, clocks=()):
    """Offers the depot an empty snapshot whose map and reclaimed map are these. clocks are the openings of any that are made up."""
    thief, claimed, began, before = Thief(depot, folder), heads(claimed), now(), received(depot)["snapshots"]
    while now() - began < 45 and thief.verdict(kind=4) and received(depot)["snapshots"] == before:
        stream = var(thief.stream)
        chunks = [(0, long(stamp_now()) + claimed), *[(1, listed(clocks))] * bool(clocks), (9, claimed + b"\0"), (5, b"")]
        thief.send(b"O" + stream + long(1) + heads({}) + claimed + b"\0")
        for number, (kind, payload) in enumerate(chunks):
            thief.send(b"S" + stream + var(len(chunks)) + checksummed(bytes([5, kind]) + long(1) + var(number) + payload))
        thief.send(b"." + stream)
    thief.close()


def forge_writes(depot, folder, clock, after, count):
    thief = Thief(depot, folder)
    thief.upload(block([Write(clock, after + 1 + n, stamp_now() + n, "junk", f"j{n}", {"n": "1"}) for n in range(count)]), seconds=10)
    thief.close()


def roll_back(replica):
    """To the last save(), as an image would, which keeps the inode that shows a folder not to be a copy."""
    place, kept = replica.data / "log" / "place", replica.fleet.dir / "place"
    place.rename(kept), replica.restore(), kept.rename(place)
    (replica.data / "store" / "CURRENT").touch()  # In an image no file is older than its birth.


_secure, _popen = secure, subprocess.Popen


def secure(*args, **options):  # pylint: disable=function-redefined
    """As rogue.py's, for more than one fleet in a run."""
    subprocess.Popen = _popen
    _secure(*args, **options)


def bomb(SIZE, tick=1):
    """block() keeps its literals as they are, so this puts a zstd frame of runs in their place."""
    plain = block([Write(7, tick, 1, "junk", "j", {"n": '"' + "x" * SIZE + '"'})], [opening(7, "stolen")] * (tick == 1))[:-4]
    run_at = plain.index(b"x" * SIZE)
    start, end = plain.index(b"\1\4junk") , run_at + SIZE + 1
    part = lambda kind, size, data, last=0: (size << 3 | kind << 1 | last).to_bytes(3, "little") + data
    frame = b"\x28\xb5\x2f\xfd\xa0" + struct.pack("<I", end - start) + part(0, run_at - start, plain[start:run_at])
    frame += b"".join(part(1, min(1 << 17, SIZE - at), b"x") for at in range(0, SIZE, 1 << 17)) + part(0, 1, b'"', 1)
    return checksummed(plain[:start - 1] + var(len(frame)) + frame + plain[end:])
