"""What a record proves about a change of scope: which ranges the train surely held, and which it surely lacked. See docs/scopes.md."""
import bisect
from collections import defaultdict

from strict_scopes import edges_of, includes, ranges_of_status


class Rescopes:
    """A change begins with a start, and is over at the first answer that says `current`, or that `scope.held` is `scope.wanted`."""

    def __init__(self, events):
        self.steps = defaultdict(list)  # by replica: (time, the scopes that it has had since its last change was over)
        self.held = defaultdict(list)  # by replica: (time of asking, life, what its status said that it held)
        self.first, self.started, self.last_fault = {}, {}, {}
        for e in sorted(events, key=lambda e: e["t1"]):
            if e["kind"] == "fault":
                self.last_fault[e["node"]] = e["what"]
            elif e["kind"] == "start":
                self.start(e)
            elif e.get("scope") and e.get("status", 0) > 0 and e["t0"] > self.started[e["node"]]["t1"]:
                self.answer(e)

    def start(self, e):
        node, steps = e["node"], self.steps[e["node"]]
        first, had = self.first.setdefault(node, e["scope"]), steps[-1][1] if steps else []
        if steps and e["disk"] != self.started[node]["disk"]:  # the backup and the copy are from the beginning of the run
            had = [] if self.last_fault.get(node) == "wipe" else [first]
        self.started[node] = e
        steps.append((e["t1"], [scope for scope in had if scope != e["scope"]] + [e["scope"]]))

    def answer(self, e):
        is_over, steps = e["state"] == "current", self.steps[e["node"]]
        if e["kind"] == "status" and e["status"] == 200:
            held, wanted = ranges_of_status(e)
            bisect.insort(self.held[e["node"]], (e["t0"], e["life"], held))
            is_over = is_over or held == wanted
        if is_over and len(steps[-1][1]) > 1:
            steps.append((e["t1"], [e["scope"]]))

    def scopes_during(self, e):
        steps = self.steps[e["node"]]
        begin, end = (bisect.bisect(steps, e[t], key=lambda step: step[0]) for t in ("t0", "t1"))
        return [scope for _, scopes in steps[max(0, begin - 1):end] for scope in scopes]

    def may_await(self, e, key):
        """Whether the record is in a range that was added, by a change that may not have been over when the request was sent."""
        return includes(e["scope"], key) and not all(includes(scope, key) for scope in self.scopes_during(e))

    def may_await_any(self, e, collection=None):
        scopes = [scope for scope in self.scopes_during(e) if scope]
        return any(self.may_await(e, key) for scope in scopes for key in edges_of(scope) if collection in (None, key[0]))

    def surely_awaits(self, e, key):
        """Whether, besides, the same process said afterwards that it lacked that range."""
        held = self.held[e["node"]]
        later = held[bisect.bisect(held, (e["t1"],)):][:1]
        return self.may_await(e, key) and any(life == e.get("life") and not includes(ranges, key) for _, life, ranges in later)
