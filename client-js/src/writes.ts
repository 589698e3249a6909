import { NoAnswer, Refused } from "./errors.js";
import { allowing, answerTo, type Http, requireKnown } from "./http.js";
import { writesAsJson } from "./json.js";
import type { components } from "./schema.js";
import type { BatchLine, BatchOptions, SaveOptions, Tag } from "./types.js";

export const SAVE_OPTIONS = ["waitFor", "timeout", "allowPartial", "signal"];
export const MERGE_OPTIONS = [...SAVE_OPTIONS, "merge"];

export const waitingToWrite = (options: SaveOptions) => ({
  wait_for: options.waitFor,
  timeout: options.timeout,
  ...allowing(options),
});

export const isOnPeer = ({ waitFor }: SaveOptions, { status }: Response) => waitFor === "peer" && status === 200;

/**
 * Never sent twice: a second copy would be a new write, and could replace somebody's newer value. But a browser resends
 * a request, unseen, if its connection is reset. So it carries a key, by which the replica knows the copy.
 */
export async function save(
  http: Http,
  lines: readonly BatchLine[],
  options: BatchOptions,
): Promise<{ tags: Tag[]; onPeer: boolean }> {
  requireKnown(options, [...MERGE_OPTIONS, "idempotencyKey"]);
  const { merge, signal } = options;
  const query = { merge, ...waitingToWrite(options) };
  const body = lines as components["schemas"]["BatchLine"][];
  const text = asJson(lines);
  const { data, response } = await sendOnce(options, (header) =>
    http.POST("/v1/batch", { params: { query, header }, body, bodySerializer: () => text, signal }),
  );
  return { tags: data.tags, onPeer: isOnPeer(options, response) };
}

/** Sends a write under its key. A refusal that may be that of a copy, whose original was saved, is a `NoAnswer`. */
export async function sendOnce<T>(
  options: BatchOptions,
  send: (headers: { "Idempotency-Key": string }) => Promise<{ data?: T; error?: unknown; response: Response }>,
): Promise<{ data: T; response: Response }> {
  const sentMillis = Date.now();
  const call = send({ "Idempotency-Key": keyOf(options) });
  return answerTo(call, options.signal).catch(async (error) => {
    if (error instanceof Refused && mayHaveForgotten((await call).response, sentMillis))
      throw new NoAnswer(`it cannot tell whether it had saved this before. It now says: ${error.message}`);
    throw error;
  });
}

/** A replica takes an empty key for none, and a header cannot carry every character. */
function keyOf({ idempotencyKey }: BatchOptions): string {
  if (idempotencyKey === undefined) return crypto.getRandomValues(new Uint32Array(4)).join("-");
  if (typeof idempotencyKey !== "string" || !/^[!-~]{1,255}$/.test(idempotencyKey))
    throw new TypeError("Nothing was sent, because an idempotencyKey is 1 to 255 ASCII characters, without spaces.");
  return idempotencyKey;
}

/** Whether the replica has started again, or dropped keys, since the request was first sent, or has seen its key before. */
function mayHaveForgotten({ headers }: Response, sentMillis: number): boolean {
  return Number(headers.get("Tideline-Keys-Kept-Millis") ?? Infinity) <= Date.now() - sentMillis;
}

/** JSON would leave out a condition that is `undefined`. */
function asJson(lines: readonly BatchLine[]): string {
  if (lines.some((line) => "if_match" in line && typeof line.if_match !== "string"))
    throw new TypeError("Nothing was saved, because there is no ETag to match. Only a record from `get` has one.");
  return writesAsJson(lines);
}
