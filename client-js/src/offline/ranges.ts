// Whether a scope, such as `["defects/D020..D039", "alerts"]`, has all the records that a read asks for.

import { compare, inByteOrder } from "./collation.js";
import { isObject } from "./paths.js";

/** Sorts after any text that `inByteOrder` gives, in which the highest unit is the second half of a pair. */
const END = "\uffff\uffff";

/** Both ends are inclusive, and in byte order. */
export type IdSpan = readonly [first: string, last: string];

export const spanOfId = (id: string): IdSpan => [inByteOrder(id), inByteOrder(id)];
export const spanOfPrefix = (first: string, last = first): IdSpan => [inByteOrder(first), inByteOrder(last) + END];

/** The ids to which a selector's `_id` limits it. */
export function spansOf(condition: unknown): IdSpan[] {
  const { $eq, $in = [$eq], $gt, $gte = $gt, $lt, $lte = $lt } = isObject(condition) ? condition : { $eq: condition };
  if (Array.isArray($in) && $in.every((id) => typeof id === "string")) return $in.map(spanOfId);
  return [[typeof $gte === "string" ? inByteOrder($gte) : "", typeof $lte === "string" ? inByteOrder($lte) : END]];
}

export const covers = (scope: readonly string[], collection: string, [first, last]: IdSpan) =>
  spansIn(scope, collection).some(([from, to]) => compare(from, first) <= 0 && compare(last, to) <= 0);

export const overlaps = (scope: readonly string[], collection: string, [first, last]: IdSpan) =>
  spansIn(scope, collection).some(([from, to]) => compare(from, last) <= 0 && compare(first, to) <= 0);

function spansIn(scope: readonly string[], collection: string): IdSpan[] {
  if (scope.includes("*") || scope.includes(collection)) return [spanOfPrefix("")];
  return scope
    .filter((range) => range.startsWith(`${collection}/`))
    .map((range) => spanOfPrefix(...(range.slice(collection.length + 1).split("..") as [string, string?])));
}

/** A range that is allowed whole keeps its text. */
export const intersection = (wanted: readonly string[], allowed: readonly string[]): string[] =>
  wanted.flatMap((range) => {
    const parts = allowed.flatMap((other) => commonTo(range, other) ?? []);
    return parts.includes(range) ? [range] : parts;
  });

function commonTo(range: string, other: string): string | undefined {
  if (range === "*" || other === "*") return range === "*" ? other : range;
  const [one, two] = [endsOf(range), endsOf(other)];
  if (one.collection !== two.collection) return undefined;
  const first = compare(one.span[0], two.span[0]) >= 0 ? one : two;
  const last = compare(one.span[1], two.span[1]) <= 0 ? one : two;
  if (compare(first.span[0], last.span[1]) > 0) return undefined;
  return first === last ? first.range : `${one.collection}/${first.first}..${last.last}`;
}

function endsOf(range: string) {
  const collection = range.split("/")[0]!;
  const [first = "", last = first] = range.slice(collection.length + 1).split("..");
  return { range, collection, first, last, span: spanOfPrefix(first, last) };
}
