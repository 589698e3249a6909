"""Shows that the history checker can fail: each of these spoils a real record, and its claim must then be found broken."""
from oracle.history import History


def spoil(history):
    """Yields (claim, event, the changes that spoil it)."""
    final = [read for read in history.reads if read["final"]][-1]
    run = max(final["heads"], key=final["heads"].get)
    count, highest = final["ledger"][run]
    first, second = history.saved[0], next(w for w in history.saved[1:] if w["name"] == history.saved[0]["name"])
    yield "order", final, {"ledger": {**final["ledger"], run: (count - 1, highest)}}
    yield "causality", final, {"saw": {run: {"nobody": 1}}}
    yield "values", final, {"wrong": 1}
    yield "tags", second, {"tags": first["tags"]}
    yield "availability", first, {"status": 503}
    for claim in "durability", "monotonic", "current":
        yield claim, final, {"heads": {**final["heads"], run: 0}}


def missed(events):
    """Yields each claim, and whether its corruption went unnoticed."""
    for claim, victim, changes in spoil(History(events)):
        spoilt = {**victim, **changes}
        verdicts = History([spoilt if event is victim else event for event in events]).verdicts()
        yield claim, not any(name == claim and wrong for name, wrong, _ in verdicts)
