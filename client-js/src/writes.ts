import { NoAnswer, NotSent, Refused } from "./errors.js";
import { allowing, answerTo, type Http, requireKnown } from "./http.js";
import { writesAsJson } from "./json.js";
import { keyFor } from "./keys.js";
import type { components } from "./schema.js";
import type { BatchLine, BatchOptions, SavedBatch, SaveOptions } from "./types.js";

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
export async function save(http: Http, lines: readonly BatchLine[], options: BatchOptions): Promise<SavedBatch> {
  requireKnown(options, [...MERGE_OPTIONS, "idempotencyKey", "keyCreated"]);
  const { merge, signal } = options;
  const query = { merge, ...waitingToWrite(options) };
  const body = lines as components["schemas"]["BatchLine"][];
  const text = asJson(lines);
  const { data, response } = await sendOnce(http, options, (header) =>
    http.POST("/v1/batch", { params: { query, header }, body, bodySerializer: () => text, signal }),
  );
  const isOutside = response.headers.get("Tideline-Scope") === "outside";
  return { tags: data.tags, onPeer: isOnPeer(options, response), ...(isOutside && { outsideScope: true }) };
}

export type ChangeOptions = SaveOptions & Pick<BatchOptions, "idempotencyKey" | "keyCreated">;

/** A keyed write of something other than a record. */
export async function change<Path extends Record<string, string>, T>(
  http: Http,
  path: Path,
  options: ChangeOptions,
  send: (request: {
    params: { path: Path; query: ReturnType<typeof waitingToWrite>; header: { "Idempotency-Key": string } };
    signal?: AbortSignal;
  }) => Promise<{ data?: T; error?: unknown; response: Response }>,
): Promise<T & { onPeer: boolean }> {
  requireKnown(options, [...SAVE_OPTIONS, "idempotencyKey", "keyCreated"]);
  const params = { path: checked(path), query: waitingToWrite(options) };
  const { data, response } = await sendOnce(http, options, (header) =>
    send({ params: { ...params, header }, signal: options.signal }),
  );
  return { ...data, onPeer: isOnPeer(options, response) };
}

/** A URL would drop such a segment, and so revoking the token ".." would remove its user. */
export function checked<Path extends Record<string, string>>(path: Path): Path {
  for (const part of Object.values<unknown>(path)) {
    if (typeof part !== "string" || ["", ".", ".."].includes(part))
      throw new RangeError(`"${String(part)}" is not a name or an id`);
  }
  return path;
}

/** A slow answer makes a key look older than it is, which matters just after the replica's start. */
const MOST_SENDS = 4;

/** Names no disk, so that a retry is not taken for new even if it allows partial answers. */
const UNKNOWN_DISK = "unknown";

/** The last disk that has named itself to each client. A new key names it at once, which saves a refusal. */
const lastDisks = new WeakMap<Http, string>();

/**
 * Sends a write under its key. A disk that may lack keys refuses one that it does not know, and names itself. If no other
 * disk can have got the key, the write is sent again with that name. A refusal that may be that of a copy, whose original
 * was saved, is a `NoAnswer`.
 */
export async function sendOnce<T>(
  http: Http,
  options: BatchOptions,
  send: (headers: {
    "Idempotency-Key": string;
    "Tideline-Disk-Id"?: string;
  }) => Promise<{ data?: T; error?: unknown; response: Response }>,
): Promise<{ data: T; response: Response }> {
  const key = keyFor(options, lastDisks.get(http));
  for (let sends = 1; ; sends++) {
    const diskId = key.diskId ?? (key.isRetry ? UNKNOWN_DISK : undefined);
    const call = send({ "Idempotency-Key": key.text, ...(diskId && { "Tideline-Disk-Id": diskId }) });
    try {
      const answer = await answerTo(call, options.signal);
      key.note("saved");
      return answer;
    } catch (error) {
      if (error instanceof NotSent && sends === 1) key.note("not sent");
      if (!(error instanceof Refused)) throw error;
      const { headers } = (await call).response;
      const keptMillis = Number(headers.get("Tideline-Keys-Kept-Millis") ?? Infinity);
      const refusingDisk = headers.get("Tideline-Disk-Id");
      // Otherwise the replica has started again, or dropped keys, since the key was first sent, or has seen it before.
      if (!refusingDisk && keptMillis > key.ageMillis()) throw error;
      if (refusingDisk) lastDisks.set(http, refusingDisk);
      const isNew = refusingDisk && keptMillis > key.ageMillis();
      if (isNew) key.diskId = refusingDisk;
      if (!refusingDisk || sends === MOST_SENDS || (key.isRetry && !isNew))
        throw new NoAnswer(`it cannot tell whether it had saved this before. It now says: ${error.message}`);
    }
  }
}

/** JSON would leave out a condition that is `undefined`. */
function asJson(lines: readonly BatchLine[]): string {
  if (lines.some((line) => "if_match" in line && typeof line.if_match !== "string"))
    throw new TypeError("Nothing was saved, because there is no ETag to match. Only a record from `get` has one.");
  return writesAsJson(lines);
}
