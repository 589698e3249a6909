// What the client of release 0.5.0 stored. Its basis has all of a record's tags, less those to spare in some fields.

import { conflictTags } from "../conflicts.js";
import type { Body, Tag } from "../types.js";
import { type Edit, textOf, type Write } from "./edit.js";
import type { Basis, Names, OfflineRecord } from "./types.js";

interface OlderBasis {
  tags: Tag[];
  edits: number[];
  spared: [field: string, tags: Tag[]][];
}

/** It named no more earlier edits than this, and none for a pull. */
const MOST_EDITS_NAMED = 100;

const olderBasisIn = ({ basis }: { basis: object }) => ("spared" in basis ? (basis as OlderBasis) : undefined);

/** @param edits all that are stored, oldest first */
export function upgradedEdits(edits: Edit[]): Edit[] {
  if (!edits.some(({ writes }) => writes.some(olderBasisIn))) return edits;
  const earlier = new Map<string, number[]>();
  return edits.map((edit) => {
    const writes = edit.writes.map((write) => upgradedWrite(write, earlier.get(textOf(write)) ?? []));
    for (const write of writes)
      if (!earlier.get(textOf(write))?.push(edit.sequence)) earlier.set(textOf(write), [edit.sequence]);
    return { ...edit, writes };
  });
}

/** A page may have kept a form's record through the upgrade. */
export function upgradedRecord(record: OfflineRecord<Body>): OfflineRecord<Body> {
  const older = olderBasisIn(record);
  if (!older) return record;
  const fields = Object.keys(record.body);
  return { ...record, basis: basisFrom(older, fields, (field) => conflictTags(record, field)) };
}

function upgradedWrite(write: Write, earlier: number[]): Write {
  const older = olderBasisIn(write);
  if (!older) return write;
  const { op, collection, id, changes, tags } = write;
  const namesTooFew = older.edits.length >= MOST_EDITS_NAMED || changes.some(({ op }) => op === "pull");
  const fields = changes.filter(({ op }) => op !== "inc").map(({ field }) => field);
  const basis = basisFrom({ ...older, edits: namesTooFew ? [...earlier] : older.edits }, fields, () => []);
  for (const [field, names] of basis.fields) names.rivals = sparedIn(older, field);
  const increments = changes.flatMap(({ op, field }) =>
    op === "inc" ? tags.slice(-1).map((tag): [string, Tag] => [field, tag]) : [],
  );
  return { op, collection, id, changes, tags, increments, basis };
}

const sparedIn = ({ spared }: OlderBasis, field: string) => spared.find(([name]) => name === field)?.[1] ?? [];

function basisFrom(older: OlderBasis, shownFields: string[], rivalsIn: (field: string) => Tag[]): Basis {
  const { tags, edits, spared } = older;
  const fields = [...new Set([...shownFields, ...spared.map(([field]) => field)])].map((field): [string, Names] => {
    const rivals = rivalsIn(field);
    const others = [...sparedIn(older, field), ...rivals];
    return [field, { tags: tags.filter((tag) => !others.includes(tag)).map((tag) => [tag, null]), edits, rivals }];
  });
  return { tags, claims: edits, lastEdit: edits[0], hidden: spared.flatMap(([, tags]) => tags), fields };
}
