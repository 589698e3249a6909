// What a user has done to one record, in a form that can be stored, shown before it is sent, and checked against a replica.

import { own } from "../conflicts.js";
import type { Body, FileReference, Stored } from "../types.js";
import { compare, isAmong, keyOf } from "./collation.js";
import { isObject } from "./paths.js";

/** Stands in a file's reference for its hash, which only a replica works out. */
export const QUEUED_FILE = "queued:";

export type Change = { field: string } & (
  | { op: "set"; value: unknown }
  | { op: "unset" }
  | { op: "inc"; amount: number }
  | { op: "add" | "pull"; elements: unknown[] }
);

/** A field that has changed since the user saw it. */
export interface Clash {
  field: string;
  /** Undefined if the edit removes the field. */
  mine: unknown;
  /** The value that the replica shows, and then any that conflict with it. None if the field has been removed. */
  theirs: unknown[];
}

export interface Intent {
  /** A delete has an `unset` for each field that was seen, and a file has a `set` of its queued reference. */
  kind: "change" | "delete" | "file";
  changes: Change[];
  /** The values that each changed field had when the user saw it. */
  seen: [field: string, values: unknown[]][];
  /** Whether it also replaces those of them that are conflicts. */
  settles: boolean;
}

export interface Edit extends Intent {
  sequence: number;
  madeAtMillis: number;
  /** It is `delivered` once a depot holds it, and leaves the queue once the copy shows it too. */
  phase: "queued" | "delivered" | "set-aside";
  /** The names of the replicas that it has been sent to. */
  sentTo: string[];
  /** The ids of the values that it found at the first of them. It overwrites no others, wherever it is saved. */
  overwrites: string[];
  /** Why it was set aside. */
  problem?: { status: number; message: string; clashes: Clash[]; mayBeSaved: boolean };
}

export const isUnderWay = ({ phase }: Edit) => phase === "queued" || phase === "delivered";
export const isQueued = ({ phase }: Edit) => phase === "queued";
export const replaces = ({ op }: Change) => op === "set" || op === "unset";

export const hashIn = (value: unknown) =>
  isObject(value) && typeof value.$file === "string" ? value.$file : undefined;

export function fileOf({ kind, changes: [change] }: Intent): { field: string; value: FileReference } | undefined {
  return kind === "file" ? (change as { field: string; value: FileReference }) : undefined;
}

export function valuesOf(record: Stored<Body> | undefined, field: string): unknown[] {
  const shown = own(record?.body, field);
  return shown === undefined ? [] : [shown, ...(own(record?.conflicts, field) ?? []).map(({ value }) => value)];
}

/** The record as a replica would show it after the edit, but for its tag. */
export function applied(record: Stored<Body> | undefined, id: string, edit: Intent): Stored<Body> | undefined {
  if (edit.kind === "delete") return undefined;
  const body = new Map(Object.entries(record?.body ?? {}));
  const conflicts = new Map(Object.entries(record?.conflicts ?? {}));
  for (const change of edit.changes) {
    const value = changed(body.get(change.field), change);
    if (value === undefined) body.delete(change.field);
    else body.set(change.field, value);
    if (change.op === "unset" || (change.op === "set" && edit.settles)) conflicts.delete(change.field);
  }
  return {
    id,
    tag: "",
    written_at_millis: 0,
    ...record,
    body: Object.fromEntries(body),
    conflicts: Object.fromEntries(conflicts),
  };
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
