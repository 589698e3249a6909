"""Scopes in check-history: those that its scoped trains are given, and which of them a train may have had at some time."""
import math
import urllib.parse

SCOPED_TRAINS = 2
# Each has part of `hot`, so that live queries go on. Between any two, a change both gains and loses ranges.
SCOPES = [["big/0..2", "bulk/00", "flood/f1", "hot/k000..k009", "hot/k1", "once", "photos/0", "skewed/k00..k01", "stock/0"],
          ["big", "bulk/0005..04", "flood/f1..f2", "hot/k003..k049", "notes", "photos", "stock/05..14", "traces"],
          ["bulk", "flood/f5", "hot/k002", "hot/k02..k29", "notes", "once/000..001", "skewed", "stock/1", "traces"]]
EVERY_RECORD = ["*"]
# The last train's. It allows the first two scopes, and has all the rights of the visitors but not of the crew.
GRANT = ["big", "bulk/00..04", "flood/f1..f2", "hot", "notes", "once", "photos", "skewed/k00..k01", "stock/0..14", "traces"]
BACKUP_SECONDS = 20  # the longest that a backup waits for an answer
FORGETTING = ("wipe", "old", "backup", "runbook", "lose-outbox")  # the harms that can take a saved scope with them


def includes(ranges: list[str] | None, key: str) -> bool:
    """None stands for every record."""
    collection, _, id = key.partition("/")
    for name, _, ids in (text.partition("/") for text in ranges or []):
        first, _, last = ids.partition("..")
        if name == collection and first <= id and id[:len(last or first)] <= (last or first):
            return True
    return ranges in (None, EVERY_RECORD)


def ends_of(text: str) -> list[str]:
    """The first key of a range, and one that follows all its others."""
    collection, _, ids = text.partition("/")
    first, _, last = ids.partition("..")
    return [f"{collection}/{first}", f"{collection}/{last or first}~"]


def covers(scope: list[str], ranges: list[str]) -> bool:
    return all(any(all(includes([held], key) for key in ends_of(text)) for held in scope) for text in ranges)


def holds_everything(status: dict) -> bool:
    return status["said"].get("held") == EVERY_RECORD


def ranges_in(header: str) -> list[str]:
    return [urllib.parse.unquote(text) for text in header.split(", ") if text]


# Each stretch of keys that any of those scopes share begins with one of these.
EDGES = sorted({key for scope in SCOPES for text in scope for key in ends_of(text)})


class ScopeHistory:
    """A change lasts from its answer to the next change's. One without an answer may have happened, and a lost disk may have any scope that was chosen earlier.

    A full train gives up its ranges only once depots have all that it holds, which is certain only when the fleet is next at rest."""

    def __init__(self, given: list[str], faults: list[dict], rests: list[tuple[float, float]]):
        self.spans, self.rests = [[given, -math.inf, math.inf]], [reached for _, reached in rests]
        chosen = [given]
        for fault in faults:
            if fault["what"] == "harmed" and fault["how"] in FORGETTING:
                self.spans += [[scope, fault["end"], math.inf] for scope in chosen]
                source, copied = fault["copied"] or (None, 0)  # another replica's backup is always a full one
                if source and (source != fault["node"] or EVERY_RECORD in self.between(copied, copied + BACKUP_SECONDS)):
                    self.spans.append([EVERY_RECORD, fault["end"], self.next_rest(fault["end"])])
            elif fault["what"] == "rescoped" and fault["status"] not in (403, 507):
                chosen += [fault["scope"]] * (fault["scope"] not in chosen)
                for span in self.spans if fault["status"] == 200 else ():
                    span[2] = min(span[2], self.next_rest(fault["end"]) if span[0] == EVERY_RECORD else fault["end"])
                self.spans.append([fault["scope"], fault["start"], math.inf])

    def next_rest(self, time: float) -> float:
        return min((rest for rest in self.rests if rest > time), default=math.inf)

    def between(self, start: float, end: float) -> list[list[str]]:
        return [scope for scope, since, until in self.spans if since <= end and start < until]

    def possible(self, event: dict) -> list[list[str]]:
        return self.between(event["start"], event["end"])

    def since_rest(self, event: dict) -> list[list[str]]:
        """At rest it had nothing left to fetch. So it has held all that these share ever since, and may be fetching anything else."""
        return self.between(max((rest for rest in self.rests if rest < event.get("start", event["end"])), default=0), event["end"])

    def may_be_without(self, key: str, event: dict) -> bool:
        return not all(includes(scope, key) for scope in self.since_rest(event))

    def may_hold(self, key: str, event: dict) -> bool:
        return any(includes(scope, key) for scope in self.possible(event))

    def may_cover(self, read: dict) -> bool:
        return any(covers(scope, read["covers"]) for scope in self.possible(read))

    def left_out(self, read: dict) -> list[str]:
        """An answer is judged by the ranges that it says it covers, so it must not say too few."""
        asked = [key for key in EDGES if key.startswith(read["low"].partition("/")[0])]
        return [key for key in asked if not includes(read["covers"], key) and not self.may_be_without(key, read)]

    def excuses(self, event: dict) -> bool:
        """Whether the scope accounts for a refusal."""
        error = event.get("error", "")
        if event["status"] == 503 and "scope has just changed" in error:
            return len(self.since_rest(event)) > 1 and lacks([], event)
        if event["status"] == 503 and "scope" in error:
            return len(self.since_rest(event)) > 1 and self.may_await_ranges(event)
        return event["status"] == 421 and any(lacks(scope, event) for scope in self.possible(event))

    def may_await_ranges(self, request: dict) -> bool:
        """A narrowed read goes on with whatever is held, unless it waits for `current`."""
        if request.get("within"):
            return request["wait"] == "current" or not self.left_out(request | {"covers": []})
        return any(lacks(scope, request) for scope in self.since_rest(request))


def lacks(scope: list[str], request: dict) -> bool:
    """Whether the request needs more than that scope. A write with no condition and no `resolves` needs nothing."""
    if lines := request.get("lines"):
        return any(not includes(scope, line["key"]) for i, line in enumerate(lines) if line["resolves"] or i == 0 and "expects" in request)
    if request.get("what", "get") == "get":
        return not includes(scope, request.get("key") or request["low"])
    if request["what"] == "sync":
        return not covers(scope, request["covers"])
    collection = request["low"].partition("/")[0]
    if not request["within"]:
        return scope != EVERY_RECORD and collection not in scope
    return not any(text == "*" or collection in ("", text.partition("/")[0]) for text in scope)
