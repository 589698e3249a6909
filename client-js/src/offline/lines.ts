// Turns a write into the lines of a batch that replace just the values which its user saw.

import type { BatchLine, Tag } from "../types.js";
import { OPERATORS } from "./changes.js";
import { type Edit, isPlain, sparedIn, textOf, type Write } from "./edit.js";
import type { Change } from "./types.js";

type Edits = ReadonlyMap<number, Edit>;

/** The tags that these edits have been given in the write's record. */
export const tagsOf = (sequences: Iterable<number>, write: Write, edits: Edits): Tag[] =>
  [...sequences].flatMap(
    (sequence) => edits.get(sequence)?.writes.find((other) => textOf(other) === textOf(write))?.tags ?? [],
  );

/** If it was saved before a release and that write turns up, the new one takes its place too. */
export const tagsSeenBy = (write: Write, edits: Edits): Tag[] => [
  ...new Set([...write.basis.tags, ...tagsOf(write.basis.edits, write, edits), ...write.tags]),
];

/** A replica that lacks a value cannot remove it, and the value would stay with no sign of the edit. */
export const removesValues = ({ op, changes }: Write) =>
  op === "delete" || changes.some((change) => change.op === "unset" || change.op === "pull");

export function linesOf(write: Write, edits: Edits): BatchLine[] {
  const { op, collection, id, changes } = write;
  const seenTags = tagsSeenBy(write, edits);
  // The copy may have shown an earlier edit before the tablet knew its tag, and so have taken it for somebody else's.
  const ownTags = tagsOf(write.basis.edits, write, edits);
  const spared = write.basis.spared
    .map(([field, tags]): [string, Tag[]] => [field, tags.filter((tag) => !ownTags.includes(tag))])
    .filter(([, tags]) => tags.length);
  const basis = { ...write.basis, spared };
  const but = (tags: Tag[]) => seenTags.filter((tag) => !tags.includes(tag));
  if (op === "delete") return [{ op, collection, id, replaces: but(spared.flatMap(([, tags]) => tags)) }];

  const plain = changes.filter(isPlain);
  const updates = changes.filter((change) => !isPlain(change));
  // A tag stands for its write's values in all of a line's fields, so a field that spares one needs a line of its own.
  const sparing = plain.filter(({ field }) => sparedIn(basis, field).length);
  const others = plain.filter((change) => !sparing.includes(change));
  const lines: Omit<BatchLine, "collection" | "id">[] = [];
  if (op === "put" && !spared.length) lines.push({ op, body: valuesOf(plain.filter(isSet)), replaces: seenTags });
  else if (others.length || !changes.length) lines.push({ ...patchOf(others), replaces: seenTags });
  for (const change of sparing) lines.push({ ...patchOf([change]), replaces: but(sparedIn(basis, change.field)) });
  for (const group of eachFieldOnce(updates)) lines.push({ op: "update", body: operatorsOf(group) });
  return lines.map((line) => ({ ...line, collection, id }));
}

const isSet = ({ op }: Change) => op === "set";

const valuesOf = (changes: Change[]) =>
  Object.fromEntries(changes.map((change) => [change.field, change.op === "set" ? change.value : null]));

function patchOf(changes: Change[]) {
  const nulls = changes.filter((change) => change.op === "set" && change.value === null).map(({ field }) => field);
  return { op: "patch" as const, body: valuesOf(changes), nulls };
}

/** An update may name a field only once. */
function eachFieldOnce(changes: Change[]): Change[][] {
  const groups: Change[][] = [];
  const uses = new Map<string, number>();
  for (const change of changes) {
    const turn = uses.get(change.field) ?? 0;
    uses.set(change.field, turn + 1);
    (groups[turn] ??= []).push(change);
  }
  return groups;
}

function operatorsOf(changes: Change[]) {
  const operandOf = (change: Change) => {
    if (change.op === "inc") return change.amount;
    return "elements" in change ? { [change.op === "add" ? "$each" : "$in"]: change.elements } : undefined;
  };
  const fieldsWith = (op: Change["op"]) =>
    Object.fromEntries(changes.filter((change) => change.op === op).map((change) => [change.field, operandOf(change)]));
  return Object.fromEntries(changes.map(({ op }) => [OPERATORS[op], fieldsWith(op)]));
}
