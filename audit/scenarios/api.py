"""The HTTP interface of one replica, read to the letter."""
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from harness.trial import scenario
from harness.web import line, ndjson, path_of

MIB = 1 << 20
ODD_IDS = ["a", "a/b", "a b", "a+b", "a%2Fb", "%", "?", "#", "&=", ".", "..", "../x", "/", "//", "a/", "\0", "a\0", "a\0b",
           "\1", "\n", '"', "\\", ";x=1", "é", "e\u0301", "\x7f", "\ufffd", "\uffff", "\ufeff", "😀", "\U0010ffff", "null",
           "x" * 256, "é" * 128, "😀" * 64, "007", "7", "-0", " ", "A"]


def body_of(size):
    return '{"x":"%s"}' % ("y" * (size - 8))


def pages(replica, path, limit):
    found, after = [], None
    while True:
        page = replica.get(f"{path}limit={limit}" + ("" if after is None else "&after=" + quote(after, safe=""))).json
        found += page["records"]
        if (after := page["next"]) is None:
            return found


@scenario(seconds=15)
def records_and_pages(trial):
    depot = trial.fleet.depot("solo").start()
    trial.equal("restoring", depot.state(), "current", "a depot without peers")
    for record_id in ODD_IDS:
        before = time.time()
        put = depot.call("PUT", path_of("odd", record_id), {"id": record_id})
        if trial.equal("records", put.status, 200, f"PUT of id {record_id!r}"):
            tag = put.json["tag"]
            trial.check("tags", re.fullmatch(r"solo:[^:]+:[1-9]\d*", tag), tag)
            expected = {"id": record_id, "body": {"id": record_id}, "tag": tag, "conflicts": {}}
            found = depot.get(path_of("odd", record_id)).json
            written = found.pop("written_at_millis", 0) / 1000
            trial.check("records", before - 0.001 <= written <= time.time(), f"written at {written}, and sent at {before}")
            trial.equal("records", found, expected, "GET")
    trial.equal("records", depot.get("/v1/records/odd/a+b").json.get("id"), "a+b", "a plus in a path")
    neighbours = ["od", "odd-", "odd0", "odd_", "odda", "z" * 64]
    depot.save([line("put", collection, "a", {}) for collection in neighbours])

    ordered = sorted(ODD_IDS, key=str.encode)
    for limit in 1, 7, len(ordered), 10000:
        trial.equal("paging", [r["id"] for r in pages(depot, "/v1/records/odd?", limit)], ordered, f"pages of {limit}")
    for mark in ["", "zz", "x" * 257] + ODD_IDS:
        for name, wanted in ("prefix", lambda i: i.startswith(mark)), ("after", lambda i: i.encode() > mark.encode()):
            page = depot.get(f"/v1/records/odd?{name}={quote(mark, safe='')}")
            if page.status == 200 or len(mark) <= 256:
                found = [r["id"] for r in page.json.get("records", [{"id": str(page)}])]
                trial.equal("paging", found, list(filter(wanted, ordered)), f"{name}={mark!r}")
    starting_with_a = [i for i in ordered if i[0] == "a"]
    for query, ids in ("prefix=a&after=0", starting_with_a), ("prefix=a&after=b", []), ("prefix=&after=&limit=", ordered):
        trial.equal("paging", [r["id"] for r in depot.get("/v1/records/odd?" + query).json.get("records", [])], ids, query)
    trial.equal("paging", depot.get("/v1/records/none").json, {"records": [], "next": None}, "an unknown collection")
    keys = [(r["collection"], r["id"].encode()) for r in map(json.loads, depot.get("/v1/export").raw.splitlines())]
    trial.equal("paging", keys, sorted([("odd", i.encode()) for i in ODD_IDS] + [(c, b"a") for c in neighbours]), "export")
    trial.equal("digest", depot.get("/v1/digest").json["records"], len(keys), "records in the digest")

    steps = [("PATCH", {"a": None}, {}), ("PATCH", {"a": {"x": 1}, "b": 2}, {"a": {"x": 1}, "b": 2}),
             ("PATCH", {"a": {"y": None}}, {"a": {"y": None}, "b": 2}), ("PATCH", {"a": None, "b": None}, {}),
             ("PUT", {"n": None, "": 0}, {"n": None, "": 0}), ("PUT", {"c": 3}, {"c": 3}), ("PATCH", {}, {"c": 3}),
             ("PUT", {}, {}), ("DELETE", None, None), ("DELETE", None, None), ("PATCH", {}, {}), ("DELETE", None, None)]
    for rule in "keep", "latest", "keep":
        for method, body, expected in steps:
            trial.equal("records", depot.call(method, f"/v1/records/steps/1?merge={rule}", body).status, 200, method)
            read = depot.get("/v1/records/steps/1")
            trial.equal("records", (read.status, read.json.get("body")), (404 if expected is None else 200, expected),
                        f"after {rule} {method} {body}")
    before = depot.get("/v1/digest").raw
    depot.call("PATCH", "/v1/records/odd/a", {"more": 1})
    trial.check("digest", depot.get("/v1/digest").raw != before, "a patch left the digest as it was")

    tags = depot.save([line("patch", "many", f"{n % 5000:04}", {"n": n}) for n in range(10000)])
    ticks = [int(tag.rsplit(":", 1)[1]) for tag in tags]
    trial.equal("batch", ticks, list(range(ticks[0], ticks[0] + 10000)), "ticks of the longest batch")
    trial.equal("batch", [r["body"]["n"] for r in pages(depot, "/v1/records/many?", 10000)], list(range(5000, 10000)), "order")
    trial.equal("paging", len(depot.get("/v1/records/many").json["records"]), 100, "the default limit")
    one = json.dumps(line("put", "forms", "1", {}))
    for text in one, one + "\r\n" + one + "\r\n", one + "\n\n", json.dumps(dict(reversed(json.loads(one).items()))):
        trial.equal("batch", depot.call("POST", "/v1/batch", text).status, 200, f"batch {text!r}")
    for path, kind in ("/", "text/html"), ("/metrics", "text/plain"), ("/openapi.json", "application/json"):
        page = depot.get(path)
        trial.check("status", page.status == 200 and page.state and kind in page.headers["Content-Type"], f"{path}: {page}")


