"""Files in check-history: the clients that upload and read them, and the check of what those were told.

An upload is recorded as a patch of the field FILE, so the oracle holds its reference to every promise about writes. This adds the bytes.
Records in `traces` are written once. Those in `photos` are replaced and deleted, so their files come to be reclaimed.
"""
import collections
import contextlib
import hashlib
import random
import time

from fleet import FAULTS, Replica, each, explain, path
from history_clients import FILE, FILE_TYPE, Client, content, hash_and_size, shares_content, summary
from history_faults import FILE_GRACE
from history_oracle import REPLACED, Oracle, Write, overlaps, where

PHOTO_IDS = 12
COPIES = 3  # the default of --file-copies
RECLAIMING_STATE = "reclaim"  # the one thing in files/ that is no copy
PLACING = 60  # seconds that a fleet at rest may take to put every file where it belongs


def file_path(key: str, **query: str) -> str:
    record, mark, rest = path(*key.split("/"), **query).partition("?")
    return f"{record}/files/{FILE}{mark}{rest}"


class FileClient(Client):
    traces: list[str] = []

    def photo(self) -> str:
        return f"photos/{self.random.randrange(PHOTO_IDS):02}"

    def change_file(self) -> None:
        choice, line = self.random.random(), self.line(self.photo(), "patch", [FILE])
        if self.node.clock_is_wrong:
            return
        if not shares_content(line["n"]) and self.random.random() < 0.7:
            line["key"] = f"traces/{line['n']:07}"
            self.traces.append(line["key"])
        if choice < 0.15:
            self.send([self.line(self.photo(), "delete")])
        elif choice < 0.25:
            self.cut_upload(line)
        else:
            self.upload(line, wait=choice > 0.7)

    def upload(self, line: dict, wait: bool) -> None:
        event, query = {"kind": "write", "what": "upload", "lines": [line], "wait": wait}, {"wait_for": "peer", "timeout": "2s"} if wait else {}
        answer = self.ask(event, "PUT", file_path(line["key"], **query), content(line["n"]), {"Content-Type": FILE_TYPE + str(line["n"])})
        if event["status"] in (200, 202):
            line["tag"] = answer.json()["tag"]
            self.recent_tags.append((line["key"], line["tag"]))
        self.history.add(event)

    def cut_upload(self, line: dict) -> None:
        """Hangs up before the last byte, and often just before."""
        whole, self.impatient = content(line["n"]), True
        event = {"kind": "write", "what": "upload", "lines": [line], "wait": False, "cut": self.random.choice([len(whole) - 1, self.random.randrange(len(whole))])}
        self.ask(event, "PUT", file_path(line["key"]), whole[:event["cut"]], {"Content-Type": FILE_TYPE + str(line["n"]), "Content-Length": str(len(whole))})
        self.impatient = False
        self.history.add(event)

    def read_some_file(self) -> None:
        r = self.random
        key = r.choice(self.traces[-r.choice([10, 60, 10 ** 6]):]) if self.traces and r.random() < 0.6 else self.photo()
        self.read_file(key, timeout=1, last_bytes=r.choice([None, None, r.randrange(1, 400_000)]))

    def read_file(self, key: str, timeout: int, last_bytes: int | None = None, tag: str | None = None, **more) -> None:
        """Records whatever bytes came, also of an answer that was cut short."""
        event, body = {"kind": "file", "node": self.node.name, "key": key, "last_bytes": last_bytes, "start": self.history.now(), "status": None, **more}, bytearray()
        try:
            with contextlib.closing(self.node.connect(timeout + 5)) as link:
                link.request("GET", file_path(key, timeout=f"{timeout}s", **({"tag": tag} if tag else {})), headers={"Range": f"bytes=-{last_bytes}"} if last_bytes else {})
                response = link.getresponse()
                event.update(status=response.status, state=response.headers["Tideline-State"], type=response.headers["Content-Type"], retry=response.headers["Retry-After"])
                while piece := response.read1(1 << 20):
                    body += piece
                event["whole"] = not response.length
        except FAULTS as error:
            event["error"] = explain(error)
        if event["status"] in (200, 206):
            event.update(length=len(body), sha256=hashlib.sha256(body).hexdigest())
        elif event["status"] == 404:  # which says that the record has no such value
            event.update(kind="read", what="get", low=key, high=key, wait=None, records=[])
        elif body:
            event["error"] = body[:300].decode(errors="replace")
        self.history.add(event)


