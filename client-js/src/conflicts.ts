import { largeIntegersIn } from "./json.js";
import type { Stored, Tag } from "./types.js";

/**
 * The different values that a person could choose between, by field, with the one in the body first. Two writers who
 * chose the same value leave nothing to decide, so such a field is left out.
 */
export function choices<T>(record: Stored<T>): Map<keyof T, T[keyof T][]> {
  const byField = new Map<keyof T, T[keyof T][]>();
  for (const field of Object.keys(record.conflicts) as (keyof T)[]) {
    const values = [record.body[field] as T[keyof T], ...record.conflicts[field]!.map((conflict) => conflict.value)];
    // Two large integers may differ, and have been rounded to the same number.
    const distinct = new Map(
      values.map((value, place) => [largeIntegersIn(value).length ? place : JSON.stringify(value), value]),
    );
    if (distinct.size > 1) byField.set(field, [...distinct.values()]);
  }
  return byField;
}

export const conflictTags = <T>(record: Stored<T>, field: keyof T): Tag[] =>
  (own(record.conflicts, field) ?? []).map(({ tag }) => tag);

/** Whether one of the field's values, shown or conflicting, is `null`. */
export const hasNull = <T>(record: Stored<T>, field: keyof T): boolean =>
  own(record.body, field) === null || (own(record.conflicts, field) ?? []).some(({ value }) => value === null);

/** By a record's `conflicts`: the `totalsOf` each field that had conflicts, before a form could edit them in place. */
const totalsAsRead = new WeakMap<object, Map<PropertyKey, Set<string>>>();

/** For whatever a replica has just sent. Anything but a record with conflicts is passed over. */
export function noteAsRead(records: unknown[] = []) {
  for (const record of records as Partial<Stored<Record<string, unknown>>>[]) {
    const fields = Object.keys(record.conflicts ?? {});
    if (!fields.length || !record.body) continue;
    const whole = record as Stored<Record<string, unknown>>;
    totalsAsRead.set(whole.conflicts, new Map(fields.map((field) => [field, totalsOf(whole, field)])));
  }
}

/** Those of a field's values that may be counters or sets, each with its tag, as JSON. */
function totalsOf<T>(record: Stored<T>, field: keyof T): Set<string> {
  const values = [{ tag: "shown", value: own(record.body, field) }, ...(own(record.conflicts, field) ?? [])];
  const totals = values.filter(({ value }) => typeof value === "number" || Array.isArray(value));
  return new Set(totals.map(({ tag, value }) => JSON.stringify([tag, value])));
}

/** A counter or a set goes by the tag of its newest change, so an older one that arrives late alters only its value. */
export function hasUnseenChanges<T>(seen: Stored<T>, now: Stored<T>, field: keyof T): boolean {
  if (!own(seen.conflicts, field) || ("etag" in seen && "etag" in now && seen.etag && seen.etag === now.etag))
    return false;
  const known = totalsAsRead.get(seen.conflicts)?.get(field) ?? totalsOf(seen, field);
  return [...totalsOf(now, field)].some((total) => !known.has(total));
}

/** A write replaces the value that its field shows when it is saved. A removal, or `latest`, takes the conflicting ones too. */
export function wouldReplaceUnseen<T>(seen: Stored<T>, now: Stored<T>, field: keyof T): boolean {
  const known = conflictTags(seen, field);
  if (conflictTags(now, field).some((tag) => !known.includes(tag))) return true;
  // Only a field with conflicts says which write it shows.
  const winner = own(seen.winners, field);
  if (winner) return winner.tag !== own(now.winners, field)?.tag;
  return JSON.stringify(own(seen.body, field)) !== JSON.stringify(own(now.body, field));
}

/** Whether a query's `fields` left out part of one of the field's values. Both records must show the same writes. */
export const showsOnlyPart = <T>(seen: Stored<T>, whole: Stored<T>, field: keyof T): boolean =>
  !("etag" in seen) &&
  (lacksPartOf(own(seen.body, field), own(whole.body, field)) ||
    (own(whole.conflicts, field) ?? []).some(({ tag, value }) =>
      lacksPartOf(own(seen.conflicts, field)?.find((conflict) => conflict.tag === tag)?.value, value),
    ));

/** Other differences do not count, since a form may have edited the value in place. */
const lacksPartOf = (seen: unknown, whole: unknown): boolean =>
  isContainer(seen) && isContainer(whole)
    ? Object.keys(whole).some((name) => lacksPartOf(own(seen, name), whole[name]))
    : seen === undefined && whole !== undefined;

const isContainer = (value: unknown): value is Record<string, unknown> => typeof value === "object" && value !== null;

/** A field from which this patch would take a value that is not in the body, if there is one. */
export const fieldLosingUnseen = <T>(record: Stored<T>, patch: object, isLatest: boolean) =>
  [...choices(record).keys()].find((field) => {
    const value = own(patch as Partial<T>, field);
    return value === null || (isLatest && value !== undefined);
  });

/** A field may be called "constructor". */
export const own = <Fields extends object>(fields: Fields | undefined, name: keyof Fields) =>
  fields && Object.hasOwn(fields, name) ? fields[name] : undefined;
