"""Legal requests that are as awkward as the limits allow, and clients that misbehave."""
import json
import socket

from harness.data import fill, mark
from harness.trial import scenario
from harness.web import line, ndjson

MIB = 1 << 20


def raw(replica, request):
    with socket.create_connection(replica.http, timeout=20) as client:
        client.sendall(request)
        return b"".join(iter(lambda: client.recv(65536), b""))


@scenario(seconds=25)
def awkward_clients(trial):
    depot = trial.fleet.depot("solo").start()
    put = b"PUT /v1/records/c/%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 7\r\n%s\r\n{\"n\":%d}"
    get = b"GET /v1/records/c/%s HTTP/1.1\r\nHost: localhost\r\n%s\r\n"
    close = b"Connection: close\r\n"
    answers = raw(depot, b"".join(put % (b"p", b"", n) + get % (b"p", b"") for n in range(9)) + get % (b"none", close))
    places = [answers.find(b'"body":{"n":%d}' % n) for n in range(9)]
    trial.check("records", -1 not in places and places == sorted(places), f"pipelined requests: {answers[-300:]}")
    trial.check("records", b" 200 " in raw(depot, put % (b"e", b"Expect: 100-continue\r\n" + close, 1)), "Expect: 100-continue")
    trial.check("records", b'"n":8' in raw(depot, b"GET /v1/records/c HTTP/1.0\r\n\r\n"), "HTTP/1.0")
    if b" 200 " in raw(depot, put % ("é".encode(), close, 1)):
        trial.equal("records", depot.get("/v1/records/c/%C3%A9").status, 200, "an id that was sent unencoded")
    for junk in b"\0\1\2 junk\r\n\r\n", b"PUT /v1/records/c/1 HTTP/1.1\r\nContent-Length: x\r\n\r\n":
        answer = raw(depot, junk).lower()
        trial.check("errors", b" 400 " in answer and b"tideline-state" in answer and b"problem+json" in answer, f"{junk}: {answer}")

    depot.call("PUT", "/v1/records/c/names", r'{"a":1,"\u00e9":2,"\/":3}')
    depot.call("PATCH", "/v1/records/c/names", '{"\\u0061":null,"é":4,"/":5}')
    trial.check("merge", depot.get("/v1/records/c/names").json["body"] == {"é": 4, "/": 5}, "two spellings of one field name")
    twice = depot.call("PUT", "/v1/records/c/twice", '{"a":1,"a":2}')
    trial.check("values", twice.status == 400 or depot.get("/v1/records/c/twice").json["body"] == {"a": 2}, "a repeated name")
    for depth in 1001, 100000:
        deep = '{"a":%s%s}' % ("[" * depth, "]" * depth)
        answer = depot.call("PUT", "/v1/records/deep/1", deep)
        trial.check("availability", answer.status == 200 and deep.encode() in depot.get("/v1/records/deep/1").raw,
                    f"a valid body nested {depth} deep: {answer}")

    fill(depot, "bulk", 20000, trial.random, size=500)
    idlers = []
    for path in ["export"] * 40 + ["changes?from=oldest"] * 40 + ["digest?wait_for=solo:1:1&timeout=5m"] * 700:
        idlers.append(socket.create_connection(depot.http))
        idlers[-1].sendall(f"GET /v1/{path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    for method, path in ("DELETE", "/v1/records/c/p"), ("GET", "/v1/records/c/e"), ("GET", "/v1/export"), ("GET", "/v1/digest"):
        answer = depot.call(method, path, timeout=30)
        trial.check("availability", answer.status == 200, f"{method} {path} beside clients that wait or never read: {answer}")


def saves(trial, replica, what, lines):
    answer = replica.batch(json.dumps(each, separators=(",", ":")) for each in lines)
    return trial.check("availability", answer.status == 200, f"{what}: {answer}")


def depot_and_absent_train(fleet):
    depot = fleet.depot("depot")
    train = fleet.train("train").dials(depot)
    fleet.start()
    train.links[depot].cut()
    return depot, train


@scenario(seconds=70)
def wide_records(trial):
    depot, train = depot_and_absent_train(trial.fleet)
    saves(trial, depot, "a million fields", (line("patch", "c", "1", {f"{n:x}_{i:x}": 0 for i in range(70000)}) for n in range(15)))
    saves(trial, depot, "a million more", (line("patch", "c", "2", {f"{n:x}_{i:x}": 0 for i in range(70000)}) for n in range(15)))
    trial.equal("values", len(depot.get("/v1/records/c/1").json.get("body", ())), 1050000, "fields of the widest record")
    saves(trial, depot, "a put over a million fields", [line("put", "c", "1", {"only": 1})])
    trial.fleet.heal()
    trial.converges("wide records")
    trial.equal("values", train.get("/v1/records/c/1").json.get("body"), {"only": 1}, "the widest record, replaced")
    saves(trial, depot, "10,000 patches of a record with a million fields", (line("patch", "c", "2", {"n": n}) for n in range(10000)))


@scenario(seconds=90)
def large_records(trial):
    """2.4 GB that shrink to nothing: more than the heap, for whoever forgets to count them decoded."""
    depot, train = depot_and_absent_train(trial.fleet)
    template = ndjson(line("put", "large", f"BATCH/{n}", {"x": "y" * (MIB - 9)}) for n in range(15)).encode()
    for n in range(160):
        answer = depot.call("POST", "/v1/batch", template.replace(b"BATCH", b"%d" % n))
        if not trial.check("availability", answer.status == 200, f"a batch of large records: {answer}"):
            return
    last = mark(depot, "last")
    trial.fleet.heal()
    trial.check("convergence", train.shows(last), f"large records did not arrive: {train.output.read_text()[-200:]}")
    train.kill()
    train.start()
    with socket.create_connection(train.http, timeout=60) as client:
        client.sendall(b"GET /v1/records/large?limit=10000 HTTP/1.0\r\n\r\n")
        size = sum(map(len, iter(lambda: client.recv(MIB), b"")))
    trial.check("paging", size > 2400 * (MIB - 9), f"a page of 2,400 large records ended after {size} bytes")
    trial.equal("digest", train.get("/v1/digest").raw, depot.get("/v1/digest").raw, "digests of large records")
