// A replica on a new disk cannot tell a new idempotency key from a retry of what its old disk saved, but the sender can.
// The keys are remembered for the whole program, since a retry may go through a new client.

import type { BatchOptions } from "./types.js";

export interface SentKey {
  readonly text: string;
  /** Whether an earlier call may have sent it. */
  readonly isRetry: boolean;
  /** How long ago it was first sent. */
  ageMillis(): number;
  /** Of the only disk that can have got it, if that is known. */
  diskId?: string;
  /** After a call that saved it, or that surely sent nothing. */
  note(outcome: "saved" | "not sent"): void;
}

interface FirstSend {
  wallMillis: number;
  steadyMillis: number;
  calls: number;
  diskId?: string;
}

/** Of each kind. A replica keeps about as many. */
const MOST = 10_000;

const unsaved = new Map<string, FirstSend>();
/** Kept apart, so that a stream of writes does not push out the few that will be retried. */
const saved = new Map<string, FirstSend>();

/**
 * For a call that is about to send it. Without one in the options it makes one, which no later call can know.
 *
 * @param diskId of a disk that was there before now
 */
export function keyFor({ idempotencyKey, keyCreated }: BatchOptions, diskId?: string): SentKey {
  // A replica takes an empty key for none, and a header cannot carry every character.
  if (idempotencyKey !== undefined && (typeof idempotencyKey !== "string" || !/^[!-~]{1,255}$/.test(idempotencyKey)))
    throw new TypeError("Nothing was sent, because an idempotencyKey is 1 to 255 ASCII characters, without spaces.");
  if (keyCreated !== undefined && (idempotencyKey === undefined || !Number.isFinite(keyCreated.getTime?.())))
    throw new TypeError("Nothing was sent, because keyCreated must be a Date, and goes with an idempotencyKey.");

  const text = idempotencyKey ?? crypto.getRandomValues(new Uint32Array(4)).join("-");
  const since = keyCreated ? { wallMillis: keyCreated.getTime() } : { wallMillis: Date.now(), diskId };
  const first: FirstSend = unsaved.get(text) ??
    saved.get(text) ?? { ...since, steadyMillis: performance.now(), calls: 0 };
  if (idempotencyKey !== undefined) remember(unsaved, text, first);
  return {
    text,
    isRetry: first.calls++ > 0 || keyCreated !== undefined,
    // The steady clock stops while the machine sleeps, and the wall clock may be set back.
    ageMillis: () => Math.max(Date.now() - first.wallMillis, Math.floor(performance.now() - first.steadyMillis)),
    get diskId() {
      return first.diskId;
    },
    set diskId(id) {
      first.diskId = id;
    },
    note(outcome) {
      if (outcome === "saved" && unsaved.delete(text)) remember(saved, text, first);
      if (outcome === "not sent" && --first.calls === 0) unsaved.delete(text);
    },
  };
}

function remember(keys: Map<string, FirstSend>, text: string, first: FirstSend) {
  keys.delete(text);
  keys.set(text, first);
  if (keys.size > MOST) keys.delete(keys.keys().next().value!);
}
