"""Files: the clients that upload and read them, and the rules for their bytes.

An upload is recorded as a patch of the field a, and a right reference as the upload's number. So the rules for writes cover references.
Each record of t is written once. Those of f are replaced and deleted, so their files come to be reclaimed.
"""
import contextlib
import hashlib
import http.client
import random
from functools import cache

from fleet import explain, now, path
from strict_model import NEVER, is_saved

TYPE = "application/x-write-"
PHOTOS = 14
GRACE = 10  # seconds, which is the least that --file-grace takes
WAIT, FINAL_WAIT = 1, 5  # seconds that a read gives a replica to find a holder
STOPS = "restart", "rescope", "damage_store", "full"  # the faults that may stop a replica cleanly
COPIES = 3  # the default of --file-copies


def content(n):
    """Every tenth upload has one of three contents."""
    r = random.Random(n if n % 10 else n % 30)
    return r.randbytes(r.randrange(2_000_000, 3_000_000) if r.random() < 0.02 else r.choice([0, 1, 5000, 5000, 50_000, 50_000, 300_000]) + n % 10)


@cache
def hash_and_size(n):
    return "sha256:" + hashlib.sha256(whole := content(n)).hexdigest(), len(whole)


def number_in(type):
    return int(digits) if (digits := (type or "").removeprefix(TYPE)).isdigit() else None


def number_for_reference(value):
    """A hook for json.loads. A wrong reference becomes text, which nobody wrote."""
    if "$file" not in value:
        return value
    n = number_in(value.get("type"))
    return n if n and (value["$file"], value.get("bytes")) == hash_and_size(n) else str(value)


def file_path(c, id, **query):
    record, mark, rest = path(c, id, **query).partition("?")
    return f"{record}/files/a{mark}{rest}"