def copies_on(node: Replica) -> dict[str, str]:
    """The kind of each file in its folder, by its hash. One whose bytes are not what its name says is `rotten`."""
    found = {}
    for file in (file for file in node.data.glob("files/*") if file.stem != RECLAIMING_STATE):
        name, kind = file.stem.split("-"), file.suffix[1:]
        with contextlib.suppress(FileNotFoundError):
            is_rotten = kind == "kept" and hashlib.sha256(file.read_bytes()[:int(name[2])]).hexdigest() != name[0]
            found[name[0]] = "rotten" if is_rotten else kind
    return found


def survey_files(history, nodes: list[Replica]) -> None:
    """With the fleet at rest. Waits until the files are in place, unaided, records the folders, and then reads every file that is referred to."""
    records = [summary(record["collection"], record) for record in nodes[0].export() if record["collection"] in ("photos", "traces")]
    referred = [(record["key"], n, tag) for record in records for n, tag in record["values"].get(FILE, [])]
    hashes, start = {hash_and_size(n)[0] for _, n, _ in referred}, history.now()
    while True:
        folders = {node.name: copies_on(node) for node in nodes}
        unplaced = {node.name: node.status()["underreplicated_files"] for node in nodes}
        kept = collections.Counter(sha256 for folder in folders.values() for sha256, kind in folder.items() if kind == "kept")
        is_moving = any(unplaced.values()) or any({"unsent", "upload"} & {*folder.values()} for folder in folders.values())
        if not is_moving and all(kept[sha256] in (0, COPIES) for sha256 in hashes) or history.now() > start + PLACING:
            break
        time.sleep(2)
    history.add({"kind": "folders", "node": "the fleet", "start": start, "folders": folders, "underreplicated": unplaced, "referred": [n for _, n, _ in referred]})

    def read_share(i: int) -> None:
        client = FileClient(history, nodes[i], random)
        for key, n, tag in referred[i::len(nodes)]:
            client.read_file(key, timeout=10 if kept[hash_and_size(n)[0]] else 1, tag=tag, at_rest=n)
    each(read_share, range(len(nodes)))


