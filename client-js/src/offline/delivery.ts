// One step in getting a record's edits to a depot. It asks a replica which edits it has, and makes at most one write. So
// nothing depends on an answer arriving, and any tab may take the next step at any replica.

import { isRefusal, Refused } from "../errors.js";
import { answerTo, type Http } from "../http.js";
import type { components } from "../schema.js";
import type { Tag } from "../types.js";
import { sendOnce } from "../writes.js";
import { lineOf } from "./changes.js";
import { clashesOf, lacksSeen, overwrittenBy, resolvedBy } from "./clashes.js";
import { same } from "./collation.js";
import { type Clash, type Edit, fileOf, isQueued, isUnderWay } from "./edit.js";
import {
  lastOf,
  noteReceipts,
  noteSent,
  noteShown,
  noteUploaded,
  type RecordQueue,
  type RecordValues,
  referencesTo,
  totalThrough,
} from "./queue.js";
import { covers, spanOfId } from "./ranges.js";
import { type LocalStore, type RecordKey, textOf } from "./store.js";
import { inTime } from "./waiting.js";

const VALUES = "/v1/records/{collection}/{id}/values";
const CALL_MILLIS = 20_000;
const SLOWEST_BYTES_PER_MILLI = 8;
/** Sending the same edit again would not help with these. */
const FINAL_STATUSES = [400, 403, 409, 413, 414, 415];

export interface Route {
  http: Http;
  /** The replica's own name, since one address may lead to another replica on each train. */
  name: string;
  /** Whether the replica has all that the copy has. */
  isFollowed: boolean;
  maySend(edit: Edit): boolean;
  onSend(edit: Edit): void;
  signal: AbortSignal;
}

export class Delivery {
  readonly #key: RecordKey;

  /** @param before an edit that is made during the step may have seen more than the step reads, and must wait for the next */
  constructor(
    private readonly store: LocalStore,
    private readonly route: Route,
    private readonly before: RecordQueue,
  ) {
    this.#key = { collection: before.collection, id: before.id };
  }