def bad_requests():
    record, good = "/v1/records/c/1", line("put", "c", "2", {})
    for collection in "A", "1a", "_a", "a.b", "a" * 65, "%C3%A9", "a%0A", "":
        yield "PUT", f"/v1/records/{collection}/1", "{}"
    for record_id in "", "x" * 257, "%C3%A9" * 129, "%FF", "%C0%80", "%ED%A0%80", "%", "%G0", "%F4%90%80%80":
        yield "PUT", f"/v1/records/c/{record_id}", "{}"
    for body in ["", "[]", "1", "null", '"x"', "{", "{}{}", "{} x", '{"a":}', '{"a":1,}', "{'a':1}", '{"a":NaN}', '{"a":01}',
                 '{"a":+1}', '{"a":1.}', '{"a":"\n"}', '{"a":"\\x"}', '{"a":[1,]}', '{/**/}', b'{"a":"\xff"}', b'{"\xff":1}',
                 b'{"a":"\xc0\x80"}', b'{"a":["\xed\xa0\x80"]}', '{"a":1}'.encode("utf-16"), body_of(MIB + 1)]:
        yield "PUT", record, body
        yield "PATCH", record, body
    for query in ["merge=x", "merge=KEEP", "resolves=x", "resolves=a:b", "resolves=solo:1:-1", "wait_for=x",
                  "wait_for=peer&timeout=x", "wait_for=peer&timeout=-1s"]:
        yield "PUT", f"{record}?{query}", "{}"
    for query in ["limit=0", "limit=10001", "limit=-1", "limit=x", "limit=1.5", "limit=4294967297", "wait_for=peer",
                  "wait_for=a:b:c", "wait_for=solo:1:99999999999999999999", "prefix=%FF", "after=%"]:
        yield "GET", "/v1/records/c?" + query, None
    for wrong in ["x", "[]", "{}", json.dumps(good) * 2, {**good, "op": "get"}, {**good, "op": 1}, {**good, "id": ""},
                  {**good, "id": 7}, {**good, "id": None}, {**good, "id": "\ud800"}, {**good, "id": "x" * 257},
                  {**good, "collection": "C"}, {**good, "body": []}, {**good, "body": None}, line("patch", "c", "2"),
                  {**good, "merge": "x"}, {**good, "resolves": "x"}, {**good, "resolves": [1]},
                  '{"op":"put","collection":"c","id":"2","body":%s}' % body_of(MIB + 1)]:
        yield "POST", "/v1/batch", ndjson([good, wrong, good])
    yield "POST", "/v1/batch", ndjson([good] * 10001)
    yield "POST", "/v1/batch", batch_of(16 * MIB + 1)
    yield from [("POST", record, "{}"), ("GET", "/v1/batch", None), ("DELETE", "/v1/records/c", None),
                ("GET", "/v2", None), ("GET", record, None), ("BREW", "/", None), ("GET", "/" + "x" * 20000, None)]


def batch_of(size):
    frame = '{"op":"put","collection":"big","id":"%02d","body":%s}\n'
    lines = "".join(frame % (n, body_of(MIB - 100)) for n in range(16))
    return lines + frame % (16, body_of(size - len(lines) - len(frame % (16, ""))))


@scenario(seconds=15)
def bad_input_and_limits(trial):
    depot = trial.fleet.depot("solo").start()
    for method, path, body in bad_requests():
        before = depot.get("/v1/clocks").raw
        answer = depot.call(method, path, body)
        refused = (400 <= answer.status < 500 and answer.state and answer.json.get("detail")
                   and answer.headers["Content-Type"].startswith("application/problem+json"))
        trial.check("errors", refused and depot.get("/v1/clocks").raw == before, f"{method} {path:.80} {body!r:.160}: {answer}")

    before = depot.get("/v1/clocks").raw
    with socket.create_connection(depot.http) as client:
        client.sendall(b"POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: 999\r\n\r\n"
                       + ndjson([line("put", "c", "half", {})]).encode())
        client.shutdown(socket.SHUT_WR)
        client.recv(1)
    trial.equal("batch", depot.get("/v1/clocks").raw, before, "a batch whose sender hung up half way")

    trial.equal("records", depot.call("PUT", "/v1/records/c/1", body_of(MIB)).status, 200, "a body of exactly 1 MiB")
    trial.equal("records", depot.call("PUT", "/v1/records/c/3", iter([b'{"a"', b":1}"])).status, 200, "a chunked body")
    trial.equal("batch", depot.batch(['{"op":"put","collection":"c","id":"2","body":%s}' % body_of(MIB)]).status, 200,
                "a line with a body of exactly 1 MiB")
    largest = batch_of(16 * MIB)
    with ThreadPoolExecutor(200) as clients:
        large = [clients.submit(depot.call, "POST", "/v1/batch", largest) for _ in range(12)]
        small = [clients.submit(depot.call, "PATCH", "/v1/records/c/hot", {f"f{n}": n}) for n in range(1000)]
    for answer in large + small:
        trial.check("availability", answer.result().status == 200, f"a write under overload: {answer.result()}")
    trial.equal("merge", len(depot.get("/v1/records/c/hot").json["body"]), 1000, "fields after 1,000 racing patches")
