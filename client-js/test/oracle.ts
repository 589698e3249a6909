// What must be left of some records, given only what each edit's user had on the screen. It knows nothing of tags.
//
// Every value is unique. The counter `n` has a multiple of PLAIN for a plain value, and each increment is a new power of four,
// so a sum shows what is in it, even if an increment was saved twice.

import type { Body, Stored } from "tideline-client";

export const PLAIN = 4 ** 22;

/** By field, the values in the body and those in conflict. Each member of a set and each increment is a value. */
export type Screen = Map<string, { shown: string[]; rivals: string[] }>;

export interface Deed {
  /** A put and a delete remove the fields that they do not set. */
  isWhole?: boolean;
  settles?: boolean;
  sets?: Body;
  unsets?: string[];
  /** To a set or a counter. */
  adds?: Body;
  pulls?: Body;
}

export interface Act {
  who: string;
  id: string;
  deed: Deed;
  /** Whether it may have gone, after five seconds, to a replica that lacked what it replaces. */
  mayBeEarly?: boolean;
  /** Whether it was released, and so may stand under a tag that others never saw. */
  wasReleased?: boolean;
}

function valuesIn(value: unknown): string[] {
  if (Array.isArray(value)) return value as string[];
  if (typeof value === "object") return [(value as { type: string }).type];
  if (typeof value !== "number") return [value as string];
  const digits = [...(value % PLAIN).toString(4)].reverse();
  const increments = digits.flatMap((digit, power) => (digit === "0" ? [] : [`+4^${power}`]));
  return value < PLAIN ? increments : [`=${Math.floor(value / PLAIN)}`, ...increments];
}

export const screenOf = (record?: Stored<Body> | null): Screen =>
  new Map(
    Object.entries(record?.body ?? {}).map(([field, value]) => [
      field,
      { shown: valuesIn(value), rivals: (record!.conflicts[field] ?? []).flatMap(({ value }) => valuesIn(value)) },
    ]),
  );

export class Oracle {
  readonly #values = new Map<
    string,
    { by: Act; field: string; value: string; takers: { act: Act; isSoft: boolean }[] }
  >();
  /** What each edit that set or removed a counter had of it on the screen. */
  readonly #resets: { id: string; saw: string[] }[] = [];

  /** Every act, with what was on its screen. */
  readonly story: { act: Act; screen: object }[] = [];

  /** Returns the screen as it is after the act. */
  note(act: Act, screen: Screen): Screen {
    const { isWhole, settles, sets = {}, unsets = [], adds = {}, pulls = {} } = act.deed;
    this.story.push({ act, screen: Object.fromEntries(screen) });
    const removed = isWhole ? [...screen.keys()].filter((field) => !(field in sets)) : unsets;
    const next: Screen = structuredClone(screen);
    const at = (field: string) => next.get(field) ?? next.set(field, { shown: [], rivals: [] }).get(field)!;
    const entry = (field: string, value: string) => `${act.id} ${field} ${value}`;
    const take = (field: string, values: string[]) => {
      const isSoft = !settles && !removed.length && !Object.keys(pulls).length;
      for (const value of values) this.#values.get(entry(field, value))!.takers.push({ act, isSoft });
    };
    const bring = (field: string, brought: unknown) => {
      for (const value of valuesIn(brought))
        this.#values.set(entry(field, value), { by: act, field, value, takers: [] });
      at(field).shown.push(...valuesIn(brought));
    };
    for (const field of [...removed, ...Object.keys(sets)]) {
      const { shown, rivals } = at(field);
      const keepsRivals = field in sets && !settles;
      take(field, keepsRivals ? shown : [...shown, ...rivals]);
      if (field === "n") this.#resets.push({ id: act.id, saw: shown });
      if (field in sets)
        next.set(field, { shown: [], rivals: keepsRivals ? rivals.filter((each) => !shown.includes(each)) : [] });
      else next.delete(field);
    }
    for (const [field, value] of Object.entries({ ...sets, ...adds })) bring(field, value);
    for (const [field, member] of Object.entries(pulls)) {
      take(field, [member as string]);
      at(field).shown = at(field).shown.filter((each) => each !== member);
    }
    return next;
  }

  /** What is wrong with the record once every edit has arrived. */
  faultsIn(id: string, record?: Stored<Body>): string[] {
    const screen = screenOf(record);
    const values = [...this.#values.values()].filter(({ by }) => by.id === id);
    const sums = [record?.body.n, ...(record?.conflicts.n ?? []).map(({ value }) => value)];
    const plainOf = (sum: unknown) => Math.floor((sum as number) / PLAIN);
    const otherSums = sums.slice(1).filter((sum) => plainOf(sum) === plainOf(sums[0]) && sum !== sums[0]);
    const faults = values.flatMap(({ by, field, value, takers }) => {
      const { shown = [], rivals = [] } = screen.get(field) ?? {};
      const stands = shown.includes(value) || rivals.includes(value);
      if (!stands) return takers.length ? [] : [`${id}.${field}: ${value} by ${by.who} is lost`];
      const isInDoubt = value.startsWith("+") && otherSums.some((sum) => !valuesIn(sum).includes(value));
      const taker = takers.find(({ act, isSoft }) => !(isSoft && act.mayBeEarly));
      return taker && !isInDoubt && !by.wasReleased
        ? [`${id}.${field}: ${value} by ${by.who} has outlived ${taker.act.who}'s ${JSON.stringify(taker.act.deed)}`]
        : [];
    });
    const increments = values.filter(({ value }) => value.startsWith("+"));
    const missedOne = this.#resets.some(
      (reset) => reset.id === id && increments.some(({ value }) => !reset.saw.includes(value)),
    );
    if (otherSums.length && !missedOne) faults.push(`${id}.n has two sums, although every reset saw every increment`);
    for (const { by, value } of increments) {
      const times = Math.floor(((sums[0] as number) ?? 0) / 4 ** Number(value.slice(3))) % 4;
      if (times > (by.wasReleased ? 2 : 1)) faults.push(`${id}.n: ${value} by ${by.who} counts ${times} times`);
    }
    return faults;
  }
}
