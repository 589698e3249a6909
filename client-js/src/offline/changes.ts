// Turns what an application asks for into changes of single fields, and those into a line of a batch.

import { writesAsJson } from "../json.js";
import type { BatchLine, Body } from "../types.js";
import type { RunningTotal } from "../update.js";
import { type Change, type Intent, replaces } from "./edit.js";
import { isObject } from "./paths.js";

const OPERATORS = { set: "$set", unset: "$unset", inc: "$inc", add: "$addToSet", pull: "$pull" } as const;

/** Through JSON, so that the queue holds just what would be sent, and nothing that the caller can still change. */
export function fieldsOf(body: unknown): [string, unknown][] {
  if (!isObject(body)) throw new TypeError("Nothing was saved, because fields must be given as an object.");
  return Object.entries(JSON.parse(writesAsJson(body)) as Body);
}

export function fieldsOfPatch(body: unknown): [string, unknown][] {
  const fields = fieldsOf(body);
  const operator = Object.values(OPERATORS).find((name) => fields.some(([field]) => field === name));
  if (operator)
    throw new TypeError(`Nothing was saved, because a patch takes plain values. Give ${operator} to \`apply\`.`);
  return fields;
}

export function changesOfUpdate(update: object): Change[] {
  const changes = fieldsOf(update).flatMap(([operator, fields]) =>
    fieldsOf(fields).map(([field, operand]) => changeOf(operator, field, operand)),
  );
  if (!changes.length || new Set(changes.map(({ field }) => field)).size < changes.length)
    throw new TypeError("Nothing was saved, because an update must name some fields, and each only once.");
  return changes;
}

function changeOf(operator: string, field: string, operand: unknown): Change {
  if (operator === "$set") return { op: "set", field, value: operand };
  if (operator === "$unset") return { op: "unset", field };
  if (operator === "$inc" && Number.isSafeInteger(operand)) return { op: "inc", field, amount: operand as number };
  const op = operator === "$addToSet" ? "add" : "pull";
  const elements = isObject(operand) ? operand[op === "add" ? "$each" : "$in"] : [operand];
  if (operator === OPERATORS[op] && Array.isArray(elements) && elements.every((each) => typeof each !== "object"))
    return { op, field, elements };
  throw new TypeError(
    `Nothing was saved, because of ${operator} on "${field}". $inc takes a whole number, and $addToSet and $pull take strings, numbers and booleans.`,
  );
}

export function lineOf(
  { kind, changes }: Intent,
  totalOf: (field: string) => RunningTotal,
): Pick<BatchLine, "op" | "body" | "nulls"> {
  if (kind === "delete") return { op: "delete" };
  // Unlike an update, a patch may have no fields, or one with a dot in its name.
  if (changes.every(replaces)) {
    const body = Object.fromEntries(changes.map((change) => [change.field, change.op === "set" ? change.value : null]));
    const nulls = changes.filter((change) => change.op === "set" && change.value === null).map(({ field }) => field);
    return { op: "patch", body, nulls };
  }
  const operandOf = (change: Change) => {
    if (change.op === "set") return change.value;
    if (change.op === "unset") return "";
    if (change.op === "inc") return totalOf(change.field);
    return { [change.op === "add" ? "$each" : "$in"]: change.elements };
  };
  const members = Object.entries(OPERATORS).map(([op, operator]) => {
    const fields = changes
      .filter((change) => change.op === op)
      .map((change) => [change.field, operandOf(change)] as const);
    return [operator, Object.fromEntries(fields)] as const;
  });
  return { op: "update", body: Object.fromEntries(members) };
}
