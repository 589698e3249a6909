import { NoAnswer } from "../errors.js";

/** Wakes all who wait for something to happen. */
export class Bell {
  readonly #waiters = new Set<() => void>();
  /** Read this before you look at what may change, so that no ring is missed. */
  rings = 0;

  ring() {
    this.rings++;
    this.#waiters.forEach((wake) => wake());
  }

  /** Returns once it has rung more than so many times, or the time is up, or the signal is aborted. */
  async after(rings: number, millis: number, signal?: AbortSignal): Promise<void> {
    if (rings !== this.rings || signal?.aborted) return;
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        signal?.removeEventListener("abort", wake);
        resolve();
      };
      const timer = setTimeout(wake, millis);
      this.#waiters.add(wake);
      signal?.addEventListener("abort", wake);
    });
  }
}

/** Runs tasks one after another, in the order of the calls. */
export function inTurn() {
  let last: Promise<unknown> = Promise.resolve();
  return <T>(task: () => Promise<T>): Promise<T> => (last = last.then(task, task));
}

/** A tablet that is carried out of range gets no error from its connection. The work may lift its time limit. */
export async function inTime<T>(
  millis: number,
  signal: AbortSignal,
  work: (signal: AbortSignal, liftLimit: () => void) => Promise<T>,
): Promise<T> {
  signal.throwIfAborted();
  const limit = new AbortController();
  const abort = () => limit.abort(signal.reason);
  const timer = setTimeout(() => limit.abort(new NoAnswer("it took too long")), millis);
  signal.addEventListener("abort", abort);
  try {
    return await work(limit.signal, () => clearTimeout(timer));
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", abort);
  }
}
