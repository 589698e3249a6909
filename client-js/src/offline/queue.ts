// The changes that an application makes to the queue of edits.

import type { FileReference } from "../types.js";
import { type Edit, isPlain, isUndelivered, textOf, type Write } from "./edit.js";
import type { LocalStore, Update } from "./store.js";
import type { QueuedEdit } from "./types.js";

/** A replica's limits, less room for the tags. */
const MAX_WRITES = 10_000;
const MAX_CHARS = 8 << 20;

/** An edit replaces only so many of the tablet's earlier ones by name. Those before them have replaced each other. */
const MOST_EDITS_SEEN = 100;

/** Of finished edits. A form that is older than that many leaves a conflict with the tablet's own value. */
const DONE_KEPT = 1000;

export async function enqueue(
  store: LocalStore,
  writes: Write[],
  file?: { reference: FileReference; bytes: ArrayBuffer },
) {
  if (writes.length > MAX_WRITES || new Blob([JSON.stringify(writes)]).size > MAX_CHARS)
    throw new RangeError("Nothing was saved, because a tablet's batch may have 10,000 records and 8 MiB.");
  const work = file && (await store.files.storing(file.reference.$file, file.bytes));
  let edit!: Edit;
  await store.change(() => {
    const sequence = store.header.lastSequence + 1;
    const trimmed = writes.map((write) => ({
      ...write,
      basis: { ...write.basis, edits: editsReplacedBy(write, store) },
    }));
    edit = {
      sequence,
      madeAtMillis: Date.now(),
      writes: trimmed,
      file: file?.reference,
      progress: { phase: "queued" },
    };
    return { header: { lastSequence: sequence }, edits: [edit], work, takesRoom: true };
  });
  return edit;
}

function editsReplacedBy(write: Write, { edits }: LocalStore): number[] {
  const fields = new Set(write.changes.filter(isPlain).map(({ field }) => field));
  const overlaps = (other: Write) =>
    textOf(other) === textOf(write) && (write.op !== "patch" || other.changes.some(({ field }) => fields.has(field)));
  const replaced = write.basis.edits.filter((sequence) => edits.get(sequence)?.writes.some(overlaps));
  // Of each field, since a put may follow a hundred edits of one and a single edit of another.
  const counts = new Map<string, number>();
  const isRecent = ({ field }: { field: string }) =>
    counts.set(field, (counts.get(field) ?? 0) + 1).get(field)! <= MOST_EDITS_SEEN;
  return replaced.toReversed().filter((sequence) => {
    const { changes } = edits.get(sequence)!.writes.find(overlaps)!;
    return !changes.length || changes.filter(isRecent).length;
  });
}

/** Only what later edits need of it. */
export const finished = ({ sequence, madeAtMillis, writes }: Edit): Edit => ({
  sequence,
  madeAtMillis,
  writes: writes.map((write) => ({
    ...write,
    changes: write.changes.map(({ field }) => ({ op: "unset", field })),
    basis: { tags: [], edits: [], spared: [] },
    before: {},
  })),
  progress: { phase: "done" },
});

export const requeued = (edit: Edit): Edit => ({
  ...edit,
  writes: edit.writes.map((write) => ({
    ...write,
    changes: write.changes.map((change) => ({ ...change, sum: undefined })),
  })),
  progress: { phase: "queued" },
});

/** Deletes the oldest finished edits, once there are many, unless an unfinished one still needs their tags. */
export function purge(store: LocalStore): Update | undefined {
  const all = [...store.edits.values()];
  const needed = new Set(all.flatMap(({ writes }) => writes.flatMap(({ basis }) => basis.edits)));
  const done = all.filter(({ sequence, progress }) => progress.phase === "done" && !needed.has(sequence));
  if (done.length < 2 * DONE_KEPT) return undefined;
  return {
    header: { purges: store.header.purges + 1 },
    work: (tx) =>
      Promise.all(done.slice(0, -DONE_KEPT).map(({ sequence }) => tx.objectStore("edits").delete(sequence))),
  };
}

export function stateOf(edit: Edit): QueuedEdit["state"] | undefined {
  const { progress } = edit;
  if (progress.phase === "done" || !isUndelivered(edit)) return undefined;
  return "isUncertain" in progress && progress.isUncertain ? "uncertain" : progress.phase;
}

export function describe(edit: Edit): QueuedEdit[] {
  const { sequence, madeAtMillis, progress } = edit;
  const state = stateOf(edit);
  const writes = edit.writes.map(({ op, collection, id, changes }) => ({ op, collection, id, changes }));
  const where = progress.phase === "sent" ? progress.request : progress;
  const replica = "replica" in where ? where.replica : undefined;
  const refusal = progress.phase === "refused" ? progress.refusal : undefined;
  return state ? [structuredClone({ sequence, madeAtMillis, state, replica, refusal, writes })] : [];
}
