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
