// All that a tablet knows of its own edits to one record. They are sent in order, and apart from other records' edits.

import type { components } from "../schema.js";
import type { Body, FileReference, Stored } from "../types.js";
import { applied, type Edit, fileOf, hashIn, isQueued, isUnderWay } from "./edit.js";

export type RecordValues = Omit<components["schemas"]["RecordValues"], "record"> & { record?: Stored<Body> };

export interface RecordQueue {
  collection: string;
  id: string;
  /** That of the whole database when this last changed, by which other tabs find what is new. */
  revision: number;
  edits: Edit[];
  /**
   * The copy cannot tell whether it has an edit that has been sent. So until it surely has, the record is shown from this
   * version, which has just the edits up to that sequence.
   */
  pinned?: { record: Stored<Body> | undefined; sequence: number };
  /** That of the last shown edit. */
  shownSequence: number;
  /** What all the shown edits have added to each counter. */
  totals: [field: string, total: number][];
  references: [queued: string, uploaded: FileReference][];
}

/** A record as the tablet shows it. `pending` says that it has edits which no depot is known to hold. */
export type OfflineRecord<T> = Stored<T> & { pending?: true };

export function withEdits(
  copied: Stored<Body> | undefined,
  queue: RecordQueue,
  user?: string,
): OfflineRecord<Body> | undefined {
  let record = queue.pinned ? queue.pinned.record : copied;
  for (const edit of queue.edits) {
    if (!isUnderWay(edit) || edit.sequence <= (queue.pinned?.sequence ?? 0)) continue;
    record = applied(record, queue.id, edit);
    if (record) Object.assign(record, { written_at_millis: edit.madeAtMillis, written_by: user });
  }
  return record && queue.edits.some(isQueued) ? { ...record, pending: true } : record;
}

/** All that the tablet has added to a counter, up to and including an edit. */
export function totalThrough({ sequence }: Edit, field: string, { totals, edits }: RecordQueue): number {
  return edits
    .filter((edit) => isUnderWay(edit) && edit.sequence <= sequence)
    .flatMap(({ changes }) => changes)
    .reduce(
      (sum, change) => sum + (change.op === "inc" && change.field === field ? change.amount : 0),
      new Map(totals).get(field) ?? 0,
    );
}

export const lastOf = (receipts: { sequence: number }[]) =>
  receipts.reduce((last, { sequence }) => Math.max(last, sequence), 0);

export function noteSent(queue: RecordQueue, sequence: number, replica: string, overwrites: string[]) {
  const edit = queue.edits.find((each) => each.sequence === sequence);
  if (!edit) return;
  if (!edit.sentTo.includes(replica)) edit.sentTo.push(replica);
  if (edit.sentTo.length === 1) edit.overwrites = overwrites;
}

export function noteUploaded(queue: RecordQueue, sequence: number, reference?: unknown) {
  const edit = queue.edits.find((each) => each.sequence === sequence);
  if (!edit) return;
  const queued = fileOf(edit)?.value.$file;
  if (queued && hashIn(reference) && !new Map(queue.references).has(queued))
    queue.references.push([queued, reference as FileReference]);
}

export function noteReceipts(queue: RecordQueue, found: RecordValues) {
  for (const { sequence, tag } of found.receipts.filter(({ original }) => original))
    noteUploaded(queue, sequence, found.values.find((value) => value.tag === tag)?.value);
  const atDepot = lastOf(found.receipts.filter(({ at_depot }) => at_depot));
  for (const edit of queue.edits) {
    if (
      isQueued(edit) &&
      edit.sequence <= atDepot &&
      referencesTo(edit, queue, found).every(({ bytes_at }) => bytes_at === "depot")
    ) {
      edit.phase = "delivered";
    }
  }
}

/** The values that refer to an edit's file. Until its hash is known, any file of that size may be the one. */
export function referencesTo(edit: Edit, { references }: RecordQueue, { values }: RecordValues) {
  const file = fileOf(edit)?.value;
  if (!file) return [];
  const hash = new Map(references).get(file.$file)?.$file;
  return values.filter(
    ({ value }) => hashIn(value) && (hash ? hashIn(value) === hash : (value as FileReference).bytes === file.bytes),
  );
}

/** The copy has all the edits up to this sequence. */
export function noteShown(queue: RecordQueue, sequence: number) {
  for (const edit of queue.edits.filter(isUnderWay)) {
    if (isQueued(edit) || edit.sequence > sequence) break;
    const totals = new Map(queue.totals);
    for (const change of edit.changes)
      if (change.op === "inc") totals.set(change.field, (totals.get(change.field) ?? 0) + change.amount);
    queue.totals = [...totals];
    queue.shownSequence = edit.sequence;
    queue.edits = queue.edits.filter((each) => each !== edit);
  }
}
