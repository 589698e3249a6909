"""Falsifies a clean record in one way at a time, to show that the judge can fail. It picks its victims from the record alone."""
import json

from strict_counters import SET, items_in, sign_of
from strict_judge import Judge
from strict_model import number, records, split
from strict_scopes import includes, key_of


def answered(h, *kinds):
    return [e for e in h if e["kind"] in kinds and e["status"] == 200]


def finals(h, scoped=False):
    """The last export of each full replica, or of each scoped train."""
    return list({e["node"]: e for e in answered(h, "export") if e.get("final") and bool(e["scope"]) == scoped}.values())


def changes(h, scoped=False):
    items = max((e["items"] for e in h if e["kind"] == "feed" and bool(e["covers"]) == scoped), key=len)
    clock = lambda item: item[2] == "change" and split(item[3]["tag"])[0]
    return items, next(i for i in range(1, len(items) - 1) if clock(items[i]) and clock(items[i - 1]) == clock(items[i]) == clock(items[i + 1]))


class Epilogue:
    """Adds requests after the last round, a second apart."""

    def __init__(self, h):
        self.h, self.t = h, max(e["t1"] for e in h)

    def add(self, at, **event):
        self.t += 1
        self.h.append(dict(node=at["node"], disk=at["disk"], scope=at["scope"], covers=at["scope"], t0=self.t, t1=self.t + 0.5,
                           url="", status=200, state="offline") | event)

    def patch(self, at, w):
        line = dict(op="patch", collection="k", id="zz", merge="keep", body={"a": w["value"]})
        self.add(at, kind="write", lines=[line], request=-w["value"], outside=bool(at["scope"]), got={"tag": w["tag"]})

    def get(self, at, **record):
        self.add(at, kind="get", c="k", id="zz", got=dict(id="zz", conflicts={}) | record)


def made_up(*writers):
    """A value and a tag for each (export, tick)."""
    return (dict(value=10 ** 9 + i, tag=f"{e['node']}:0000000000000000:{tick}") for i, (e, tick) in enumerate(writers))


def lose_everywhere(h):
    """An answered write leaves no other trace: no replica ever shows it."""
    e = [e for e in answered(h, "write") if len(e["lines"]) == 1 and not e["scope"]][-1]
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
    e = next(e for e in answered(h, "write") if e.get("cond", {}).get("body") and not e["scope"] and e["lines"][0]["op"] == "put")
    h.append(dict(kind="get", node=e["node"], disk=e["disk"], t0=e["t1"] + 0.001, t1=e["t1"] + 0.002, status=200, state="offline",
                  url="", scope=e["scope"], covers=e["scope"], c=e["lines"][0]["collection"], id=e["cond"]["id"], got=e["cond"]))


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
    (here, there), after = finals(h)[:2], Epilogue(h)
    own, rival, last = made_up((here, 1), (there, 1), (here, 2))
    after.patch(here, own)
    after.patch(there, rival)
    after.get(here, body={"a": rival["value"]}, conflicts={"a": [own]}, winners={"a": rival})
    after.patch(here, last)
    after.get(here, body={"a": last["value"]})


def damage(h, file, answer):
    """After the last round, a depot has a new disk. A file of it is damaged, and it gives this answer."""
    depot, after = finals(h)[0] | dict(disk=99), Epilogue(h)
    after.add(depot, kind="start")
    after.add(depot, kind="damaged", file=file)
    after.add(depot, request=-1, **answer)


def refuse_a_read_long_after_damage(h):
    damage(h, "store/1.sst", refusal("get", "k", id="zz"))


def blame_a_sound_store(h):
    damage(h, "log/1.log", refusal("get", "k", id="zz", got="This needs a part of the store that is damaged."))


def refuse_a_blind_write(h):
    damage(h, "store/1.sst", refusal("write", "k", "restoring") | write_of("k"))


# Scopes

def deny_an_outside_record(h):
    next(e for e in h if e["kind"] == "get" and e["status"] == 421 and not e["wait"]).update(status=404, state="current")


def answer_beyond_the_scope(h):
    next(e for e in h if e["kind"] == "beyond" and e["status"] == 421).update(status=200)


def refuse_an_inside_write(h):
    e = next(e for e in answered(h, "write") if e["scope"] and not e["outside"])
    h.append(e | dict(request=-1, status=421, got={}))


def take_an_outside_delete(h):
    """It is answered 200, and removes nothing."""
    train = finals(h, scoped=True)[0]
    Epilogue(h).add(train, kind="write", lines=[dict(op="delete", collection="u", id="zz", merge="keep")], request=-1, outside=True,
                    got={"tag": next(made_up((train, 1)))["tag"]})


def hide_that_it_was_outside(h):
    next(e for e in answered(h, "write") if e["outside"] and "key" not in e)["outside"] = False


def keep_an_outside_record(h):
    train = finals(h, scoped=True)[0]
    train["got"] = sorted(train["got"] + [next(r for r in finals(h)[0]["got"] if r["collection"] == "u" and not includes(train["scope"], key_of(r)))], key=key_of)


def filter_too_much(h):
    finals(h, scoped=True)[0]["got"].pop()


