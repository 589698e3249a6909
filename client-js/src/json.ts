// JSON that refuses what `JSON.stringify` would change in silence.

/** A `null` in a patch removes its field, and that is what `NaN` and an invalid date would become. */
export const writesAsJson = (lines: unknown) => stringify(lines, "saved", false);

/** A condition that is `undefined` would be left out, so that the query matched more than was meant. */
export function queryAsJson(query: { collection: string; selector?: unknown }): string {
  stringify(query.selector ?? {}, "asked", true);
  return stringify(query, "asked", false);
}

/** Refuses a value with a number that `JSON.parse` made of some other integer in `source`. */
export function requireUnrounded(value: unknown, source: string) {
  const tokens = source.match(/"[^"\\]*(?:\\.[^"\\]*)*"|[-+.\deE]+/g) ?? [];
  const rounded = tokens.filter((token) => /^-?\d{16,}$/.test(token) && String(Number(token)) !== token);
  const originals = new Map<unknown, string>(rounded.map((token) => [Number(token), token]));
  const original = largeIntegersIn(value)
    .map((number) => originals.get(number))
    .find(Boolean);
  if (original)
    throw new TypeError(
      `Nothing was saved, because JavaScript would round ${original}. Use the status page or the command line.`,
    );
}

/** Those beyond 2^53, at any depth. */
export function largeIntegersIn(whole: unknown): unknown[] {
  const found: unknown[] = [];
  JSON.stringify(whole, (_, value: unknown) => {
    if (Number.isInteger(value) && !Number.isSafeInteger(value)) found.push(value);
    return value;
  });
  return found;
}

function stringify(whole: unknown, done: string, needsEveryMember: boolean): string {
  return JSON.stringify(whole, function (this: Record<string, unknown>, name, value: unknown) {
    const refuse = (what: unknown) => {
      throw new TypeError(`Nothing was ${done}, because "${name}" is ${String(what)}, which JSON cannot hold.`);
    };
    if (typeof value === "number" && !Number.isFinite(value)) refuse(value);
    if (value === null && this[name] !== null) refuse("an invalid date, or the like");
    if (typeof value === "function" || typeof value === "symbol") refuse(`a ${typeof value}`);
    // Such as a Set, a Map or a RegExp, which would all become {}.
    const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
    if (value && typeof value === "object" && kind !== "Object" && kind !== "Array") refuse(`a ${kind}`);
    if (value === undefined && (needsEveryMember || Array.isArray(this))) refuse(value);
    return value;
  });
}
