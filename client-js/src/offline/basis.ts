// What a version of a record shows in each field, by the writes that made it. See journal/tablet-names.md.

import { own } from "../conflicts.js";
import type { Body } from "../types.js";
import type { Copied } from "./copy.js";
import { isPlain, type Write } from "./edit.js";
import type { Basis, Names, OfflineRecord } from "./types.js";

export const NO_BASIS: Basis = { tags: [], claims: [], hidden: [], fields: [] };

/** @param field undefined for all those that have no names of their own */
export const namesIn = ({ tags, claims, fields }: Basis, field?: string): Names =>
  fields.find(([name]) => name === field)?.[1] ?? { tags: tags.map((tag) => [tag, null]), edits: claims, rivals: [] };

/** A conflicting counter or set has only the tag of its newest change. */
const mayHaveManyWrites = ({ value }: { value: unknown }) => typeof value === "number" || Array.isArray(value);

export function basisOf({ tag, tags = [tag], tags_in = {}, conflicts, winners }: Copied): Basis {
  const fields = [...new Set([...Object.keys(tags_in), ...Object.keys(conflicts)])].map((field): [string, Names] => {
    const listed = own(tags_in, field);
    // A counter's second sum is no value of its own, and goes with the first.
    const isShown = (tag: string) => (listed ? Object.hasOwn(listed, tag) : tag === own(winners, field)?.tag);
    const inConflict = (own(conflicts, field) ?? []).filter(({ tag }) => !isShown(tag));
    const rivals =
      listed && inConflict.some(mayHaveManyWrites)
        ? tags.filter((tag) => !isShown(tag))
        : inConflict.map(({ tag }) => tag);
    const shown: Names["tags"] = listed
      ? Object.entries(listed)
      : tags.filter((tag) => !rivals.includes(tag)).map((tag) => [tag, null]);
    return [field, { tags: shown, edits: [], rivals }];
  });
  return { ...NO_BASIS, tags, fields };
}

/**
 * The part of a version's basis that a write replaces. As on a replica, a new value leaves its field's conflicts for
 * somebody to settle, and a removal takes them too.
 *
 * @param settles whether a new value also replaces the conflicts that `seen` shows
 */
export function replacedBy(
  { op, changes }: Pick<Write, "op" | "changes">,
  { basis, conflicts }: OfflineRecord<Body>,
  settles: boolean,
): Basis {
  const byField = new Map<string, Write["changes"]>();
  for (const change of changes) if (!byField.get(change.field)?.push(change)) byField.set(change.field, [change]);
  const fields = basis.fields.flatMap(([field, names]): Basis["fields"] => {
    const does = (wanted: string) => byField.get(field)?.some((change) => change.op === wanted);
    // An addition names no earlier edits, since a long queue of them would then grow with the square of its length.
    if (op === "patch" && !byField.get(field)?.some(isPlain) && !does("pull"))
      return does("add") ? [[field, { ...names, edits: [] }]] : [];
    const settled = (settles && own(conflicts, field)) || [];
    const goes = (tag: string) => !does("set") || settled.some((each) => each.tag === tag || mayHaveManyWrites(each));
    const tags = names.tags.concat(names.rivals.filter(goes).map((tag) => [tag, null]));
    return [[field, { tags, edits: names.edits, rivals: names.rivals.filter((tag) => !goes(tag)) }]];
  });
  return { ...basis, claims: op === "delete" ? basis.claims : [], fields };
}

/** The sequences of the tablet's own edits that a write refers to. */
export const editsNamedBy = ({ basis, sumNames = [] }: Write): number[] => [
  ...basis.claims,
  ...(basis.lastEdit === undefined ? [] : [basis.lastEdit]),
  ...[...basis.fields, ...sumNames].flatMap(([, names]) => names.edits),
];
