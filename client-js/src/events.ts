// Reads server-sent events. Unlike EventSource, this runs in Node 20 and over a WebSocket, and can tell a dead link.

import { NoAnswer, Refused } from "./errors.js";
import type { Bytes } from "./streams.js";
import type { StreamOptions } from "./types.js";

const FIRST_RETRY_MILLIS = 100;
const LONGEST_RETRY_MILLIS = 5_000;

export interface ServerEvent {
  name: string;
  id: string;
  data: string;
}

/** `lastEventId` is undefined until an event has come, and empty if the stream's events have no ids. */
type Open = (lastEventId: string | undefined, signal: AbortSignal) => Promise<Bytes>;

/**
 * A stream's events, over as many connections as it takes. Only a refusal that would be repeated ends it. A connection
 * that is silent for `silenceMillis` is taken for dead.
 *
 * @param longestOpeningMillis how long the first bytes may take. After a loss, the next connection may well be dead too,
 * so it starts with `silenceMillis`, and each further one gets twice as long, up to this.
 */
export async function* follow(
  open: Open,
  silenceMillis: number,
  { signal, onDisconnect }: StreamOptions,
  longestOpeningMillis = silenceMillis,
): AsyncGenerator<ServerEvent, void> {
  let lastEventId: string | undefined;
  let retryMillis = FIRST_RETRY_MILLIS;
  let openingMillis = longestOpeningMillis;
  while (!signal?.aborted) {
    const events = connection((closing) => open(lastEventId, closing), openingMillis, silenceMillis, signal);
    openingMillis = Math.min(2 * openingMillis, longestOpeningMillis);
    try {
      for await (const fields of events) {
        openingMillis = silenceMillis;
        retryMillis = FIRST_RETRY_MILLIS;
        // An id also comes without an event, to move a quiet feed past the writes that it was not sent.
        lastEventId = fields.get("id") ?? lastEventId;
        const data = fields.get("data");
        if (signal?.aborted) return;
        if (data === undefined) continue;
        lastEventId ??= "";
        yield { name: fields.get("event") ?? "message", id: lastEventId, data };
      }
    } catch (error) {
      if (signal?.aborted) return;
      if (error instanceof Refused && error.status < 500) throw error;
      onDisconnect?.(error instanceof Refused || error instanceof NoAnswer ? error : new NoAnswer(error));
    }
    // At random, so that the pages which lost a replica together do not all return together.
    await pause(retryMillis * (0.5 + Math.random() / 2), signal);
    retryMillis = Math.min(2 * retryMillis, LONGEST_RETRY_MILLIS);
  }
}

/** The fields of each event on one connection. It ends by throwing, unless the caller leaves first. */
async function* connection(
  open: (signal: AbortSignal) => ReturnType<Open>,
  openingMillis: number,
  silenceMillis: number,
  signal?: AbortSignal,
) {
  const closing = new AbortController();
  const close = () => closing.abort();
  let patienceMillis = openingMillis;
  // Only the waits are timed, so a caller that is slow to take an event does not lose its connection.
  const inTime = <T>(waiting: Promise<T>) => {
    const timer = setTimeout(() => closing.abort(new NoAnswer("it fell silent")), patienceMillis);
    return waiting.finally(() => clearTimeout(timer));
  };
  signal?.addEventListener("abort", close);
  try {
    const body = await inTime(open(closing.signal));
    // Through a pipe, because Node may forget a fetch's signal once the answer has begun.
    const text = body.pipeThrough(new TextDecoderStream(), { signal: closing.signal }).getReader();
    const parser = new EventParser();
    for (;;) {
      const { value } = await inTime(text.read());
      if (value === undefined) throw new NoAnswer("it closed the stream");
      patienceMillis = silenceMillis;
      yield* parser.take(value);
    }
  } finally {
    signal?.removeEventListener("abort", close);
    close();
  }
}

/** Reads the format as a replica writes it: lines end with a line feed, and an event has one line of data. */
class EventParser {
  #partialLine = "";
  #fields = new Map<string, string>();

  *take(text: string): Generator<Map<string, string>> {
    const lines = text.split("\n");
    lines[0] = this.#partialLine + lines[0];
    this.#partialLine = lines.pop()!;
    for (const line of lines) {
      if (line === "") {
        yield this.#fields;
        this.#fields = new Map();
      } else {
        const colon = line.indexOf(":");
        this.#fields.set(line.slice(0, colon), line.slice(colon + 1).trimStart());
      }
    }
  }
}

export function pause(millis: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : millis);
    signal?.addEventListener("abort", wake);
  });
}