class FileCheck:
    def __init__(self, oracle: Oracle):
        self.oracle, self.check, self.notes = oracle, oracle.check, oracle.notes
        self.rested, self.placed = 0.0, set()  # when the fleet was last at rest, and the uploads whose files were then on every depot
        self.owed: set[int] = set()  # the uploads whose files had to survive until then
        self.rot = {event["sha256"]: event for event in oracle.events if event.get("what") == "rotted"}
        self.uploads = [write for write in oracle.writes.values() if FILE in write.set]

    def judge(self) -> None:
        for upload in self.uploads:
            self.notes["uploads cut" if "cut" in upload.event else "uploads"] += 1
            self.notes["uploads that got 507"] += upload.event["status"] == 507
        for event in self.oracle.events:
            if event["kind"] == "folders":
                self.on_folders(event)
            elif event["kind"] == "file":
                self.on_file(event)
            if event["kind"] in ("file", "read") and event.get("at_rest") in self.owed and event["status"] != 421:  # which on_file has judged
                self.check("D71 D77", (event["status"], event.get("whole"), event.get("type")) == (200, True, FILE_TYPE + str(event["at_rest"])),
                           lambda: f"{where(event)} got {event['status']} at rest for {self.oracle.writes[event['at_rest']]}: {event.get('error')}")

    def on_file(self, read: dict) -> None:
        node, status = self.oracle.nodes[read["node"]], read["status"]
        self.notes[f"file reads that got {status or 'no answer'}"] += 1
        if status in (200, 206):
            self.check_bytes(read)
        elif status and not self.oracle.scope_excuses(read, node):
            # No client puts an old reference back, so a file can be gone only if its reference went while the read was under way.
            is_proper = status == 503 and read["retry"] or status == 410 and read["end"] - read["start"] > FILE_GRACE
            self.check("D78" if status == 410 else "D77", is_proper, lambda: f"{where(read)} got {status} for {read['key']}: {read.get('error')}")
        upload = next(iter(self.oracle.by_key.get(read["key"], [])), None) if read["key"].startswith("traces/") else None
        if status and upload and upload.node == node.name and upload.end < read["start"] and hash_and_size(upload.n)[0] not in self.rot:
            replaced = [[harm["end"]] * 2 for harm in node.harms if harm["how"] in REPLACED]
            if not overlaps(node.full + replaced, upload.start, read["end"]):
                self.check("D71", "No replica that has this file" not in read.get("error", ""), lambda: f"{where(read)} lacks the file of its own {upload}")

    def check_bytes(self, read: dict) -> None:
        number = read["type"].removeprefix(FILE_TYPE)
        upload = self.oracle.writes.get(int(number)) if number.isdigit() else None
        if not (upload and upload.key == read["key"] and upload.start < read["end"]):
            self.check("D73", False, lambda: f"{where(read)}: nobody uploaded a {read['type']} to {read['key']}")
            return
        wanted = content(upload.n)[-(read["last_bytes"] or 0):]
        self.check("D73", hashlib.sha256(wanted if read.get("whole") else wanted[:read["length"]]).hexdigest() == read["sha256"], lambda: f"{where(read)} gave wrong bytes for {upload}")
        self.check("D74", not upload.refused, lambda: f"{where(read)} served {upload}, which was cut or refused")

    def why_it_must_survive(self, upload: Write, time: float) -> str | None:
        """The promises that its loss would break, if the disks that were destroyed or had it rot cannot have had every copy."""
        since = self.rested if upload.n in self.placed else upload.start
        harms = [harm for node in self.oracle.nodes.values() for harm in node.harms if harm["how"] in REPLACED and since < harm["end"] < time]
        harms += [rot] if (rot := self.rot.get(hash_and_size(upload.n)[0])) and rot["end"] < time else []
        if all(harm.get("how") == "runbook" for harm in harms):
            return "D71 D76" if harms else "D71"
        disks = {harm["node"] for harm in harms}
        depots = sum(name.startswith("depot") for name in disks)
        if upload.n in self.placed:
            return "D71 D75" if depots < COPIES else None
        if upload.node not in disks:
            return "D71" if depots < 2 else None
        lost = min(harm["end"] for harm in harms if harm["node"] == upload.node)
        is_confirmed = upload.event["wait"] and upload.event["status"] == 200
        if is_confirmed and depots == upload.node.startswith("depot"):
            return "D71 D72"
        is_sent = any(upload.end < status["start"] and status["end"] < lost and not status["said"]["unsent_files"] for status in self.oracle.nodes[upload.node].statuses)
        return "D71 D76" if is_sent and depots < 2 else None

    def on_folders(self, event: dict) -> None:
        kinds, referred, placed, self.owed = collections.defaultdict(dict), set(event["referred"]), set(), set()
        for name, folder in event["folders"].items():
            self.check("D74", "upload" not in folder.values(), lambda: f"{where(event)}: {name} still has a part of an upload")
            self.check("D75", "unsent" not in folder.values() and not event["underreplicated"][name], lambda: f"{where(event)}: {name} still has files to place")
            for sha256, kind in folder.items():
                kinds[sha256][name] = kind
        for upload in (upload for upload in self.uploads if upload.start < event["start"]):
            copies = kinds[hash_and_size(upload.n)[0]]
            kept = list(copies.values()).count("kept")
            if upload.n in referred:
                ids = self.why_it_must_survive(upload, event["start"])
                self.check(ids or "", kept, lambda: f"{where(event)}: no depot has the file of {upload}; its copies are {copies}")
                self.check("D75", kept in (0, COPIES), lambda: f"{where(event)}: the copies of {upload} are {copies}")
                self.notes["files that went with destroyed disks"] += not (ids or kept)
                self.owed |= {upload.n} if ids or kept else set()
                placed |= {upload.n} if kept == COPIES else set()
            elif "cut" in upload.event and not shares_content(upload.n):
                self.check("D74", not copies, lambda: f"{where(event)}: {upload} was cut, and has left {copies}")
            elif upload.tag and upload.start > self.rested:
                self.notes["replaced files that were gone at rest"] += not kept
        strays = set(kinds) - {hash_and_size(upload.n)[0] for upload in self.uploads}
        self.check("D74", not strays, lambda: f"{where(event)}: nobody uploaded {[(name, kinds[name]) for name in strays][:3]}")
        self.notes["slowest placing of files, in seconds"] = max(self.notes["slowest placing of files, in seconds"], round(event["end"] - event["start"]))
        self.rested, self.placed = event["end"], placed
