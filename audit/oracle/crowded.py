"""The rules of model.py, kept up write by write, for one record that has too long a history to be judged afresh."""
import collections

Value = collections.namedtuple("Value", "stamp writer")


class Holding:
    """What one replica holds of the record. Every write sets its fields to its own stamp."""

    def __init__(self):
        self.values = collections.defaultdict(set)
        self.replaced = collections.defaultdict(set)
        self.hidden_below = collections.defaultdict(int)

    def patch(self, stamp, writer, body, latest):
        for name, value in body.items():
            held = self.values[name]
            if latest:
                self.hidden_below[name] = stamp
            gone = {v for v in held if latest or value is None or v == max(held) or v.writer == writer}
            self.replaced[name] |= gone
            held -= gone
            if value is not None:
                held.add(Value(stamp, writer))

    def learn(self, other):
        for name, values in other.values.items():
            self.replaced[name] |= other.replaced[name]
            floor = self.hidden_below[name] = max(self.hidden_below[name], other.hidden_below[name])
            self.values[name] = {v for v in self.values[name] | values if v not in self.replaced[name] and v.stamp >= floor}

    def fields(self):
        return {name: sorted((v.stamp for v in values), reverse=True) for name, values in self.values.items() if values}


def fields_of(record):
    """A record that was read, in the form of `Holding.fields`."""
    return {name: [value] + sorted((rival["value"] for rival in record["conflicts"].get(name, [])), reverse=True)
            for name, value in record["body"].items()}
