"""Random JSON, and the same with a byte or two spoiled. Python's parser says which is legal, and what it means."""
import json

from harness.data import SHORT, has_left_the_log
from harness.fleet import until
from harness.trial import scenario
from harness.web import exact
from scenarios.shapes import NUMBERS, compare

PIECES = ["a", "b", "0", "17", " ", "é", "😀", "\x7f", "\u2028", "{", "]", ",", ":", "null", r"\"", r"\\", r"\/", r"\n", r"\t",
          r"\u0061", r"\u00E9", r"\u0000", r"\ud83d\uDE00", r"\ud800"]
SPOILERS = [bytes([byte]) for byte in b'"\\{}[],:-+.eE0u nt\t\r\n\0\x0b\x1f\x80\xc3\xed\xf4\xff'] + [b"", b"", b"\xef\xbb\xbf"]


class Author:
    def __init__(self, random, spaces):
        self.random, self.spaces = random, spaces

    def padded(self, text):
        before, after = ("".join(self.random.choices(self.spaces, k=self.random.choice([0, 0, 0, 1, 3]))) for _ in "ab")
        return before + text + after

    def string(self):
        return '"%s"' % "".join(self.random.choices(PIECES, k=self.random.choice([0, 1, 1, 2, 3, 9])))

    def members(self, depth):
        return "{%s}" % self.padded(",".join(self.padded(self.string()) + ":" + self.value(depth) for _ in range(self.random.randrange(4))))

    def value(self, depth):
        makers = [self.string, lambda: self.random.choice(NUMBERS), lambda: self.random.choice(["true", "false", "null"]),
                  lambda: self.members(depth - 1),
                  lambda: "[%s]" % self.padded(",".join(self.value(depth - 1) for _ in range(self.random.randrange(4))))]
        return self.padded(self.random.choice(makers if depth else makers[:3])())

    def body(self):
        text = self.padded(self.members(3)).encode()
        for _ in range(self.random.choice([0, 0, 1, 1, 2])):
            at = self.random.randrange(len(text) + 1)
            text = text[:at] + self.random.choice(SPOILERS) + text[at + self.random.randrange(2):]
        return text


def meaning(body):
    """The record that a body stands for, or None if it must be refused. Its fields' names must be text, and differ."""
    try:
        record = exact(body.decode())
        if not isinstance(record, dict):
            return None
        names = [name.encode() for name, _ in json.loads(body.decode(), object_pairs_hook=list)]
        return record if len(names) == len(set(names)) else None
    except ValueError:
        return None


@scenario(seconds=45)
def json_grammar(trial):
    fleet, written = trial.fleet, {}
    depot = fleet.depot("depot", *SHORT)
    live, late = (fleet.train(name).dials(depot) for name in ("live", "late"))
    fleet.start(depot, live)
    single, in_a_line, legal_lines = Author(trial.random, " \t\r\n"), Author(trial.random, " \t\r"), []
    for n in range(8000):
        if n % 2:
            body = single.body()
            answer = depot.call("PUT", f"/v1/records/c/{n}", body)
        else:
            body = in_a_line.body().replace(b"\n", b"\r")
            text = b'{"\\u006fp" :"p\\u0075t",\t"body":%s,"id":"%d","merge":null, "collection":"c"}\n' % (body, n)
            answer = depot.call("POST", "/v1/batch", text)
            legal_lines += [text] * (answer.status == 200)
        expected = meaning(body)
        trial.equal("errors" if expected is None else "availability", answer.status, 400 if expected is None else 200, repr(body))
        if answer.status == 200:
            written["c", str(n)] = expected
    trial.check("checker", 2000 < len(written) < 6000, f"{len(written)} of 8,000 bodies were legal")
    last = depot.call("POST", "/v1/batch", b"".join(legal_lines)).json["tags"][-1]
    until(lambda: has_left_the_log(depot, last), 30, pause=0.5)
    late.start()
    trial.check("snapshot", late.shows(last) and late.status()["received"]["snapshots"] == 1, "no snapshot for a new train")
    for route, replica in ("where written", depot), ("by delta", live), ("by snapshot", late):
        compare(trial, route, map(exact, replica.get("/v1/export").raw.split(b"\n")[:-1]), written)
    trial.converges("random JSON")