def skip_in_a_scoped_feed(h):
    items, i = changes(h, scoped=True)
    items.pop(i)


def erase_an_unseen_value(h):
    """A write outside the scope replaces a value that its train never showed."""
    depot, train, after = finals(h)[0], finals(h, scoped=True)[0], Epilogue(h)
    unseen, blind = made_up((depot, 1), (train, 1))
    after.patch(depot, unseen)
    after.patch(train, blind)
    after.get(depot, body={"a": blind["value"]})


def widen(h, *answers):
    """After the last round, a train with m and t is given u too. It gives these answers, of which None is a status that holds it all."""
    train, after = finals(h, scoped=True)[0], Epilogue(h)
    status = next(e for e in answered(h, "status")[::-1] if e["node"] == train["node"])
    for scope, answers in (["m", "t"], [None]), (["m", "t", "u"], answers):
        after.add(train := train | dict(scope=scope), kind="start")
        after.add(train, kind="rescoped", was=["m", "t"])
        said = dict(kind="status", got=status["got"] | dict(scope=dict(held=scope, wanted=scope)))
        for answer in answers:
            after.add(train, life=-1, request=-after.t, **answer or said)


def refusal(kind, c, state="offline", **more):
    return dict(kind=kind, c=c, status=503, state=state, got="It has yet to fetch that part of its new scope.") | more


def write_of(c, op="put", merge="keep"):
    return dict(lines=[dict(op=op, collection=c, id="zz", merge=merge)])


def said_outside(h, c, outside=True):
    return write_of(c) | dict(kind="write", outside=outside, got={"tag": next(made_up((finals(h, scoped=True)[0], 1)))["tag"]})


def refuse_a_range_that_is_held(h):
    widen(h, None, refusal("get", "u", id="zz"))


def restore_once_the_change_is_over(h):
    widen(h, None, refusal("get", "t", "restoring", id="zz"))


def refuse_a_scan_of_a_kept_range(h):
    widen(h, refusal("scan", "t"))


def refuse_a_delete_in_a_kept_range(h):
    widen(h, refusal("write", "t", "restoring") | write_of("t", "delete"))


def refuse_a_latest_write_to_a_new_range(h):
    widen(h, refusal("write", "u", "restoring") | write_of("u", merge="latest"))


def call_a_kept_range_outside(h):
    widen(h, said_outside(h, "t"))


def call_a_fetched_range_outside(h):
    widen(h, None, said_outside(h, "u"))


def await_as_the_manual_says(h):
    """The control: none of these is wrong."""
    widen(h, refusal("get", "u", id="zz"), refusal("scan", "u"), said_outside(h, "u"), refusal("get", "t", "restoring", id="zz"),
          refusal("write", "u", "restoring") | write_of("u"), None)


# Counters and sets

def add_to_a_counter(h, times):
    """Every last export has one of its increments so many times more."""
    for e in finals(h):
        body = next(r["body"] for r in e["got"] if key_of(r) == ("c", "01"))
        field, digit = min(item for item in items_in(body) if item[0] != SET)
        body[field] += times * sign_of(field) * 4 ** digit


def lose_an_increment(h):
    add_to_a_counter(h, -1)


def count_twice(h):
    add_to_a_counter(h, 1)


def change_after_the_end(h, *steps):
    """Each step is what a change adds or removes, or the body that is then read."""
    depot, after = finals(h)[0], Epilogue(h)
    for tick, step in enumerate(steps, 1):
        if "body" in step:
            after.add(depot, kind="get", c="c", id="99", got=dict(id="99", conflicts={}) | step)
        else:
            after.add(depot, kind="write", lines=[dict(op="update", collection="c", id="99", merge="keep") | step], request=-tick, outside=False,
                      got={"tag": next(made_up((depot, tick)))["tag"]})


def survive_a_reset(h):
    change_after_the_end(h, dict(adds=["c0", 1]), dict(removes=["c0", "*"]), dict(body={"c0": 4}))


def survive_a_pull(h):
    change_after_the_end(h, dict(adds=[SET, 1]), dict(removes=[SET, 1]), dict(body={SET: [1]}))


def pull_a_later_addition(h):
    change_after_the_end(h, dict(removes=[SET, 1]), dict(adds=[SET, 1]), dict(body={SET: []}))


def show_an_increment_as_a_conflict(h):
    change_after_the_end(h, dict(removes=["c0", "*"]), dict(removes=["c0", "*"]), dict(body={"c0": 0}, conflicts={"c0": [dict(value=4, tag="x:0:1")]}))


# Writes with `replaces`

def replace_at_the_end(h, is_named, is_left):
    depot, after = finals(h)[0], Epilogue(h)
    old, new = made_up((depot, 1), (depot, 2))
    after.patch(depot, old)
    after.patch(depot, new)
    h[-1]["replaces"] = [old["tag"]] * is_named
    after.get(depot, body={"a": new["value"]}, conflicts={"a": [old]} if is_left else {})


def replace_an_unnamed_value(h):
    replace_at_the_end(h, is_named=False, is_left=False)


def spare_a_named_value(h):
    replace_at_the_end(h, is_named=True, is_left=True)


