// Holds an edit against the record that a replica has now.

import { own } from "../conflicts.js";
import type { Body, Stored, Tag } from "../types.js";
import { isAmong } from "./collation.js";
import { type Change, type Clash, hashIn, type Intent, replaces, valuesOf } from "./edit.js";
import type { RecordQueue, RecordValues } from "./queue.js";

/** The fields in which the edit would replace a value that its user did not see. */
export function clashesOf(edit: Intent, record: Stored<Body> | undefined, queue: RecordQueue): Clash[] {
  const changes: Change[] =
    edit.kind === "delete" ? Object.keys(record?.body ?? {}).map((field) => ({ op: "unset", field })) : edit.changes;
  const seenIn = seenBy(edit, queue);
  return changes.filter(replaces).flatMap((change) => {
    const { field } = change;
    const mine = change.op === "set" ? change.value : undefined;
    const theirs = valuesOf(record, field);
    const known = [...seenIn(field), mine];
    const isKnown = isAmong([seenIn(field)[0], mine], theirs[0]) && theirs.every((value) => isAmong(known, value));
    return isKnown ? [] : [{ field, mine, theirs }];
  });
}

/** Whether the record lacks something that the edit is to replace. If that is only late, it would outlive the edit. */
export function lacksSeen(edit: Intent, record: Stored<Body> | undefined, queue: RecordQueue): boolean {
  const seenIn = seenBy(edit, queue);
  return edit.changes.some((change) => {
    const [seen, now] = [seenIn(change.field), valuesOf(record, change.field)];
    if (change.op === "pull")
      return change.elements.some((each) => isAmong(seen.flat(), each) && !isAmong(now.flat(), each));
    return replaces(change) && seen.some((value) => !isAmong(now, value));
  });
}

/** The conflicts that the edit settles, and those that leave nothing to choose. A tag stands for all of its write's fields. */
export function resolvedBy(edit: Intent, record: Stored<Body> | undefined): Tag[] {
  const goes = new Map<Tag, boolean>();
  for (const change of edit.changes) {
    if (change.op !== "set") continue;
    for (const { tag, value } of own(record?.conflicts, change.field) ?? []) {
      const isSpare = isAmong([change.value, own(record?.body, change.field)], value);
      goes.set(tag, (goes.get(tag) ?? true) && (edit.settles || isSpare));
    }
  }
  return [...goes.keys()].filter((tag) => goes.get(tag));
}

/** The stored values in whose places the edit may put its own. One with no field says that the record exists. */
export function overwrittenBy({ changes }: Intent, { values }: RecordValues) {
  return values.filter(
    ({ field, element, value }) =>
      field === undefined ||
      changes.some(
        (change) =>
          change.field === field && ("elements" in change ? isAmong(change.elements, element) : value !== undefined),
      ),
  );
}

/** The user may have seen a file while it was still queued. */
function seenBy({ seen }: Intent, { references }: RecordQueue) {
  const byField = new Map(seen);
  const uploaded = new Map<string | undefined, unknown>(references);
  return (field: string) => (byField.get(field) ?? []).map((value) => uploaded.get(hashIn(value)) ?? value);
}
