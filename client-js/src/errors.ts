import type { State } from "./types.js";

/** The replica answered, and said no. A 4xx or a 507 has changed nothing. */
export class Refused extends Error {
  override readonly name = "Refused";

  constructor(
    readonly status: number,
    detail: string,
    /** Absent if the answer came from something in between, such as a proxy. */
    readonly state?: State,
  ) {
    super(detail);
  }
}

/** The replica could not be reached, or its answer was cut short. A write may or may not have been saved. */
export class NoAnswer extends Error {
  override readonly name = "NoAnswer";

  constructor(cause: unknown) {
    super(`The replica did not answer: ${cause instanceof Error ? cause.message : cause}`, { cause });
  }
}

export const isRefusal = (error: unknown, status: number) => error instanceof Refused && error.status === status;
