"""Falsifies a clean record in one way at a time, to show that the judge can fail. It picks its victims from the record alone."""
import json

from strict_judge import Judge
from strict_model import number, records, split


def answered(h, *kinds):
    return [e for e in h if e["kind"] in kinds and e["status"] == 200]


def finals(h):
    """The last export of each replica."""
    return list({e["node"]: e for e in answered(h, "export") if e.get("final")}.values())


def changes(h):
    items = max((e["items"] for e in h if e["kind"] == "feed"), key=len)
    clock = lambda item: item[2] == "change" and split(item[3]["tag"])[0]
    return items, next(i for i in range(1, len(items) - 1) if clock(items[i]) and clock(items[i - 1]) == clock(items[i]) == clock(items[i + 1]))


def lose_everywhere(h):
    """An answered write leaves no other trace: no replica ever shows it."""
    e = [e for e in answered(h, "write") if len(e["lines"]) == 1][-1]
    line = dict(op="put", collection="u", id="lost", merge="keep", body={"a": 10 ** 9})
    h.append({k: v for k, v in e.items() if k != "cond"} | dict(lines=[line], request=-1, url="", got={"tag": e["node"] + ":0000000000000000:1"}))


def lose_a_record(h):
    """A record is missing from every replica's last export."""
    for e in finals(h):
        e["got"].pop()


def lose_an_update(h):
    """A field that was written more than once lacks the value that was written last of all, in every last export."""
    last = {(w["collection"], w["id"]): w for e in h if e["kind"] == "write" for w in e["lines"]}
    for e in finals(h):
        r, f = next((r, f) for key, r in records(e)[::-1] for f, n in r["body"].items() if key[0] == "k" and number(last[key]) == n)
        del r["body"][f]


def deleted(h):
    """A record that one client read and then deleted, and that the last export lacks."""
    left = dict(records(finals(h)[0]))
    return next((w["collection"], e) for e in answered(h, "write")[::-1]
                if e.get("cond") and (w := e["lines"][0])["op"] == "delete" and (w["collection"], w["id"]) not in left)


def revive_at_rest(h):
    """A deleted record is back in every replica's last export."""
    c, delete = deleted(h)
    for e in finals(h):
        e["got"] = sorted(e["got"] + [delete["cond"] | {"collection": c}], key=lambda r: (r["collection"], r["id"]))


def revive_once(h):
    """One read shows a value again, just after its replica answered the write that replaced it."""
    e = next(e for e in answered(h, "write") if e.get("cond", {}).get("body") and e["lines"][0]["op"] == "put")
    h.append(dict(kind="get", node=e["node"], disk=e["disk"], t0=e["t1"] + 0.001, t1=e["t1"] + 0.002, status=200, state="offline",
                  c=e["lines"][0]["collection"], id=e["cond"]["id"], got=e["cond"]))


def skip_in_a_feed(h):
    items, i = changes(h)
    items.pop(i)


def repeat_in_a_feed(h):
    items, i = changes(h)
    items.insert(i, items[i])


def keyed(h):
    return next(e for e in answered(h, "write") if "key" in e and "tag" in e["got"] and number(e["lines"][0]))


def save_twice(h):
    e = keyed(h)
    h.append(e | {"got": {"tag": e["node"] + ":0000000000000000:1"}})


def save_twice_on_a_new_disk(h):
    save_twice(h)
    h[-1].update(disk=99, t0=h[-1]["t1"] + 1, t1=h[-1]["t1"] + 2)


def refuse_with_room(h):
    h.append(keyed(h) | dict(request=-1, status=507, got={}, t0=0, t1=1))


def refuse_what_is_saved(h):
    """A write that the last exports show was answered with 507."""
    n = next(n for (c, _), r in records(finals(h)[0]) if c == "u" for n in r["body"].values())
    for e in h:
        if e["kind"] == "write" and n in map(number, e["lines"]):
            e.update(status=507, got={})


def erase_own_conflict(h):
    """After the last round, a plain write replaces the value in the body, and also its own replica's conflicting value (N2)."""
    (here, there), t = finals(h)[:2], max(e["t1"] for e in h)
    own, rival, last = (dict(value=10 ** 9 + i, tag=f"{e['node']}:0000000000000000:{tick}")
                        for i, (e, tick) in enumerate([(here, 1), (there, 1), (here, 2)]))

    def add(step, at, **event):
        h.append(dict(node=at["node"], disk=at["disk"], t0=t + step, t1=t + step + 0.5, status=200, state="offline", **event))

    def write(step, at, w):
        line = dict(op="patch", collection="k", id="own", merge="keep", body={"a": w["value"]})
        add(step, at, kind="write", lines=[line], request=-step, url="", got={"tag": w["tag"]})
    write(1, here, own)
    write(2, there, rival)
    add(3, here, kind="get", c="k", id="own", got=dict(id="own", body={"a": rival["value"]}, conflicts={"a": [own]}, winners={"a": rival}))
    write(4, here, last)
    add(5, here, kind="get", c="k", id="own", got=dict(id="own", body={"a": last["value"]}, conflicts={}))


SPOILERS = {  # each with words from the rule that must catch it
    lose_everywhere: "kept", lose_a_record: "stays", lose_an_update: "stays", erase_own_conflict: "shown stays",
    revive_at_rest: "is gone", revive_once: "is gone", skip_in_a_feed: "feed is in order", repeat_in_a_feed: "feed is in order",
    save_twice: "saved once on a disk", save_twice_on_a_new_disk: "saved once across disks",
    refuse_with_room: "write is taken", refuse_what_is_saved: "was written there",
}


def spoil(text):
    """Returns whether the judge caught every falsification."""
    if broken := list(Judge(json.loads(text)).broken):
        raise ValueError(f"the record is not clean: {broken}")
    missed = []
    for spoiler, rule in SPOILERS.items():
        spoiler(h := json.loads(text))
        caught = list(Judge(h).broken)
        print(spoiler.__name__, caught, flush=True)
        if rule not in str(caught):
            missed.append(spoiler.__name__)
    print(f"FAIL: the judge missed {missed}" if missed else f"PASS: the judge caught all {len(SPOILERS)} falsifications")
    return not missed
