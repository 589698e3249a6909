// Turns the names in a write's basis into tags, now that the tablet's earlier edits have theirs.

import type { Tag } from "../types.js";
import { namesIn } from "./basis.js";
import { isPlain, type Write } from "./edit.js";
import type { Part } from "./view.js";

/** As in a line's `replaces_in`. */
export type Counts = Map<Tag, number | null>;

const ONE_MORE = -1;

/** The tablet's edits of one record, by sequence, including those that are finished. */
export type History = ReadonlyMap<number, Part>;

export class Naming {
  /** The tags of the writes to replace in every field that has none of its own. */
  readonly others: Tag[];
  readonly byField: Map<string, Counts>;

  /** @param earlierTags those of the write itself, from before a release, whose place it takes */
  constructor(
    readonly write: Write,
    readonly history: History,
    earlierTags: Tag[] = [],
  ) {
    const { op, changes, basis } = write;
    const resolved = (field?: string) => {
      const counts = this.#resolved(field);
      for (const tag of earlierTags) name(counts, tag, countOf(tag, write, field));
      return counts;
    };
    this.byField = new Map(basis.fields.map(([field]) => [field, resolved(field)]));
    const needsOthers = op !== "patch" || changes.some(({ op, field }) => op !== "inc" && !this.byField.has(field));
    this.others = needsOthers ? [...resolved().keys()] : [];
  }

  in(field: string): Tag[] {
    return [...(this.byField.get(field)?.keys() ?? this.others)];
  }

  /** Every write that it replaces. */
  get all(): Tag[] {
    return [...new Set([...this.others, ...[...this.byField.values()].flatMap((counts) => [...counts.keys()])])];
  }

  /** Those, and the rest of the version that its user saw. */
  get seen(): Tag[] {
    const { tags, lastEdit = 0 } = this.write.basis;
    return [...this.all, ...tags, ...(this.history.get(lastEdit)?.write.tags ?? [])];
  }

  #resolved(field?: string): Counts {
    const { tags, edits, rivals } = namesIn(this.write.basis, field);
    const counts: Counts = new Map(tags);
    const sequences = new Set(edits);
    for (const sequence of sequences) {
      const { edit, write } = this.history.get(sequence) ?? {};
      if (!edit || !write) continue;
      for (const tag of write.tags) name(counts, tag, countOf(tag, write, field));
      // The user took the values which that edit hid for replaced.
      if ((edit.isPartial || edit.progress.phase === "refused") && replacesValuesIn(field, write)) {
        const inherited = namesIn(write.basis, field);
        inherited.tags.forEach(([tag, count]) => name(counts, tag, count));
        inherited.edits.forEach((earlier) => sequences.add(earlier));
      }
    }
    // A release gives an edit new tags, and the copy may have shown it under the old ones.
    for (const { write } of this.history.values()) {
      if (write.tags.length < 2 || !write.tags.some((tag) => counts.has(tag))) continue;
      for (const tag of write.tags) if (!rivals.includes(tag)) name(counts, tag, countOf(tag, write, field));
    }
    return counts;
  }
}

const replacesValuesIn = (field: string | undefined, { op, changes, keptFiles = [] }: Write) =>
  op !== "patch" ||
  keptFiles.some((kept) => kept === field) ||
  changes.some((change) => change.field === field && isPlain(change));

const countOf = (tag: Tag, { increments = [] }: Write, field?: string) =>
  increments.some((each) => each[0] === field && each[1] === tag) ? ONE_MORE : 0;

/** What the copy says of a write's total is worth more than what the tablet knows of its own part in it. */
function name(counts: Counts, tag: Tag, count: number | null) {
  const known = counts.get(tag);
  if (known === undefined || known === 0 || (count !== null && count > 0)) counts.set(tag, count);
}
