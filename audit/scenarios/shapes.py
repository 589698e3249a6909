"""Unusual records must come back as they were written: locally, by delta, by snapshot, in the feed and after a crash."""
import json
import uuid

from harness.data import SHORT
from harness.fleet import until
from harness.trial import scenario
from harness.web import Feed, exact, path_of
from scenarios.api import ODD_IDS

NUMBERS = ["0", "-0", "-0.0", "1.0", "1.10", "1e2", "1E+2", "1e-007", "1e400", "0.000", "0.1", "-1", "9007199254740993",
           "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809",
           "18446744073709551615", "999999999999999999", "1" + "0" * 40, "0." + "123456789" * 9]
ODD_BODIES = {
    "a number of 5,000 digits": '{"n":%s}' % ("7" * 5000),
    "a name of 100,000 bytes": '{"%s":1}' % ("k" * 100000),
    "60,000 fields": "{%s}" % ",".join(f'"f{n}":{n}' for n in range(60000)),
    "nesting 200 deep": '{"a":%s1%s}' % ("[" * 200, "]" * 200),
    "white space": ' \r\n{ "a" :\t[ 1 ,\n 2 , { "b" : " x " } ] \n}\n',
    "escapes": r'{"\u0000":"\u0000\"\\\/\b\n","\u00e9":"\ud83d\ude00","a\"b":"#","":"\u2028","\n":1}',
    "a lone surrogate": r'{"a":"\ud800","b":["\udfff"]}',
    "raw text": '{"é😀":"\u2028\x7f\ufffd","id":1,"tag":2,"conflicts":3}',
    "empty things": '{"a":"","b":[],"c":{},"d":null,"e":false}',
}


def columns(random):
    """Values that look alike, with rare exceptions: what a codec that finds patterns would get wrong."""
    yield lambda n: random.choice(NUMBERS)
    yield lambda n: str(n) if n % 97 else random.choice(NUMBERS)
    yield lambda n: str(random.choice([2**63 - 1 - n, -2**63 + n, n, 10**18 - 1]))
    yield lambda n: repr(random.uniform(-1, 1) * 10 ** random.randrange(-30, 30))
    yield lambda n: "%.*f" % (random.randrange(4), random.uniform(-2, 2))
    yield lambda n: '"%s"' % str(n).zfill(random.randrange(25))
    yield lambda n: '"%s"' % (str.upper if n % 50 == 0 else str)(str(uuid.UUID(int=random.getrandbits(128))))
    yield lambda n: '"%0*x"' % (random.choice([8, 16, 17, 32]), random.choice([2**64 - 1, 2**63, 0, random.getrandbits(64)]))
    yield lambda n: '{"mm":%d.%02d,"note":"#%d#"}' % (n, n % 100, n)
    yield lambda n: json.dumps("".join(random.choices('ab 01#\\"\0\1\2é😀', k=random.randrange(12))), ensure_ascii=n % 2 == 0)
    yield lambda n: json.dumps(random.choice(["", " "]).join(random.choices(["rail", "crack", "", " ", "é", "9"], k=n % 9)))
    yield lambda n: json.dumps([random.randrange(9) for _ in range(n % 300)])
    yield lambda n: random.choice(["true", "false", "null", '""', "[]", "{}"])


def table(random):
    makers = list(columns(random))
    for n in range(3000):
        record_id = random.choice([f"{n}", f"{n:09}", f"r{10**18 - 1500 + n}", f"{2**64 - 1500 + n:x}", f"{n}#é"])
        yield record_id, "{%s}" % ",".join(f'"c{c}":{make(n)}' for c, make in enumerate(makers) if random.random() < 0.95)
    yield from ((record_id, "{}") for record_id in ODD_IDS)


def compare(trial, route, records, written):
    found = {(r["collection"], r["id"]): r["body"] for r in records}
    trial.equal("values", len(found), len(written), f"records {route}")
    for key, body in written.items():
        trial.check("values", found.get(key) == body, "" if found.get(key) == body else f"{key} {route}: {found.get(key)!r:.300}")


@scenario(seconds=45)
def unusual_shapes(trial):
    fleet = trial.fleet
    depot = fleet.depot("depot", *SHORT)
    origin, live, late = (fleet.train(name).dials(depot) for name in ("origin", "live", "late"))
    fleet.start(depot, origin, live)
    feed, written = Feed(live.http), {}
    for what, body in ODD_BODIES.items():
        answer = origin.call("PUT", path_of("odd", what), body)
        if trial.check("availability", answer.status == 200, f"a valid body with {what} got {answer}"):
            written["odd", what] = exact(body)
    for rule in "keep", "latest":
        rows = list(table(trial.random))
        written.update(((rule, record_id), exact(body)) for record_id, body in rows)
        lines = ['{"op":"put","collection":"%s","merge":"%s","id":%s,"body":%s}' % (rule, rule, json.dumps(i), b) for i, b in rows]
        while lines:
            size = trial.random.choice([1, 3, 40, 1500])
            last, lines = origin.save(lines[:size])[-1], lines[size:]
    large = {}
    for n in range(45):  # Merging may make a record far larger than any write, block or frame.
        large[f"f{n}"] = trial.random.randbytes(500000).hex()
        last = origin.save([{"op": "patch", "collection": "odd", "id": "large", "body": {f"f{n}": large[f"f{n}"]}}])[-1]
    written["odd", "large"] = large
    trial.check("convergence", live.shows(last), "the last odd record did not arrive")
    until(lambda: last in feed.tags(), 20)
    changes = [data for _, name, data in feed.events if name == "change" and data["id"] != "large"]
    compare(trial, "in the feed", changes, {key: body for key, body in written.items() if key != ("odd", "large")})
    feed.following = False

    until(lambda: last in depot.get("/v1/clocks").json["oldest"], 30, pause=0.5)
    late.start()
    trial.check("snapshot", late.shows(last) and late.status()["received"]["snapshots"] == 1, "no snapshot for a new train")
    origin.kill()
    origin.start()
    for route, replica in ("after a crash", origin), ("by delta", live), ("by snapshot", late):
        compare(trial, route, map(exact, replica.get("/v1/export").raw.splitlines()), written)
    trial.converges("odd records")
