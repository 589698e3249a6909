// One attempt to save an edit at one replica.

import { Refused } from "../errors.js";
import { answerTo, type Http } from "../http.js";
import type { components } from "../schema.js";
import type { Tag } from "../types.js";
import type { Edit, Request } from "./edit.js";
import { linesOf } from "./lines.js";
import type { LocalStore } from "./store.js";
import { inTime } from "./waiting.js";

const CALL_MILLIS = 20_000;
const SLOWEST_BYTES_PER_MILLI = 8;

/** The edit with its request, which must be stored before it is sent. A second attempt has the same key and lines. */
export function addressed(edit: Edit, replica: string, mark: string, store: LocalStore): Edit {
  const { progress, sequence } = edit;
  if (progress.phase === "sent")
    return { ...edit, progress: { phase: "sent", request: { ...progress.request, mark } } };
  const lines = edit.writes.flatMap((write) => linesOf(write, store.edits));
  const writes = edit.writes.map((write) => {
    const sumIn = (field: string) => store.shown(write, sequence).record.body[field];
    const changes = write.changes.map((change) => {
      const sum = change.op === "inc" ? sumIn(change.field) : undefined;
      return typeof sum === "number" ? { ...change, sum } : change;
    });
    return { ...write, changes };
  });
  return { ...edit, writes, progress: { phase: "sent", request: { replica, key: crypto.randomUUID(), mark, lines } } };
}

/** Returns a tag for each line. */
export async function send(
  http: Http,
  store: LocalStore,
  edit: Edit,
  request: Request,
  until: AbortSignal,
): Promise<Tag[]> {
  const header = { "Idempotency-Key": request.key, "Tideline-Key-Mark": request.mark };
  const inTimeFor = <T>(bytes: number, call: (signal: AbortSignal) => Promise<T>) =>
    inTime(CALL_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI, until, call);
  if (!edit.file) {
    const body = request.lines as components["schemas"]["BatchLine"][];
    const { data } = await inTimeFor(JSON.stringify(body).length, (signal) =>
      answerTo(http.POST("/v1/batch", { params: { header }, body, signal }), signal),
    );
    return data.tags;
  }
  const { $file, type, bytes } = edit.file;
  const content = await store.files.read($file);
  if (!content) throw new Refused(400, "The browser no longer has the file.");
  const { collection, id, replaces = [] } = request.lines[0]!;
  const path = { collection, id, field: edit.writes[0]!.changes[0]!.field };
  const { data } = await inTimeFor(bytes, (signal) =>
    answerTo(
      http.PUT("/v1/records/{collection}/{id}/files/{field}", {
        params: { path, header },
        // The library would leave out an empty list, and the write would then replace whatever the replica shows.
        querySerializer: () => new URLSearchParams({ replaces: replaces.join() }).toString(),
        headers: { "Content-Type": type },
        body: "",
        bodySerializer: () => new Blob([content]),
        signal,
      }),
      signal,
    ),
  );
  return [data.tag];
}
