import type { State } from "./types.js";

/** The replica answered, and said no. Unless the status is 500, nothing was changed. */
export class Refused extends Error {
  override readonly name = "Refused";

  constructor(
    readonly status: number,
    detail: string,
    /** Absent if the answer came over a WebSocket. */
    readonly state?: State,
  ) {
    super(detail);
  }
}

/** The replica could not be reached, its answer was cut short, or a proxy answered in its place. Unless this is a `NotSent`, a write may have been saved. */
export class NoAnswer extends Error {
  override readonly name: string = "NoAnswer";

  constructor(cause: unknown) {
    super(`The replica did not answer: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
  }
}

/** No connection could be made or trusted, so nothing was saved. A browser does not tell a page that much. */
export class NotSent extends NoAnswer {
  override readonly name = "NotSent";

  constructor(why: string, cause: unknown) {
    super(cause);
    this.message = `Nothing was sent or saved: ${why}.`;
  }
}

/** A tablet could not store something, and so has changed nothing. */
export class NotStored extends Error {
  override readonly name = "NotStored";
  readonly isFull: boolean;

  constructor(cause: unknown) {
    const { name, message } = cause as Error;
    const isFull = name === "QuotaExceededError";
    super(isFull ? "The browser has no room left for this site." : `IndexedDB cannot be used: ${message}`, { cause });
    this.isFull = isFull;
  }
}

/** A tablet's copy was made with another token or key, or a replica has refused its token. Its queue is kept. */
export class Locked extends Error {
  override readonly name = "Locked";
}

/** Node's codes for a failure that can only come before a request is written. */
const UNREACHABLE = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$/;
const UNTRUSTED = /^(CERT_|ERR_TLS_CERT_|UNABLE_TO_(GET|VERIFY)_|(DEPTH_ZERO_)?SELF_SIGNED_CERT)/;

export function failureOfFetch(failure: unknown): NoAnswer {
  const { code = "", message } = (failure as { cause?: { code?: string; message?: string } } | null)?.cause ?? {};
  if (UNTRUSTED.test(code)) {
    const advice = "Give the fleet's ca.pem as NODE_EXTRA_CA_CERTS, and call a host that the certificate names";
    return new NotSent(`the replica's certificate is not trusted (${message}). ${advice}`, failure);
  }
  if (UNREACHABLE.test(code)) return new NotSent(`the replica cannot be reached (${message || code})`, failure);
  return new NoAnswer(failure);
}

export const isRefusal = (error: unknown, status: number) => error instanceof Refused && error.status === status;

/** A proxy that changes the path gets a 404 too, which says nothing of what was asked for. */
export const isMissing = (error: unknown) =>
  isRefusal(error, 404) && !(error as Refused).message.startsWith("There is no such call");
