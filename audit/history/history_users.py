"""Users in check-history: the clients that make them, remove them and try their tokens, and the check of what those were told.

The *crew* are never removed, and make half of the writes. *Visitors* come and go at every depot, often under names that were used before.
"""
import collections
import itertools

from common import attempt, bearer, holds, reached
from fleet import Replica, path
from history_clients import Client
from history_oracle import REPLACED, Oracle, cannot_check_user, where

CREW = ("ann", "bo.b@rail", "c" * 64)
VISITORS_RIGHTS, BEYOND_THEM = {"read": ["hot"]}, path("bulk", "0001")


class UserClient(Client):
    visitors = itertools.count()
    tokens: list[dict] = []  # each with its name, its secret and the tag of its issue
    removals: dict[str, list[str]] = collections.defaultdict(list)  # their tags, by name

    def change(self, what: str, name: str, method: str, suffix: str = "", body: dict | None = None) -> dict | None:
        event = {"kind": "user", "what": what, "name": name}
        answer = self.ask(event, method, f"/v1/users/{name}{suffix}", body)
        said = answer.json() if event["status"] == 200 else None
        self.history.add(event | ({"tag": said["tag"]} if said else {}))
        return said

    def enrol(self, name: str, rights: dict) -> dict | None:
        return self.change("rights", name, "PUT", body=rights) and self.change("issue", name, "POST", "/tokens")

    def enrol_crew(self, nodes: list[Replica]) -> None:
        for name in CREW:
            issued = self.enrol(name, {"write": ["*"]})
            reached(issued and all(holds(node, issued["tag"], 30) for node in nodes), f"the user {name} did not reach every replica")
            self.crew[name] = issued["token"]

    def change_user(self) -> None:
        choice, names = self.random.random(), [token["name"] for token in self.tokens[-6:]]
        name = self.random.choice(names) if names and choice < 0.75 else f"visitor-{next(self.visitors)}"
        if choice < 0.5:
            if removed := self.change("removal", name, "DELETE"):
                self.removals[name].append(removed["tag"])
        elif issued := self.enrol(name, VISITORS_RIGHTS):
            self.tokens.append(issued | {"name": name})

    def try_token(self, token: dict, tags: list[str], **more) -> None:
        """First asks which of those changes to its user the replica shows."""
        event = {"kind": "token", "name": token["name"], "issue": token["tag"], "asked": self.history.now(), "beyond": self.random.random() < 0.3, **more}
        event["holds"] = [tag for tag in tags if attempt(holds, self.node, tag, 0) is True]
        self.ask(event, "GET", BEYOND_THEM if event["beyond"] else "/v1/me", headers=bearer(token["token"]))
        self.history.add(event)

    def try_some_token(self) -> None:
        if self.tokens:
            token = self.random.choice(self.tokens[-self.random.choice([5, 20, 10 ** 6]):])
            self.try_token(token, [self.random.choice(self.removals[token["name"]] or [token["tag"]])])

    def try_every_token(self) -> None:
        for token in self.tokens:
            self.try_token(token, [], at_rest=True)


class UserCheck:
    def __init__(self, oracle: Oracle):
        self.oracle, self.check, self.notes = oracle, oracle.check, oracle.notes
        self.changes = {event["tag"]: event for event in oracle.events if event["kind"] == "user" and "tag" in event}
        self.removals: dict[str, list[dict]] = collections.defaultdict(list)  # by name, answered or not
        self.known: dict[str, set[str]] = {name: set() for name in oracle.nodes}  # the changes that each replica must go by
        self.shown: dict[str, set[str]] = {name: set() for name in oracle.nodes}  # those that it has shown on its present disk
        for event in oracle.events:
            if event.get("what") == "removal":
                self.removals[event["name"]].append(event)

    def judge(self) -> None:
        steps = [(event["start" if event["kind"] == "token" else "end"], event) for event in self.oracle.events]
        for _, event in sorted(steps, key=lambda step: step[0]):
            if handler := getattr(self, "on_" + event["kind"], None):
                handler(event)

    def check_author(self, event: dict, tag: str, named: str | None) -> None:
        if write := self.oracle.by_tag.get(tag):
            wanted = None if event.get("what") == "export" else write.event.get("user")
            self.check("D85", named == wanted, lambda: f"{where(event)} says that {named} made {write}, and should name {wanted}")

    def on_read(self, read: dict) -> None:
        for record in read.get("records", []):
            tags = [record["tag"], *(tag for values in record["values"].values() for _, tag in values)]
            for tag, named in record.get("by") or dict.fromkeys(tags).items():
                self.check_author(read, tag, named)

    def on_feed(self, event: dict) -> None:
        if event["event"] == "change":
            self.check_author(event, event["tag"], event.get("by"))
            self.check("D86", event["tag"] not in self.changes, lambda: f"{where(event)} gave {event['key']}")

    def on_user(self, change: dict) -> None:
        if "tag" in change:
            self.notes["users removed"] += change["what"] == "removal"
            self.learn(change["node"], [change["tag"]], change["start"], change["end"])

    def is_replaced(self, name: str, start: float, end: float) -> bool:
        return any(harm["how"] in REPLACED and start < harm["end"] < end for harm in self.oracle.nodes[name].harms)

    def learn(self, name: str, tags: list[str] | set[str], start: float, end: float) -> None:
        if not self.is_replaced(name, start, end):
            self.known[name].update(tags)
            self.shown[name].update(tags)

    def on_fault(self, fault: dict) -> None:
        """A new disk must go by all that the last one knew and that another replica still has, unless its name starts afresh."""
        starts_afresh = fault["what"] in ("retired", "accepting")
        if starts_afresh or fault.get("how") in REPLACED:
            self.shown[fault["node"]] = set()
            surviving = set().union(*self.shown.values())
            for known in self.known.values():
                known &= surviving
        if starts_afresh:
            self.known[fault["node"]].intersection_update(*(known for name, known in self.known.items() if name.startswith("depot") and name != fault["node"]))

    def promise(self, id: str, name: str) -> str:
        """The holder of a grant gets its users apart from its records."""
        return f"{id} S8" if name in self.oracle.fleet.get("grants", {}) else id

    def on_token(self, event: dict) -> None:
        name, status, issue = event["node"], event["status"], self.changes[event["issue"]]
        self.learn(name, set().union(*self.shown.values()) if event.get("at_rest") else event["holds"], event["asked"], event["start"])
        if status is None or cannot_check_user(event, self.oracle.nodes[name]) or self.is_replaced(name, event["asked"], event["end"]):
            return
        self.check("D84", status in (401, 403 if event["beyond"] else 200), lambda: f"{where(event)}: {event['name']} got {status}: {event.get('error')}")
        # A token that was issued before a removal was sent is either earlier than that or concurrent, and dies in both cases.
        removals = [removal for removal in self.removals[event["name"]] if removal["start"] < event["end"]]
        if fatal := [removal["tag"] for removal in removals if removal.get("tag") in self.known[name] and issue["end"] < removal["start"]]:
            self.check(self.promise("D83", name), status == 401, lambda: f"{where(event)} gave {status} to the token {issue['tag']} of {event['name']}, whom {fatal[0]} had removed")
        elif not removals and issue["tag"] in self.known[name]:
            self.check(self.promise("D82", name), status != 401, lambda: f"{where(event)} refused the token {issue['tag']} of {event['name']}, whom nobody had removed")
