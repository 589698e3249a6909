"""Falsifies a clean record of `applications --rules --tablets`, as strict_spoilers.py does those of `run`."""


def first(h, kind, status, test=lambda e: True):
    return next(e for e in h if e["kind"] == kind and e["status"] == status and not e["disk"] and test(e))


def last_histories(h):
    """What every replica gave at rest for the busiest record."""
    return [e["writes"] for e in h if e["kind"] == "history" and "rest" in e and e["id"] == "0"]


def take_an_invalid_record(h):
    first(h, "grade", 422, lambda e: e["level"] is None)["status"] = 200


def refuse_a_valid_record(h):
    first(h, "grade", 200, lambda e: e["level"] == 10 ** 6)["status"] = 422


def save_half_a_batch(h):
    next(e for e in h if e["kind"] == "rules-rest")["ids"]["graded"].append(first(h, "grade", 422)["id"])


def change_rules_at_a_train(h):
    first(h, "rules", 403)["status"] = 200


def overwrite_a_signed_record(h):
    e = first(h, "sign", 200, lambda e: e["verb"] == "PUT")
    h.append(e | dict(t0=e["t1"] + 1, t1=e["t1"] + 2))


def lose_a_signed_record(h):
    next(e for e in h if e["kind"] == "rules-rest")["ids"]["signed"].remove(first(h, "sign", 200, lambda e: e["verb"] == "PUT" and e["lasted"])["id"])


def leave_a_write_out(h):
    for writes in last_histories(h):
        del writes[1]


def list_a_write_twice(h):
    for writes in last_histories(h):
        writes.insert(0, writes[0])


def blame_another_user(h):
    for writes in last_histories(h):
        writes[0]["written_by"] = "eve"


def give_the_newest_first(h):
    for writes in last_histories(h):
        writes.reverse()


def exported(h, collection):
    return [r for r in next(e for e in h if e["kind"] == "tablets-rest")["export"] if r["collection"] == collection]


def apply_an_edit_twice(h):
    exported(h, "tallies")[0]["body"]["sum"] += 1


def lose_edits(h):
    for r in exported(h, "tallies"):
        r["body"]["sum"] = 0


def settle_a_clash_unseen(h):
    for r in exported(h, "reports"):
        r["conflicts"] = {}


def keep_an_edit_queued(h):
    edit = dict(state="saved", writes=[dict(collection="edits", id=next(e["mark"] for e in h if e["kind"] == "tablet-count"))])
    next(e for e in h if e["kind"] == "tablets-rest")["tablets"][0]["queue"].append(edit)


def event(h, kind, test=lambda e: True):
    return next(e for e in h if e["kind"] == kind and test(e))


def spare_a_deleted_value(h):
    saved = {r["id"] for r in exported(h, "edits")}
    e = event(h, "tablet-delete", lambda e: e["seen"] and e["mark"] in saved)
    event(h, "tablets-rest")["export"].append(dict(collection="reports", id=e["id"], body={"status": e["seen"][0]}, conflicts={}))


def lose_the_photos(h):
    event(h, "tablets-rest")["files"] = dict.fromkeys(event(h, "tablets-rest")["files"], 410)


def show_a_wrong_photo(h):
    event(h, "tablet-view", lambda e: "sha256" in e)["sha256"] = "0" * 64


def ignore_a_revocation(h):
    event(h, "tablets-rest")["tablets"][0]["is_revoked"] = True


def lock_without_cause(h):
    event(h, "tablet-locked")["tablet"] = "tablet-0"


def open_for_another_token(h):
    event(h, "tablet-stranger")["got"] = "opened"


TABLETS_SPOILERS = {
    apply_an_edit_twice: "applied once", lose_edits: "applied once", settle_a_clash_unseen: "replaces only", keep_an_edit_queued: "stays queued",
    spare_a_deleted_value: "delete removes", lose_the_photos: "reaches the fleet", show_a_wrong_photo: "wrong byte",
    ignore_a_revocation: "a revocation locks", lock_without_cause: "only a revocation", open_for_another_token: "does not open",
}
RULES_SPOILERS = {
    take_an_invalid_record: "schema is kept", refuse_a_valid_record: "schema is kept", save_half_a_batch: "saves nothing",
    change_rules_at_a_train: "only a depot", overwrite_a_signed_record: "written once", lose_a_signed_record: "record stays",
    leave_a_write_out: "every write", list_a_write_twice: "each write once", blame_another_user: "as it was made", give_the_newest_first: "oldest first",
}
