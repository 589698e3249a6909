import type { Stored } from "./types.js";

/**
 * The different values that a person could choose between, by field, with the one in the body first. Two writers who
 * chose the same value leave nothing to decide, so such a field is left out.
 */
export function choices<T>(record: Stored<T>): Map<keyof T, T[keyof T][]> {
  const byField = new Map<keyof T, T[keyof T][]>();
  for (const field of Object.keys(record.conflicts) as (keyof T)[]) {
    const values = [record.body[field] as T[keyof T], ...record.conflicts[field]!.map((conflict) => conflict.value)];
    const distinct = new Map(values.map((value) => [JSON.stringify(value), value]));
    if (distinct.size > 1) byField.set(field, [...distinct.values()]);
  }
  return byField;
}