def leave_out_a_tag(h):
    e = next(e for e in answered(h, "get") if "tags=true" in e["url"] and e["got"]["conflicts"])
    e["got"]["tags"].remove(next(iter(e["got"]["conflicts"].values()))[0]["tag"])


# Files

def serve_a_wrong_byte(h):
    answered(h, "file")[0]["sha256"] = "0" * 64


def serve_a_cut_upload(h):
    answered(h, "file")[0]["n"] = next(e["n"] for e in h if e["kind"] == "cut-upload")


def lose_every_file(h):
    for e in (e for e in h if e["kind"] == "file" and "due" in e):
        e.update(status=503, got="", retry="1", whole=False)


def reclaim_too_early(h):
    e = next(e for e in answered(h, "file") if e.get("before") == e["n"])
    e.update(status=410, got="", after=e["n"])


def blame_an_earlier_upload(h):
    """A new disk may have cost a record's first file. The 410 is for one that was uploaded later."""
    sent = {e["lines"][0]["body"]["a"]: e for e in h if e["kind"] == "write" and e.get("is_upload")}
    e = [e for e in answered(h, "file") if e["c"] == "f" and e.get("before") == e["n"]][-1]
    earlier = next(x for x in sent.values() if x["lines"][0]["id"] == e["id"] and x["status"] == 200 and "wait_for" not in x["url"])
    h += [dict(kind=kind, what="wipe", node=earlier["node"], t1=earlier["t1"]) for kind in ("fault", "fault-end")]
    h.append(e | dict(status=410, got="", after=e["n"]))


def serve_what_was_gone(h):
    e = next(e for e in answered(h, "file") if "due" in e and e["n"] % 10)
    h.append(e | dict(status=410, got="", t0=e["t0"] - 0.002, t1=e["t0"] - 0.001))


def give_up_at_once(h):
    e = next(e for e in answered(h, "file") if e["t1"] - e["t0"] < 0.5 and e["c"] == "f" and e["state"] == "current" and not e["scope"])
    e.update(status=503, got="", retry="1", whole=False)


SPOILERS = {  # each with words from the rule that must catch it, or None for a control that nothing may catch
    lose_everywhere: "kept", lose_a_record: "stays", lose_an_update: "stays", erase_own_conflict: "shown stays",
    revive_at_rest: "is gone", revive_once: "is gone", skip_in_a_feed: "feed is in order", repeat_in_a_feed: "feed is in order",
    save_twice: "saved once on a disk", save_twice_on_a_new_disk: "saved once across disks",
    refuse_with_room: "write is taken", refuse_what_is_saved: "was written there",
    refuse_a_read_long_after_damage: "read is served", blame_a_sound_store: "read is served", refuse_a_blind_write: "write is taken",
}
FEATURES_SPOILERS = {
    "scopes": {
        deny_an_outside_record: "gets 421", answer_beyond_the_scope: "gets 421", take_an_outside_delete: "gets 421",
        refuse_an_inside_write: "write is taken", hide_that_it_was_outside: "says so", keep_an_outside_record: "from outside",
        filter_too_much: "holds its ranges", skip_in_a_scoped_feed: "feed is in order", erase_an_unseen_value: "shown stays",
        refuse_a_range_that_is_held: "read is served", restore_once_the_change_is_over: "read is served", refuse_a_scan_of_a_kept_range: "read is served",
        refuse_a_delete_in_a_kept_range: "write is taken", refuse_a_latest_write_to_a_new_range: "write is taken",
        call_a_kept_range_outside: "says so", call_a_fetched_range_outside: "says so", await_as_the_manual_says: None,
    },
    "counters": {
        lose_an_increment: "counts until", count_twice: "counts once", pull_a_later_addition: "counts until",
        survive_a_reset: "cancelled change is gone", survive_a_pull: "cancelled change is gone", show_an_increment_as_a_conflict: "do not conflict",
    },
    "replaces": {replace_an_unnamed_value: "shown stays", spare_a_named_value: "is gone", leave_out_a_tag: "tags lists"},
    "files": {
        serve_a_wrong_byte: "wrong byte", serve_a_cut_upload: "neither cut", lose_every_file: "file is kept",
        reclaim_too_early: "file is served", give_up_at_once: "file is served",
        blame_an_earlier_upload: "file is served", serve_what_was_gone: "stays gone",
    },
}


def spoil(text, features):
    return catches(Judge, text, SPOILERS | {spoiler: rule for name in features for spoiler, rule in FEATURES_SPOILERS[name].items()})


def catches(judge, text, spoilers):
    """Returns whether the judge caught every falsification."""
    if broken := list(judge(json.loads(text)).broken):
        raise ValueError(f"the record is not clean: {broken}")
    missed = []
    for spoiler, rule in spoilers.items():
        spoiler(h := json.loads(text))
        caught = list(judge(h).broken)
        print(spoiler.__name__, caught, flush=True)
        if rule not in str(caught) if rule else caught:
            missed.append(spoiler.__name__)
    print(f"FAIL: the judge missed {missed}" if missed else f"PASS: the judge caught all {len(spoilers)} falsifications")
    return not missed
