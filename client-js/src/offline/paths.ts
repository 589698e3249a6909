// Dotted paths into a body, as a replica follows them.

import { own } from "../conflicts.js";

const POSITION = /^(0|[1-9]\d{0,8})$/;

/** An array that a path has picked out of another by its position. It is compared only as a whole. */
export class PickedArray {
  constructor(readonly elements: unknown[]) {}
}

export const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null && !Array.isArray(value);

export const whole = (found: unknown) => (found instanceof PickedArray ? found.elements : found);

export const namesIn = (path: string) =>
  path
    .replace(/^\\_id(?=\.|$)/, "_id")
    .split(/(?<!\\)\./)
    .map((name) => name.replaceAll("\\.", "."));

/** There is one, unless the path passes through an array. A missing member gives `undefined`. */
export function valuesAt(value: unknown, names: string[], depth: number): unknown[] {
  const name = names[depth];
  if (name === undefined) return [value];
  if (!Array.isArray(value)) return valuesAt(memberOf(value, name), names, depth + 1);
  const found = value.filter(isObject).flatMap((element) => valuesAt(element, names, depth));
  const picked = memberOf(value, name);
  if (picked !== undefined && depth + 1 === names.length)
    return [...found, Array.isArray(picked) ? new PickedArray(picked) : picked];
  return picked instanceof Object ? [...found, ...valuesAt(picked, names, depth + 1)] : found;
}

export function memberOf(value: unknown, name: string): unknown {
  if (Array.isArray(value)) return POSITION.test(name) ? value[Number(name)] : undefined;
  return isObject(value) ? own(value, name) : undefined;
}

/** A path that leads to several values sorts as an array of them. */
export function sortValueAt(body: object, names: string[]): unknown {
  if (names.length === 1) return memberOf(body, names[0]!);
  let values = valuesAt(body, names, 0).map(whole);
  if (values.length > 1 && names.slice(1).some((name) => POSITION.test(name)))
    values = values.filter((value) => value !== undefined);
  return values.length > 1 ? values : values[0];
}

/** The parts of a value that some paths ask for, or `undefined` for none. */
export function partsOf(value: unknown, paths: string[][]): unknown {
  if (!paths.length) return undefined;
  if (paths.some((names) => !names.length)) return value;
  if (Array.isArray(value)) return value.filter(isObject).map((element) => partsOf(element, paths));
  if (!isObject(value)) return undefined;
  const members = Object.entries(value).map(([name, member]) => [name, partsOf(member, below(name, paths))]);
  return Object.fromEntries(members.filter(([, part]) => part !== undefined));
}

export const below = (name: string, paths: string[][]) =>
  paths.filter(([first]) => first === name).map((names) => names.slice(1));