class FileClients:
    def __init__(self, clients):
        self.clients, self.traces = clients, []
        self.steps = [lambda node, r: clients.write(node, r, self.draw_request) + 0.5, self.read]

    def draw_request(self, node, r):
        n, x, query = next(self.clients.ids), r.random(), dict(wait_for="peer", timeout="2s") if r.random() < 0.3 else {}
        c, id = ("t", f"t{n}") if x > 0.5 else ("f", f"{r.randrange(PHOTOS):02}")
        line = dict(op="patch", collection=c, id=id, merge="keep")
        if x < 0.1:
            return self.clients.request(node, r, ("DELETE", path(c, id), None), {}, dict(lines=[line | dict(op="delete")]))
        if r.random() < 0.1:
            return lambda: self.cut_upload(node, r, file_path(c, id), n)
        self.traces += [id] * (c == "t")
        return self.clients.request(node, r, ("PUT", file_path(c, id, **query), content(n)), {"Content-Type": TYPE + str(n)},
                                    dict(lines=[line | dict(body={"a": n})], is_upload=True))

    def cut_upload(self, node, r, url, n):
        """Hangs up before the last byte. It is recorded as no write, so its reference must never show."""
        whole = content(n)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(node.connect(5)) as link:
            link.request("PUT", url, whole[:r.choice([len(whole), r.randint(0, len(whole))])], {"Content-Type": TYPE + str(n), "Content-Length": len(whole) + 1})
        return self.clients.note("cut-upload", node, n=n)

    def read(self, node, r):
        key = ("t", r.choice(self.traces[-r.choice([10, 60, 10 ** 6]):])) if self.traces and r.random() < 0.6 else ("f", f"{r.randrange(PHOTOS):02}")
        self.read_file(node, *key, dict(timeout=f"{WAIT}s"), r.choice([None, None, r.randrange(1, 400_000)]), before=self.upload_shown(node, *key))
        return 0.15

    def upload_shown(self, node, c, id):
        """A 410 does not say which value it is for, so the record is read before it and after it."""
        e = self.clients.get(node, c, id)
        return e["got"]["body"].get("a") if e["status"] == 200 else None

    def read_file(self, node, c, id, query, last_bytes=None, **more):
        """Records whatever bytes came, also of an answer that was cut short."""
        url, body = file_path(c, id, **query), bytearray()
        e = dict(t0=now(), url=url, disk=node.disk, scope=node.scope, covers=node.scope, c=c, id=id, last_bytes=last_bytes, status=0, state=None, whole=False) | more
        try:
            with contextlib.closing(node.connect(30)) as link:
                link.request("GET", url, headers={"Range": f"bytes=-{last_bytes}"} if last_bytes else {})
                response = link.getresponse()
                e |= dict(status=response.status, state=response.headers["Tideline-State"], n=number_in(response.headers["Content-Type"]), retry=response.headers["Retry-After"])
                while piece := response.read1(1 << 20):
                    body += piece
                e["whole"] = not response.length
        except (OSError, http.client.HTTPException) as error:
            e["got"] = explain(error)
        if e["status"] in (200, 206):
            e |= dict(length=len(body), sha256=hashlib.sha256(body).hexdigest())
        else:
            e.setdefault("got", body[:400].decode(errors="replace"))
        if e["status"] == 410:
            e |= dict(t1=now(), after=self.upload_shown(node, c, id))
        self.clients.note("get" if e["status"] == 404 and "due" not in e else "file", node, **e)  # a 404 says that the record has no value

    def read_everything(self, node):
        """Each replica reads a share of the files that it shows, and train-1 reads them all."""
        found = [(c, r) for c in "ft" if (e := self.clients.scan(node, c))["status"] == 200 for r in e["got"]["records"]]
        shown = [(c, r["id"], v["value"], {"tag": v["tag"]} if "tag" in v else {})
                 for c, r in found for v in [dict(value=r["body"].get("a")), *r["conflicts"].get("a", ())] if type(v["value"]) is int]
        for c, id, n, query in shown if node.name == "train-1" else random.sample(shown, len(shown) // 4):
            self.read_file(node, c, id, query | dict(timeout=f"{FINAL_WAIT}s"), due=n)


class FileRules:
    def __init__(self, judge):
        self.judge, self.m, self.must = judge, judge.model, judge.must
        self.lost_disks = [e for e in judge.of("fault") if e["what"] in ("wipe", "backup", "copy")]
        self.faults = judge.of("fault", "fault-end")
        self.rotted = {e["hash"] for e in judge.of("rotted")}
        self.all_sent = [e for e in judge.of("status") if e["status"] == 200 and e["got"].get("unsent_files") == 0]

    def check(self):
        for e in (e for e in self.judge.of("file") if e["status"]):
            where = e["node"], e["t0"], e["state"], e["url"], e["status"], e.get("got")
            if e["status"] in (200, 206):
                self.check_bytes(e, where)
            else:
                is_proper = e["status"] == 503 and e["retry"] and self.may_give_up(e) or e["status"] == 410 and self.may_be_gone(e)
                is_empty_range = e["status"] == 416 and e["last_bytes"] and any(not hash_and_size(w.n)[1] for w in self.m.on[e["c"], e["id"]] if w.n)
                self.must("D102 D103 a file is served, or is out of reach", is_proper or is_empty_range or self.judge.scopes.excuses(e), *where)
                self.must("D100 a train has the files that it wrote", not self.is_own(e), *where)
            if e["status"] == 410:
                self.check_stays_gone(e, where)
            if "due" in e and self.must_survive(e["due"], e["t1"]):
                self.must("D100 D103 a file is kept while a value refers to it", e["whole"] and e.get("n") == e["due"], *where)

    def check_bytes(self, e, where):
        line = self.m.asked.get(e["n"], [{}])[0]
        is_uploaded = (line.get("collection"), line.get("id")) == (e["c"], e["id"])
        self.must("D101 a file was uploaded there, and was neither cut nor refused", is_uploaded, *where, e["n"])
        if is_uploaded:
            due = content(e["n"])[-(e["last_bytes"] or 0):]
            self.must("D101 no wrong byte is served", hashlib.sha256(due if e["whole"] else due[:e["length"]]).hexdigest() == e["sha256"], *where, e["n"])
            if e["n"] not in self.m.doubtful and self.m.numbered.get(e["n"]):
                self.judge.check_value(e, self.m.numbered[e["n"]][0], "a")

    def may_give_up(self, e):
        """A replica that can read the record waits for a holder as long as it was asked to, unless it stops or replaces its store."""
        last = next((x for x in self.faults[::-1] if x["node"] == e["node"] and x["t1"] < e["t1"]), {})
        may_stop = last.get("kind") == "fault" and last["what"] in STOPS or self.m.rescopes.may_await_any(e)
        return e["t1"] - e["t0"] >= (FINAL_WAIT if "due" in e else WAIT) or may_stop or self.judge.may_lack_data(e)

    def may_be_gone(self, e):
        """No client puts an old reference back. So a file is gone only if it went with lost disks, or its reference went while the read was under way."""
        uploads = [n for n in ([e["due"]] if "due" in e else [e["before"], e["after"]]) if n]
        has_stayed = "due" in e or e["before"] and e["before"] == e["after"]
        return not has_stayed and e["t1"] - e["t0"] > GRACE or not all(self.must_survive(n, e["t1"]) for n in uploads)

    def check_stays_gone(self, e, where):
        """No member had the bytes, so only another upload of them can bring them back."""
        n = e.get("due") or e["before"] == e["after"] and e["before"]
        uploads = [x for x in self.judge.of("write") if x.get("is_upload") and n and hash_and_size(x["lines"][0]["body"]["a"]) == hash_and_size(n)]
        again = min((x["t0"] for x in uploads if x["t1"] > e["t0"]), default=NEVER)
        served = [x for x in self.judge.of("file") if x["status"] == 200 and x["whole"] and x["n"] == n and e["t1"] < x["t0"] and x["t1"] < again]
        self.must("D102 a file that is gone stays gone", not served, *where, served[:1])

    def is_own(self, e):
        """Whether a train could not find a trace that it had saved on this disk, which has had room since."""
        judge, uploads = self.judge, self.m.on[e["c"], e["id"]]
        if e["status"] != 503 or e["c"] != "t" or "train" not in e["node"] or judge.may_lack_data(e) or judge.scopes.excuses(e):
            return False
        return any(w.disk == (e["node"], e["disk"]) and w.t1 < e["t0"] and not any(f["node"] == w.node and f["t0"] < e["t1"] and w.t0 < f["t1"] for f in judge.full)
                   for w in uploads if w.n not in self.m.doubtful)

    def must_survive(self, n, t):
        """False if the disks that were replaced since the upload, and since the fleet last rested, may have had every copy."""
        tries = self.m.asked.get(n, (None, ()))[1]
        if not tries:
            return True
        author, began, rests = tries[0]["node"], tries[0]["t0"], [e["t1"] for e in self.judge.of("rest") if e["t1"] < t]
        if hash_and_size(n)[0] in self.rotted and any(began < e["t1"] < t and ("depot" in e["node"] or e["node"] == author) for e in self.lost_disks):
            return False
        first_rest = min((rest for rest in rests if rest > began), default=NEVER)
        lost = [e for e in self.lost_disks if began < e["t1"] < min(first_rest, t)]
        depots = len({e["node"] for e in lost if "depot" in e["node"]})
        kept_by = min(COPIES, sum("depot" in name for name in self.judge.replay.started))
        for since, until in zip(rests, rests[1:]):
            if since >= first_rest and len({e["node"] for e in self.lost_disks if since < e["t1"] < until and "depot" in e["node"]}) >= kept_by:
                return False
        author_lost = min((e["t1"] for e in lost if e["node"] == author), default=None)
        if author_lost is None:
            return depots < min(2, kept_by)
        is_confirmed = any("wait_for=peer" in e["url"] and e["status"] == 200 for e in tries)
        saved = min((e["t1"] for e in tries if is_saved(e)), default=NEVER)
        is_sent = any(e["node"] == author and saved < e["t0"] and e["t1"] < author_lost for e in self.all_sent)
        return is_confirmed and depots == ("depot" in author) or is_sent and depots < min(2, kept_by)
