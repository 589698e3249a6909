"""One writer's numbered puts and deletes. Whatever a replica shows of them must be the outcome of some first n."""
import bisect
import collections


class Sequence:
    def __init__(self, writes):
        """`writes[n - 1]` is write n: an id, and a summary of the body that has `n`, or None for a delete."""
        self.writes, self.by_id = writes, collections.defaultdict(list)
        for n, (record_id, _) in enumerate(writes, 1):
            self.by_id[record_id].append(n)

    def after(self, n, selects=lambda body: True):
        last = {record_id: numbers[at - 1] for record_id, numbers in self.by_id.items() if (at := bisect.bisect(numbers, n))}
        bodies = {record_id: self.writes[number - 1][1] for record_id, number in last.items()}
        return {record_id: body for record_id, body in bodies.items() if body and selects(body)}

    def objection(self, shown, at_least, at_most, selects=lambda body: True):
        """Why no n in the range explains what was shown, or None."""
        first = max([at_least, *(body.n for body in shown.values())])
        state = self.after(first, selects)
        differing = {record_id for record_id in state.keys() | shown.keys() if state.get(record_id) != shown.get(record_id)}
        examples = [(record_id, state.get(record_id), shown.get(record_id)) for record_id in sorted(differing)[:3]]
        count = len(differing)
        for record_id, body in self.writes[first:at_most]:
            if not differing:
                break
            due = body if body and selects(body) else None
            (differing.discard if due == shown.get(record_id) else differing.add)(record_id)
        return f"{count} records are not as after write {first} or any up to {at_most}, as (id, due, shown): {examples}" if differing else None
