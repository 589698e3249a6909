// Selectors, as a replica evaluates them. Libraries for MongoDB's have other paths, and another order of values.

import { RE2JS } from "re2js";
import { own } from "../conflicts.js";
import { Refused } from "../errors.js";
import type { Body, Stored } from "../types.js";
import { keyOf, NULL } from "./collation.js";
import { isObject, memberOf, namesIn, PickedArray, valuesAt, whole } from "./paths.js";

type Test<Subject> = (subject: Subject) => boolean;
type FieldTests<Subject> = (path: string, test: Test<unknown[]>) => Test<Subject>;

const COMBINERS = ["$and", "$or", "$nor"];
const REGEX_FLAGS = new Map([
  ["i", RE2JS.CASE_INSENSITIVE],
  ["m", RE2JS.MULTILINE],
  ["s", RE2JS.DOTALL],
]);

export function requireThat(holds: boolean, advice: string): asserts holds {
  if (!holds) throw new Refused(400, `In the query, ${advice}.`);
}

export function matcherOf(selector: unknown, anyConflict: boolean): Test<Stored<Body>> {
  return compile(selector, (path, test) => {
    if (path === "_id") return ({ id }) => test([id]);
    const names = namesIn(path);
    const passes = (value: unknown) => test(valuesAt(value, names, 1));
    return ({ body, conflicts }) =>
      passes(own(body, names[0]!)) ||
      (anyConflict && (own(conflicts, names[0]!) ?? []).some(({ value }) => passes(value)));
  });
}

function compile<Subject extends object>(selector: unknown, onField: FieldTests<Subject>): Test<Subject> {
  requireThat(isObject(selector), "give each selector as an object");
  return allOf(
    Object.entries(selector).map(([name, operand]) => {
      if (!name.startsWith("$")) return onField(name, operators(hasOperators(operand) ? operand : { $eq: operand }));
      requireThat(COMBINERS.includes(name), `name a field in place of ${name}, or use $and, $or or $nor`);
      requireThat(Array.isArray(operand) && operand.length > 0, `give ${name} at least one selector`);
      const parts = operand.map((part) => compile(part, onField));
      if (name === "$and") return allOf(parts);
      return (subject: Subject) => parts.some((test) => test(subject)) === (name === "$or");
    }),
  );
}

function operators({ $options, ...all }: Body): Test<unknown[]> {
  requireThat($options === undefined || "$regex" in all, "give a $regex with the $options");
  return allOf(Object.entries(all).map(([name, operand]) => operator(name, operand, $options ?? "")));
}

function operator(name: string, operand: unknown, options: unknown): Test<unknown[]> {
  switch (name) {
    case "$eq":
    case "$ne":
      return amongValues([operand], name === "$eq");
    case "$in":
    case "$nin":
      requireThat(Array.isArray(operand), `give ${name} an array`);
      return amongValues(operand, name === "$in");
    case "$gt":
    case "$gte":
    case "$lt":
    case "$lte": {
      requireThat(operand !== null || name.endsWith("e"), "nothing is greater or less than null");
      const bound = keyOf(operand);
      const isBeyond = (key: string) => (key === bound ? name.endsWith("e") : key > bound === name.startsWith("$g"));
      return (found) => keysOf(found).some((key) => key[0] === bound[0] && isBeyond(key));
    }
    case "$all": {
      requireThat(Array.isArray(operand), "give $all an array");
      const areMatches = operand.every((each) => isObject(each) && Object.keys(each).join() === "$elemMatch");
      requireThat(areMatches || !operand.some(hasOperators), "list only values in an $all, or only $elemMatch");
      const tests = operand.map((each: Body) => operators(areMatches ? each : { $eq: each }));
      return tests.length ? allOf(tests) : () => false;
    }
    case "$exists":
      requireThat(typeof operand === "boolean", "give $exists true or false");
      return (found) => found.some((value) => value !== undefined) === operand;
    case "$regex": {
      const pattern = patternOf(operand, options);
      return (found) => withElements(found).some((value) => typeof value === "string" && pattern.test(value));
    }
    case "$size":
      requireThat(Number.isInteger(operand) && (operand as number) >= 0, "give $size a whole number");
      return (found) => arraysIn(found).some(({ length }) => length === operand);
    case "$elemMatch": {
      const test = elementTest(operand);
      return (found) => arraysIn(found).some((elements) => elements.some(test));
    }
    default: {
      requireThat(name === "$not", `there is no operator ${name}`);
      requireThat(hasOperators(operand), "give $not some operators, or use $ne");
      const test = operators(operand);
      return (found) => !test(found);
    }
  }
}

/** Operators test the element itself. Anything else is a selector on its fields. */
function elementTest(operand: unknown): Test<unknown> {
  requireThat(isObject(operand), "give $elemMatch an object");
  if (Object.keys(operand).some((name) => name.startsWith("$") && !COMBINERS.includes(name))) {
    const test = operators(operand);
    return (element) => test([Array.isArray(element) ? new PickedArray(element) : element]);
  }
  const matches = compile<{ element: unknown }>(operand, (path, test) => {
    const names = namesIn(path);
    return ({ element }) => test(valuesAt(memberOf(element, names[0]!), names, 1));
  });
  return (element) => element instanceof Object && matches({ element });
}

function patternOf(source: unknown, options: unknown): RE2JS {
  requireThat(typeof source === "string", "give $regex a string");
  requireThat(typeof options === "string" && /^[ims]*$/.test(options), "give $options any of i, m and s");
  try {
    return RE2JS.compile(
      source,
      [...options].reduce((flags, letter) => flags | REGEX_FLAGS.get(letter)!, 0),
    );
  } catch (error) {
    throw new Refused(400, `In the query, the $regex is wrong: ${(error as Error).message}`);
  }
}

function amongValues(values: unknown[], wanted: boolean): Test<unknown[]> {
  const keys = new Set(values.map((value) => keyOf(value)));
  const plain = new Set(values);
  return (found) =>
    (isOneScalar(found) ? plain.has(found[0] ?? null) : keysOf(found).some((key) => keys.has(key))) === wanted;
}

/** Most fields are, and they need no keys. */
const isOneScalar = (found: unknown[]) => found.length === 1 && !(found[0] instanceof Object);

/** A missing field compares as `null`. */
const keysOf = (found: unknown[]) => withElements(found).map((value) => (value === undefined ? NULL : keyOf(value)));

const withElements = (found: unknown[]) =>
  found.flatMap((value) => (Array.isArray(value) ? [value, ...(value as unknown[])] : [whole(value)]));

const arraysIn = (found: unknown[]) => found.map(whole).filter((value): value is unknown[] => Array.isArray(value));

const hasOperators = (condition: unknown): condition is Body =>
  isObject(condition) && Object.keys(condition).some((name) => name.startsWith("$"));

const allOf =
  <Subject>(tests: Test<Subject>[]): Test<Subject> =>
  (subject) =>
    tests.every((test) => test(subject));
