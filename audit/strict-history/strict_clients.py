"""The clients. They record all that they send and get back, and judge nothing.

Each write has a number of its own, which is the value of every field that it sets. So a value that is read names its write.
Collection k is written with merge=keep, l with merge=latest and m with both. Each record of u is written only once.
An event lasts from t0 to t1. Its status is 0 if no answer came, and -1 if the request was never sent.
"""
import itertools

from common import *
from strict_files import number_for_reference
from strict_scopes import ranges_in

FIELDS = "abc"
QUERY = dict(selector={"a": {"$gte": 0}}, sort=["a"], limit=1000)
BACKWARDS = dict(selector={}, sort=[{"_id": "desc"}], limit=1000)


def parse(text):
    return json.loads(text, object_hook=number_for_reference if b'"$file"' in text else None)


def narrowed(node, url):
    return url + ("&" if "?" in url else "?") + "within=scope" if node.scope else url


def coverage(scope, headers):
    """The ranges that an answer says it covers. They are fewer than the scope's while a new range is being fetched."""
    return ranges_in(said) if scope and (said := headers["Tideline-Scope"]) not in (None, "outside") else scope


class Clients:
    def __init__(self, fleet, seed):
        self.more = []  # the clients of further features
        self.fleet, self.seed, self.events, self.ids = fleet, seed, [], itertools.count(1)
        self.first_sent, self.named_disks = {}, {}
        self.writing, self.over, self.tags, self.busy = True, False, [], set()

    def note(self, kind, node, **event):
        self.events.append(event := dict(kind=kind, node=node and node.name, t1=now()) | event)
        return event

    def call(self, kind, node, method, url, body=None, headers=None, **more):
        t0, disk, scope = now(), node.disk, node.scope
        try:
            a = node.call(method, url, body, 15, headers)
            got = [parse(line) for line in a.raw.splitlines() if b"-ballast" not in line[:40]] if kind == "export" and a.status == 200 else parse(a.raw)
            more |= dict(status=a.status, state=a.headers["Tideline-State"], etag=a.headers["ETag"], got=got)
            more |= dict(covers=coverage(scope, a.headers), outside=a.headers["Tideline-Scope"] == "outside")
            if a.headers["Tideline-Disk-Id"]:
                more |= dict(doubting_disk=a.headers["Tideline-Disk-Id"], kept=int(a.headers["Tideline-Keys-Kept-Millis"]) / 1000)
        except (OSError, http.client.HTTPException) as error:
            more |= dict(status=-1 if isinstance(error, ConnectionRefusedError) else 0, state=None, got=explain(error))
        return self.note(kind, node, t0=t0, url=url, disk=disk, scope=scope, life=node.life, **more)

    def start(self):
        for node in self.fleet.replicas:
            node.feed_ids, node.keyed, node.resent_in = [], [], node.life
            steps = [self.write, self.write, self.read, self.poll, self.follow, self.replay, self.live, self.resend, *[self.reach_beyond] * bool(node.scope)]
            for i, step in enumerate(steps + [step for clients in self.more for step in clients.steps]):
                thread(self.loop, step, node, random.Random(f"{self.seed}{node.name}{i}"))

    def stop(self):
        """Returns the record."""
        self.over = True
        time.sleep(0.5)
        return list(self.events)

    def loop(self, step, node, r):
        while not self.over:
            time.sleep(node.running and step(node, r) or 0.1)

    def key(self, r):
        return r.choice("kkklm"), f"r{int(60 * r.random() ** 3) if r.random() < 0.6 else r.randrange(200):03}"

    def line(self, r):
        n, (c, id), op = next(self.ids), self.key(r), r.choice(["put", "put", "patch", "patch", "patch", "delete"])
        if r.random() < 0.15:
            c, id, op = "u", f"u{n}", "put"
        line = dict(op=op, collection=c, id=id, merge="latest" if c == "l" or c == "m" and r.random() < 0.4 else "keep")
        if op != "delete":
            first, *rest = r.sample(FIELDS, r.randint(1, 2))
            line["body"] = {first: n} | {f: None if op == "patch" and r.random() < 0.3 else n for f in rest}
        return line

    def write(self, node, r, draw=None):
        self.busy.add(r)
        if self.writing:
            ask = (draw or self.draw_request)(node, r)
            if "key" in (answer := ask()):
                self.retry(node, r, ask, answer)
        self.busy.discard(r)
        return r.random() * 0.08

    def draw_request(self, node, r):
        lines, headers = [self.line(r) for _ in range(r.choice([1, 1, 1, 1, 5]))], {}
        query = dict(wait_for="peer", timeout="1s") if r.random() < 0.08 else {}
        w, more = lines[0], dict(lines=lines)
        if len(lines) == 1 and r.random() < 0.2 and (seen := self.get(node, w["collection"], w["id"]))["status"] in (200, 404, 421):
            headers = {"If-Match": seen["etag"]} if seen["status"] == 200 else {"If-None-Match": "*"}
            more |= dict(cond=seen["got"] if seen["status"] == 200 else {}, cond_at=seen["t1"])
            rivals = [c["tag"] for cs in more["cond"].get("conflicts", {}).values() for c in cs]
            if w["op"] == "patch" and w["merge"] == "keep" and rivals:
                query["resolves"] = more["resolves"] = r.choice(rivals)
        if len(lines) > 1:
            request = "POST", "/v1/batch" + "?" * bool(query) + urllib.parse.urlencode(query), ndjson(lines)
        else:
            request = w["op"].upper(), path(w["collection"], w["id"], merge=w["merge"], **query), w.get("body")
        return self.request(node, r, request, headers, more)

    def request(self, node, r, request, headers, more):
        """Returns a function that sends it, and records the answer."""
        more["request"] = next(self.ids)
        if r.random() < 0.6:
            headers["Idempotency-Key"] = more["key"] = f"key-{self.seed}-{more['request']}"
        return lambda: self.send(node, request, headers, more)

    def send(self, node, request, headers, more):
        """As docs/api.md says, a key names a disk that doubts it only if it was first sent after that disk's keys begin."""
        key = more.get("key")
        for _ in range(2):
            named = {"Tideline-Disk-Id": self.named_disks[key]} if key in self.named_disks else {}
            is_first = key not in self.first_sent
            first = self.first_sent.setdefault(key, now())
            answer = self.call("write", node, *request, headers | named, named_disk=named.get("Tideline-Disk-Id"), **more)
            if is_first and answer["status"] == -1:
                del self.first_sent[key]
            if "doubting_disk" not in answer or answer["kept"] <= now() - first:
                break
            self.named_disks[key] = answer["doubting_disk"]
        return answer

    def retry(self, node, r, ask, answer):
        """Repeats a keyed request until it is answered. Now and then it repeats an earlier one, as if that answer had been lost."""
        for _ in range(20):
            if answer["status"] not in (0, -1, 500):
                break
            time.sleep(0.2)
            attempt(until, lambda: node.running, 60, "")
            answer = ask()
        node.keyed.append(ask)
        if r.random() < 0.15:
            r.choice(node.keyed[-30:])()

    def resend(self, node, r):
        """After each start, repeats some of the last keyed requests from before it."""
        self.busy.add(r)
        if self.writing and node.resent_in != node.life:
            node.resent_in = node.life
            for ask in node.keyed[-30::3]:
                ask()
        self.busy.discard(r)
        return 0.1

    def ballast(self, node, r, count=2):
        """Large records between the checked ones, so that a snapshot has several pages and takes seconds."""
        if self.writing:
            attempt(node.batch, [put(r.choice("aklm") + "-ballast", str(r.randrange(200)), {"x": noise(20000)}, "latest") for _ in range(count)])
        return 0.5

    def get(self, node, c, id, **query):
        return self.call("get", node, "GET", path(c, id, **query), c=c, id=id, wait=query.get("wait_for"))

    def scan(self, node, c):
        return self.call("scan", node, "GET", narrowed(node, path(c, limit=1000)), c=c)

    def reach_beyond(self, node, r):
        """Reads that no scope covers, and that are not narrowed."""
        query = dict(collection="u", selector={})
        self.call("beyond", node, *r.choice([("GET", path("u")), ("GET", path("u", prefix="u9")), ("GET", path("none")), ("GET", "/v1/export"),
                                             ("GET", "/v1/digest"), ("GET", "/v1/conflicts"), ("POST", "/v1/query", query),
                                             ("POST", "/v1/sync", dict(scope=["u"], checkpoint=None))]))
        return 0.5

    def read(self, node, r):
        (c, id), x = self.key(r), r.random()
        if x < 0.55:
            self.get(node, c, id)
        elif x < 0.62:
            self.call("clocks", node, "GET", "/v1/clocks?wait_for=current&timeout=300ms")
        elif x < 0.64:
            self.call("conflicts", node, "GET", narrowed(node, "/v1/conflicts?limit=1000"))
        elif x < 0.85 and self.tags:
            self.get(node, c, id, wait_for=r.choice(self.tags[-300:]), timeout="100ms")
        elif x < 0.89:
            self.scan(node, c)
        elif x < 0.92:
            self.call("scan", node, "POST", narrowed(node, "/v1/query"), BACKWARDS | dict(collection=c), c=c, backwards=True)
        elif x < 0.995:
            self.call("query", node, "POST", narrowed(node, "/v1/query"), QUERY | dict(collection=c), c=c)
        else:
            self.call("export", node, "GET", narrowed(node, "/v1/export"))
        return 0.04

    def read_everything(self, node, final):
        """A final read is one of a fleet that has converged."""
        for kind in ("status", "clocks"):
            self.call(kind, node, "GET", "/v1/" + kind, final=final)
        self.call("export", node, "GET", narrowed(node, "/v1/export"), final=final)
        self.call("conflicts", node, "GET", narrowed(node, "/v1/conflicts?limit=1000"), final=final)
        if final and (result := node.result):
            self.note("query", node, t0=now(), t1=now(), disk=node.disk, status=200, state=None, c="k", got=json.loads(result), final=True,
                      url="live", scope=node.scope, covers=node.scope)
        for clients in self.more * final:
            clients.read_everything(node)

    def poll(self, node, r):
        for kind in ("status", "clocks") + ("digest",) * (not self.writing):
            self.call(kind, node, "GET", narrowed(node, "/v1/digest") if kind == "digest" else "/v1/" + kind)
        return 0.25

    def live(self, node, r):
        """Keeps a live query open, and notes a result at most twice a second. The newest is in node.result."""
        t0, disk, scope, noted, node.result = now(), node.disk, node.scope, 0, None
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(node.connect(40)) as link:
            link.request("GET", narrowed(node, "/v1/query/live?" + urllib.parse.urlencode(dict(q=encode(QUERY | dict(collection="k"))))))
            response = link.getresponse()
            while response.status == 200 and not self.over and (line := response.readline()).endswith(b"\n"):
                if line.startswith(b"data: "):
                    node.result = line[6:]
                    if now() > noted + 0.5:
                        noted = self.note("query", node, t0=t0, disk=disk, status=200, state=None, c="k", got=json.loads(line[6:]),
                                          url="live", scope=scope, covers=coverage(scope, response.headers))["t1"]
        node.result = None
        return 0.3

    def follow(self, node, r):
        self.feed(node, node.feed_ids[-1] if node.feed_ids else None, r.randint(50, 3000), node.feed_ids)

    def replay(self, node, r):
        self.feed(node, r.choice(node.feed_ids[-r.choice([200, 3000, 99999]):]) if node.feed_ids and r.random() < 0.9 else None, 150, [])
        return 1.5

    def feed(self, node, after, most, ids):
        items, t0 = [], now()
        e = self.note("feed", node, t0=t0, after=after, items=items, main=ids is node.feed_ids, disk=node.disk, covers=node.scope)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(node.connect(4)) as link:
            link.request("GET", narrowed(node, "/v1/changes" + ("" if after else "?from=oldest")), headers={"Last-Event-ID": after} if after else {})
            response, event = link.getresponse(), {}
            e["covers"] = coverage(node.scope, response.headers)
            while response.status == 200 and len(items) < most and not self.over and (line := response.readline()).endswith(b"\n"):
                if line.strip():
                    name, _, value = line.decode().strip().partition(": ")
                    event[name] = value
                elif "event" in event:
                    items.append((now(), event.get("id"), event["event"], data := parse(event.get("data", "{}").encode())))
                    if data.get("collection", "").endswith("-ballast") or data.get("collection") == "c":
                        data["body"] = {}
                    ids += [event["id"]] if "id" in event else []
                    self.tags += [data["tag"]] if "tag" in data and ids is node.feed_ids else []
                    event = {}
