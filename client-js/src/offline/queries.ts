// A query's page, from records that are in memory.

import { requireKnown } from "../http.js";
import type { Page, Query } from "../query.js";
import type { Body, Stored } from "../types.js";
import { compare, keyOf } from "./collation.js";
import { below, namesIn, partsOf, sortValueAt } from "./paths.js";
import { matcherOf, requireThat } from "./selector.js";

const MAX_LIMIT = 10_000;

export function matchesOf(records: Iterable<Stored<Body>>, { selector, conflicts }: Query<Body>): Stored<Body>[] {
  requireThat((conflicts ?? "any") === "any", 'give conflicts as "any", or leave it out');
  const isMatch = matcherOf(selector ?? {}, conflicts === "any");
  const matches = [];
  for (const record of records) if (isMatch(record)) matches.push(record);
  return matches;
}

export function pageOf(records: Iterable<Stored<Body>>, query: Query<Body>): Page<Body> {
  requireKnown(query, ["collection", "selector", "conflicts", "sort", "fields", "limit", "bookmark"]);
  const limit = query.limit ?? 100;
  requireThat(Number.isInteger(limit) && limit >= 1 && limit <= MAX_LIMIT, `give a limit from 1 to ${MAX_LIMIT}`);
  const sort = [...(query.sort ?? []), { _id: "asc" }].map(sortFieldOf);
  const order = (one: string[], other: string[]) => {
    const at = one.findIndex((key, index) => key !== other[index]);
    return at < 0 ? 0 : sort[at]!.sign * compare(one[at]!, other[at]!);
  };
  const after = query.bookmark ? keysIn(query.bookmark, sort.length) : undefined;
  // Only the best records so far are kept, and most others lose to the last of those by their first key alone.
  let first: { record: Stored<Body>; keys: string[] }[] = [];
  let cutoff: string | undefined;
  const trim = () => {
    first = first.sort((one, other) => order(one.keys, other.keys)).slice(0, limit + 1);
    cutoff = first[limit]?.keys[0];
  };
  const { sign, keyIn } = sort[0]!;
  for (const record of matchesOf(records, query)) {
    if (cutoff !== undefined && sign * compare(keyIn(record), cutoff) > 0) continue;
    const keys = sort.map((by) => by.keyIn(record));
    if (!after || order(keys, after) > 0) first.push({ record, keys });
    if (first.length > 2 * limit + 100) trim();
  }
  trim();
  return {
    records: first.slice(0, limit).map(({ record }) => record),
    bookmark: first.length > limit ? JSON.stringify(first[limit - 1]!.keys) : null,
    index: null,
  };
}

function sortFieldOf(by: object | string) {
  const [[path, direction] = [], ...others] = Object.entries<unknown>(
    typeof by === "string" ? { [by]: "asc" } : (by as Body),
  );
  requireThat(
    path !== undefined && !others.length && (direction === "asc" || direction === "desc"),
    'sort by one field at a time, as {"severity":"desc"}',
  );
  const names = namesIn(path);
  return {
    sign: direction === "asc" ? 1 : -1,
    keyIn: ({ id, body }: Stored<Body>) => keyOf(path === "_id" ? id : sortValueAt(body, names)),
  };
}

function keysIn(bookmark: string, count: number): string[] {
  const keys = bookmark.startsWith("[") ? (JSON.parse(bookmark) as string[]) : [];
  requireThat(keys.length === count, "give the bookmark of this copy's page before, with the same sort");
  return keys;
}

/** With only the parts that a query's `fields` ask for. */
export function projected(
  { body, conflicts, winners = {}, ...rest }: Stored<Body>,
  fields: readonly string[],
): Stored<Body> {
  const paths = fields.filter((path) => path !== "_id").map(namesIn);
  const left = Object.entries(conflicts).flatMap(([field, rivals = []]) => {
    const parts = rivals
      .map((rival) => ({ ...rival, value: partsOf(rival.value, below(field, paths)) }))
      .filter(({ value }) => value !== undefined);
    return parts.length ? [[field, parts] as const] : [];
  });
  return {
    ...rest,
    body: partsOf(body, paths) ?? {},
    conflicts: Object.fromEntries(left),
    ...(Object.keys(conflicts).length && {
      winners: Object.fromEntries(left.map(([field]) => [field, winners[field]])),
    }),
  };
}
