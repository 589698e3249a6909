"""Holds a recorded history against the promises. It is a pure function of the record."""
import bisect
import collections
import math

SILENCE_SECONDS = 10  # A dead link may pass for a live one this long.
ANNOUNCED_SECONDS = 5  # A current replica may lack what was announced this recently.
SLACK_SECONDS = 2  # One heartbeat, and the checker's own timing.


def lacking(shown, wanted):
    return {run: (shown.get(run, 0), count) for run, count in wanted.items() if shown.get(run, 0) < count}


class History:
    def __init__(self, events):
        self.of = collections.defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        self.reads = sorted((read for read in self.of["read"] if read["status"] == 200), key=lambda read: read["ended"])
        self.saved = [write for write in self.of["write"] if write["tags"] and "run" in write]
        self.destroyed = {event["disk"]: event["at"] for event in self.of["destroyed"]}

    def verdicts(self):
        """Yields (claim, what is wrong or something false, the event)."""
        for rule in self.closure, self.monotonic, self.durability, self.tags, self.availability, self.current:
            yield from rule()

    def closure(self):
        for read in self.reads:
            for saw in read["saw"].values():
                yield "causality", lacking(read["heads"], saw), read
            if "ledger" in read:
                highest = {run: top for run, (_, top) in read["ledger"].items()}
                holes = {run: entry for run, entry in read["ledger"].items() if entry[0] != entry[1]}
                yield "order", holes or lacking(highest, read["heads"]), read
                yield "values", read["wrong"], read

    def monotonic(self):
        facts = [(read["ended"], read["disk"], read["heads"]) for read in self.reads]
        facts += [(write["ended"], write["disk"], {write["run"]: write["count"]}) for write in self.saved]
        facts.sort(key=lambda fact: fact[0], reverse=True)
        known = collections.defaultdict(collections.Counter)
        for read in sorted(self.reads, key=lambda read: read["began"]):
            while facts and facts[-1][0] < read["began"]:
                _, disk, heads = facts.pop()
                known[disk] |= collections.Counter(heads)
            if read["ended"] < self.destroyed.get(read["disk"], math.inf):
                yield "monotonic", lacking(read["heads"], known[read["disk"]]), read

    def durability(self):
        """Scenarios let the fleet converge between two losses of a disk, so two copies are always enough."""
        safe, sent = collections.Counter(), collections.Counter()
        for write in self.of["write"]:
            if "run" in write:
                sent[write["run"]] = write["count"]
        for write in self.saved:
            if write["on_peer"] or write["disk"] not in self.destroyed:
                safe[write["run"]] = write["count"]
        origins = {write["run"]: write["disk"] for write in self.saved}
        for read in self.reads:
            safe |= collections.Counter({run: count for run, count in read["heads"].items()
                                         if read["disk"] not in self.destroyed or origins.get(run, read["disk"]) != read["disk"]})
        for read in self.reads:
            if read["final"]:
                yield "durability", lacking(read["heads"], safe), read
                yield "values", lacking(sent, read["heads"]), read

    def tags(self):
        given = set()
        for write in self.of["write"]:
            yield "tags", [tag for tag in write["tags"] if tag in given or not tag.startswith(write["name"] + ":")], write
            given.update(write["tags"])

    def availability(self):
        changes = collections.defaultdict(list)
        for event in self.of["process"]:
            changes[event["replica"]].append((event["at"], event["running"]))
        for call in self.of["read"] + self.of["write"]:
            excused = call["status"] == 0 and False in values_during(changes[call["replica"]], call["began"], call["ended"])
            yield "availability", call["status"] not in (200, 202) and not excused and f"status {call['status']}", call

    def current(self):
        """A current answer needs a depot whose link can have been up, and has all that this depot showed long enough ago."""
        links, shown = collections.defaultdict(list), collections.defaultdict(list)
        for event in self.of["link"]:
            links[event["replica"], event["peer"]].append((event["at"], event["passable"]))
        for read in self.reads:
            shown[read["replica"]].append(read)

        def vouches(depot, changes, read):
            since = read["began"] - SILENCE_SECONDS - SLACK_SECONDS
            earlier = bisect.bisect(shown[depot], since - ANNOUNCED_SECONDS, key=lambda r: r["ended"])
            old = shown[depot][earlier - 1] if earlier else None
            return True in values_during(changes, since, read["ended"]) and (
                not old or self.destroyed.get(old["disk"], math.inf) < read["ended"] or not lacking(read["heads"], old["heads"]))  # pylint: disable=unsubscriptable-object

        for read in self.reads:
            me = read["replica"]
            if read["state"] == "current" and any(dialler == me for dialler, _ in links):
                depots = [(b if a == me else a, changes) for (a, b), changes in links.items()
                          if a == me or (b == me and a.startswith("depot"))]
                yield "current", not any(vouches(*depot, read) for depot in depots) and "no depot vouches for it", read


def values_during(changes, began, ended):
    before = [value for at, value in changes if at <= began]
    return set(before[-1:] or [False]) | {value for at, value in changes if began < at <= ended}
