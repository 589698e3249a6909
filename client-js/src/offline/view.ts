// One record as the tablet shows it: the copy's, with the edits that the copy does not show yet.

import { own } from "../conflicts.js";
import type { Body, Tag } from "../types.js";
import { compare, isAmong, keyOf } from "./collation.js";
import type { Copied } from "./copy.js";
import { type Edit, isPlain, isUndelivered, sparedIn, type Write } from "./edit.js";
import type { Change, OfflineRecord } from "./types.js";

/** It has a basis even if the record does not exist, since an edit may have deleted it. */
export interface Version {
  exists: boolean;
  record: OfflineRecord<Body>;
}

export interface Part {
  edit: Edit;
  write: Write;
}

export function versionOf(id: string, copied?: Copied): Version {
  const { body = {}, conflicts = {}, tag = "", written_at_millis = 0, written_by, winners } = copied ?? {};
  const tags = copied?.tags ?? (copied ? [tag] : []);
  const record = {
    ...{ id, body, tag, conflicts, written_at_millis },
    ...(written_by && { written_by }),
    ...(winners && { winners }),
    pending: false,
    basis: { tags, edits: [], spared: [] },
  };
  return { exists: copied !== undefined, record };
}

export function after({ record }: Version, { edit, write }: Part, user?: string): Version {
  const written = { written_at_millis: edit.madeAtMillis, written_by: user, pending: true };
  return { exists: write.op !== "delete", record: { ...applied(record, write, edit.sequence), ...written } };
}

/** @param parts of the edits that are under way, oldest first */
export function withEdits(version: Version, parts: Part[], copyNumber: number, user?: string): Version {
  for (const part of parts) {
    const { progress } = part.edit;
    if (progress.phase !== "saved" || progress.copy !== copyNumber) version = after(version, part, user);
  }
  return { ...version, record: { ...version.record, pending: parts.some(({ edit }) => isUndelivered(edit)) } };
}

/** The tablet's own writes may be newer than an edit's basis, but they are never what that edit hides from its user. */
export function withoutSparing(ownTags: ReadonlySet<Tag>, { exists, record }: Version): Version {
  const spared = record.basis.spared.map(([field, tags]): [string, Tag[]] => [
    field,
    tags.filter((tag) => !ownTags.has(tag)),
  ]);
  return { exists, record: { ...record, basis: { ...record.basis, spared } } };
}

/** The record as a replica would show it after the write, but for its tag and for any new conflict. */
function applied(record: OfflineRecord<Body>, write: Write, sequence: number): OfflineRecord<Body> {
  const body = new Map(Object.entries(record.body));
  const conflicts = new Map(Object.entries(record.conflicts));
  const spared = new Map(record.basis.spared);
  const values = new Map<string, unknown>(
    write.op === "patch" ? [] : [...body.keys()].map((field) => [field, undefined]),
  );
  for (const change of write.changes.filter(isPlain)) values.set(change.field, changed(undefined, change));

  for (const [field, value] of values) {
    const stays = (tag: Tag) => !write.basis.tags.includes(tag) || sparedIn(write.basis, field).includes(tag);
    const rivals = (conflicts.get(field) ?? []).filter(({ tag }) => stays(tag));
    // A value that has come since the write was made is now hidden behind it, and a later edit must not replace that.
    const hidden = [body.get(field), ...(value === undefined ? rivals.map((rival) => rival.value) : [])];
    if (hidden.some((each) => !isAmong([undefined, value, own(write.before, field)], each)))
      spared.set(field, [...(spared.get(field) ?? []), ...record.basis.tags.filter(stays)]);
    setOrDelete(body, field, value);
    setOrDelete(conflicts, field, value !== undefined && rivals.length ? rivals : undefined);
  }
  for (const change of write.changes.filter((each) => !isPlain(each)))
    setOrDelete(body, change.field, change.sum ?? changed(body.get(change.field), change));

  const basis = { tags: record.basis.tags, edits: [...record.basis.edits, sequence], spared: [...spared] };
  return { ...record, body: Object.fromEntries(body), conflicts: Object.fromEntries(conflicts), basis };
}

function setOrDelete<Value>(fields: Map<string, Value>, field: string, value: Value | undefined) {
  if (value === undefined) fields.delete(field);
  else fields.set(field, value);
}

/** A change that does not suit the field's type does nothing here, and a replica will refuse it. */
function changed(value: unknown, change: Change): unknown {
  switch (change.op) {
    case "set":
      return change.value;
    case "unset":
      return undefined;
    case "inc":
      return value === undefined ? change.amount : typeof value === "number" ? value + change.amount : value;
    case "add":
      return value === undefined || Array.isArray(value) ? asSet(change.elements.concat(value ?? [])) : value;
    case "pull":
      return Array.isArray(value) ? asSet(value.filter((element) => !isAmong(change.elements, element))) : value;
  }
}

const asSet = (elements: unknown[]) =>
  [...new Map(elements.map((element) => [keyOf(element), element]))]
    .sort(([one], [other]) => compare(one, other))
    .map(([, element]) => element);
