// What has changed in some ranges since a checkpoint, for keeping a copy of them.

import { NoAnswer } from "./errors.js";
import { type Http, requireKnown } from "./http.js";
import type { components } from "./schema.js";
import { type Bytes, download, linesOf } from "./streams.js";
import type { RangeOptions } from "./types.js";

type Schemas = components["schemas"];

/** A replica sends something every five seconds, once it has waited for the checkpoint. */
const SILENCE_MILLIS = 20_000;

export interface SyncOptions extends Omit<RangeOptions, "allowPartial"> {
  /** Such as `["defects/D020..D039", "alerts"]`, or `["*"]` for everything. */
  scope: readonly string[];
  /** The last that was committed, from any replica. Without one, all of the scope's records are sent. */
  checkpoint?: string | null;
  /** Whether to go on after the first checkpoint. */
  live?: boolean;
  /** Whether each record lists every write that has a value in it, for a later write's `replaces`. */
  tags?: boolean;
}

export type SyncLine =
  Schemas["SyncRecord"] | Schemas["SyncRemoved"] | Schemas["SyncReset"] | Omit<Schemas["SyncCheckpoint"], "keep">;

export async function* sync(http: Http, options: SyncOptions): AsyncGenerator<SyncLine, void> {
  for await (const [line] of await openSync(http, options)) yield line;
}

/** Returns once the replica has begun to answer. Each line comes with its text. */
export async function openSync(http: Http, options: SyncOptions) {
  requireKnown(options, ["scope", "checkpoint", "live", "tags", "within", "waitFor", "timeout", "signal"]);
  const { scope, checkpoint, live, tags, within, waitFor, timeout, signal } = options;
  const call = http.POST("/v1/sync", {
    params: { query: { within, wait_for: waitFor, timeout } },
    body: { scope: [...scope], checkpoint, live, tags, abbreviate: true },
    parseAs: "stream",
    signal,
  });
  return linesOfSync(await download(call, signal), options);
}

async function* linesOfSync(bytes: Bytes, { live, signal }: SyncOptions): AsyncGenerator<[SyncLine, string], void> {
  let last = "";
  for await (const text of linesOf(unlessSilent(bytes), signal)) {
    const line = JSON.parse(text) as Schemas["SyncLine"];
    if ("checkpoint" in line) {
      const { keep = 0, ...rest } = line;
      last = last.slice(0, keep) + line.checkpoint;
      yield [{ ...rest, checkpoint: last }, text];
    } else {
      yield [line, text];
    }
  }
  if (live || !last) throw new NoAnswer("the replica has ended the sync");
}

/** A client that is carried out of range gets no error from its connection. */
function unlessSilent(bytes: Bytes): Bytes {
  const reader = bytes.getReader();
  return new ReadableStream({
    async pull(stream) {
      const timer = setTimeout(() => {
        stream.error(new Error("the replica has fallen silent"));
        reader.cancel().catch(() => {});
      }, SILENCE_MILLIS);
      const piece = await reader.read().finally(() => clearTimeout(timer));
      if (piece.done) stream.close();
      else stream.enqueue(piece.value);
    },
    cancel: (reason) => reader.cancel(reason),
  });
}