  get #queue() {
    return this.store.queues.get(textOf(this.#key)) ?? { ...this.before, edits: [] };
  }

  /** Returns whether another step is worth taking at once. */
  async step(): Promise<boolean> {
    let edit = this.before.edits.find(isQueued);
    try {
      const found = await this.#read();
      const held = lastOf(found.receipts);
      const edits = this.#queue.edits.filter(({ sequence }) => sequence <= lastOf(this.before.edits));
      const unsent = edits.filter((each) => isUnderWay(each) && each.sequence > held);
      if (unsent.some(isQueued)) return await this.#offer((edit = unsent[0]!), found);
      edit = edits.find(
        (each) => isQueued(each) && referencesTo(each, this.#queue, found).some(({ bytes_at }) => !bytes_at),
      );
      if (!edit || !this.route.maySend(edit)) return false;
      this.route.onSend(edit);
      await this.#upload(edit, 0, found);
      return true;
    } catch (error) {
      if (isRefusal(error, 412)) return true;
      if (!(edit && error instanceof Refused && FINAL_STATUSES.includes(error.status))) throw error;
      return this.#setAside(edit, error, []);
    }
  }

  async #read(): Promise<RecordValues> {
    const { store, route } = this;
    const params = { path: this.#key, query: { client: store.header.client } };
    const { data } = await this.#inTime(0, (signal) => answerTo(route.http.GET(VALUES, { params, signal }), signal));
    const found = data as RecordValues;
    const sequence = lastOf(found.receipts);
    const isCopied = covers(store.header.synced?.scope ?? [], this.#key.collection, spanOfId(this.#key.id));
    const note = (queue: RecordQueue) => {
      noteReceipts(queue, found);
      if (!route.isFollowed) return;
      if (!isCopied || same(found.record, store.copied(this.#key))) noteShown(queue, sequence);
      if (queue.pinned) queue.pinned = { record: found.record, sequence };
    };
    await store.update(this.#key, note, "relaxed");
    return found;
  }

  async #offer(edit: Edit, found: RecordValues): Promise<boolean> {
    const { store, route } = this;
    const queue = this.#queue;
    if (queue.shownSequence > Math.max(this.before.shownSequence, lastOf(found.receipts))) return true;
    const clashes = clashesOf(edit, found.record, queue);
    // A replica that is behind the copy may differ from what the user saw only because it is behind.
    const mayBeBehind =
      clashes.length || lastOf(found.receipts) < queue.shownSequence || lacksSeen(edit, found.record, queue);
    if ((mayBeBehind && !route.isFollowed) || !route.maySend(edit)) return false;
    if (clashes.length) {
      const fields = clashes.map(({ field }) => `'${field}'`).join(" and ");
      return this.#setAside(
        edit,
        new Refused(412, `Somebody else has changed ${fields} of ${textOf(queue)}.`),
        clashes,
      );
    }
    route.onSend(edit);
    const values = overwrittenBy(edit, found);
    await store.update(queue, (latest) => {
      latest.pinned ??= { record: store.copied(queue), sequence: latest.shownSequence };
      noteSent(
        latest,
        edit.sequence,
        route.name,
        values.map(({ id }) => id),
      );
    });
    // Two edits that were each saved twice, in opposite orders, would otherwise replace each other and leave nothing.
    const sent = this.#queue.edits.find(({ sequence }) => sequence === edit.sequence);
    const keeps = [...new Set(values.filter(({ id }) => !sent?.overwrites.includes(id)).map(({ tag }) => tag))];
    if (edit.kind === "file") await this.#upload(edit, edit.sequence, found, keeps);
    else await this.#write(edit, queue, found, keeps);
    return true;
  }

  async #write(edit: Edit, queue: RecordQueue, { record, etag }: RecordValues, keeps: Tag[]) {
    const { client } = this.store.header;
    // A busy counter would change between every read and write, and an increment replaces nothing.
    const needsEtag = edit.kind === "delete" || !edit.changes.length || edit.changes.some(({ op }) => op !== "inc");
    const line = {
      ...this.#key,
      ...lineOf(edit, (field) => ({ $by: client, $seq: edit.sequence, $total: totalThrough(edit, field, queue) })),
      resolves: resolvedBy(edit, record),
      ...(etag ? { if_match: needsEtag ? etag : "*" } : { if_none_match: "*" }),
    } as components["schemas"]["BatchLine"];
    const query = { receipt: `${client}:${edit.sequence}`, keeps };
    await this.#inTime(JSON.stringify(line).length, (signal) =>
      sendOnce({ signal }, (header) =>
        this.route.http.POST("/v1/batch", { params: { query, header }, body: [line], signal }),
      ),
    );
  }

  /** @param sequence 0 to send only the bytes, for a reference that has come here without them */
  async #upload(edit: Edit, sequence: number, { record, etag }: RecordValues, keeps: Tag[] = []) {
    const { field, value } = fileOf(edit)!;
    const blob = await this.store.file(value.$file);
    if (!blob) throw new Refused(400, "The browser no longer has the file.");
    const query = { receipt: `${this.store.header.client}:${sequence}`, keeps, resolves: resolvedBy(edit, record) };
    const condition = etag ? { "If-Match": etag } : { "If-None-Match": "*" as const };
    const { file } = await this.#inTime(blob.size, (signal) =>
      sendOnce({ signal }, (key) =>
        this.route.http.PUT("/v1/records/{collection}/{id}/files/{field}", {
          params: { path: { ...this.#key, field }, query, header: { ...key, ...condition } },
          headers: { "Content-Type": value.type },
          body: "",
          bodySerializer: () => blob,
          signal,
        }),
      ),
    );
    await this.store.update(this.#key, (queue) => noteUploaded(queue, edit.sequence, file));
  }

  /** @param edit as it was before this step tried to send it */
  async #setAside(edit: Edit, { status, message }: Refused, clashes: Clash[]): Promise<boolean> {
    const problem = { status, message, clashes, mayBeSaved: edit.sentTo.length > 0 };
    await this.store.update(this.#key, ({ edits }) => {
      const latest = edits.find((each) => each.sequence === edit.sequence && isQueued(each));
      if (latest) Object.assign(latest, { phase: "set-aside", problem });
    });
    return isQueued(edit);
  }

  #inTime<T>(bytes: number, call: (signal: AbortSignal) => Promise<T>) {
    return inTime(CALL_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI, this.route.signal, call);
  }
}
