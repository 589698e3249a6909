"""The merge rules, written from the interface's words alone: a record is a function of the set of writes held."""
from dataclasses import dataclass, field

EXISTS = object()  # A field that every put and patch sets, since a record without fields still exists.


@dataclass(eq=False)
class Write:
    stamp: int
    writer: str
    op: str
    body: dict
    latest: bool
    resolves: list
    tag: str = ""
    replaces: set = field(default_factory=set)  # of (field, Write)

    def sets(self):
        if self.op == "delete":
            return []
        return [EXISTS] + [name for name, value in self.body.items() if value is not None or self.op == "put"]

    def touches(self, name):
        return self.op != "patch" or name in self.body

    def __repr__(self):
        rule = "latest" if self.latest else "keep"
        return f"{self.writer}@{self.stamp} {rule} {self.op} {self.body} {[w.stamp for w in self.resolves] or ''}"


def visible(held):
    """For each field, the writes whose values show, highest stamp first."""
    replaced = set().union(*(write.replaces for write in held))
    fields = {}
    for write in sorted(held, key=lambda write: -write.stamp):
        for name in write.sets():
            hidden = any(other.latest and other.stamp > write.stamp and other.touches(name) for other in held)
            if not hidden and (name, write) not in replaced:
                fields.setdefault(name, []).append(write)
    return fields


def make(write, held):
    """Works out what a write replaces, from what its replica holds."""
    if write.latest:
        return
    for name, values in visible(held).items():
        if name is EXISTS:
            gone = values if write.op == "delete" else []
        elif name in write.sets():
            gone = [values[0]] + [v for v in values if v in write.resolves]
        else:
            gone = values if write.touches(name) else []
        write.replaces.update((name, value) for value in gone)


def is_a_ghost(held):
    """The one case that the interface leaves open, and docs/formats.md settles: a delete, and concurrent edits that all
    set values, none of which is left to show."""
    makers = visible(held)[EXISTS]
    return any(write.op == "delete" and write.stamp > makers[0].stamp for write in held) and all(
        maker.sets() != [EXISTS] and any(other.latest and other.stamp > maker.stamp for other in held) for maker in makers)


def record(held):
    """The body, the conflicts and the allowed tags, or None. A write that only removes may or may not count as visible."""
    fields = visible(held)
    if not fields or set(fields) == {EXISTS} and is_a_ghost(held):
        return None
    makers = fields.pop(EXISTS)
    body = {name: values[0].body[name] for name, values in fields.items()}
    conflicts = {name: {v.tag: v.body[name] for v in values[1:]} for name, values in fields.items() if values[1:]}
    newest_value = max((values[0].stamp for values in fields.values()), default=0)
    return body, conflicts, {write.tag for write in makers if write.stamp >= newest_value}
