import { hasNull, own } from "../conflicts.js";
import { Refused } from "../errors.js";
import { requireKnown } from "../http.js";
import { queryAsJson } from "../json.js";
import type { MatchOptions, Page, Query, Selector } from "../query.js";
import type { Body, PartialOptions, Patch, Stored } from "../types.js";
import type { Update } from "../update.js";
import { changesOfUpdate, fieldsOf, fieldsOfPatch } from "./changes.js";
import { compare, inByteOrder, same } from "./collation.js";
import { randomId } from "./database.js";
import { applied, type Change, hashIn, type Intent, QUEUED_FILE, valuesOf } from "./edit.js";
import { matchesOf, pageOf } from "./queries.js";
import type { OfflineRecord } from "./queue.js";
import { covers, type IdSpan, overlaps, spanOfId, spanOfPrefix, spansOf } from "./ranges.js";
import { type LocalStore, textOf } from "./store.js";

export interface OfflineReadOptions extends PartialOptions {
  /** Cover only the copy's scope. Without this, a read that reaches beyond it is refused with 421. */
  within?: "scope";
}

export interface OfflineLiveOptions extends OfflineReadOptions {
  signal?: AbortSignal;
}

export interface EditOptions<T> {
  /** The record as the user saw it. The default is the last version that this tab has read or written. */
  seen?: Stored<T>;
}

export interface OfflinePage<T> extends Page<T> {
  records: OfflineRecord<T>[];
}

export interface OfflineFile<T> {
  put(content: Blob | BufferSource, options?: EditOptions<T> & { type?: string }): Promise<void>;
  /** A queued file is read from the tablet. Any other needs a replica. Undefined if the field holds no file. */
  get(): Promise<Blob | undefined>;
}

/** What the collections of one tab share. */
export interface Tab {
  store: LocalStore;
  inTurn<T>(this: void, task: () => Promise<T>): Promise<T>;
  watch<T>(read: () => T | undefined, signal?: AbortSignal): AsyncGenerator<T, void>;
  download(path: { collection: string; id: string; field: string }): Promise<Blob | undefined>;
}

const READ_OPTIONS = ["within", "allowPartial"];

/** One collection of the copy, with the tablet's own edits. An edit returns once it is on the tablet's disk. */
export class OfflineCollection<T extends object = Body> {
  readonly #tab: Tab;
  readonly #store: LocalStore;
  /** By id, the version that the application was last given. */
  readonly #seen = new Map<string, Stored<Body> | undefined>();

  constructor(
    tab: Tab,
    readonly name: string,
  ) {
    this.#tab = tab;
    this.#store = tab.store;
  }

  /** Like all reads, it is refused with 503 until the first sync is complete. */
  async get(id: string, options: OfflineReadOptions = {}): Promise<OfflineRecord<T> | undefined> {
    await this.#prepare([spanOfId(id)], options);
    const record = this.#shown(id);
    this.#seen.set(id, record);
    return record && this.#handedOut(record);
  }

  /** In order of id, and all as of one instant. */
  async *scan(
    options: OfflineReadOptions & { prefix?: string; after?: string } = {},
  ): AsyncGenerator<OfflineRecord<T>, void> {
    const { prefix = "", after = "", ...others } = options;
    await this.#prepare([spanOfPrefix(prefix)], others);
    const found = this.#store
      .allShown(this.name)
      .map((record) => ({ record, key: inByteOrder(record.id) }))
      .filter(({ record, key }) => record.id.startsWith(prefix) && key > inByteOrder(after));
    for (const { record } of found.sort((one, other) => compare(one.key, other.key))) {
      this.#seen.set(record.id, record);
      yield this.#handedOut(record);
    }
  }

  async query(query: Query<T>, options: OfflineReadOptions = {}): Promise<OfflinePage<T>> {
    const asked = this.#asJson(query);
    await this.#prepare(spansOf(asked.selector?._id), options);
    return this.#pageHandedOut(pageOf(this.#store.allShown(this.name), asked));
  }

  async count(selector: Selector<T> = {}, options: OfflineReadOptions & MatchOptions = {}): Promise<number> {
    const { conflicts, ...others } = options;
    const asked = this.#asJson({ selector, conflicts });
    await this.#prepare(spansOf(asked.selector?._id), others);
    return matchesOf(this.#store.allShown(this.name), asked).length;
  }

  /** A query's page once the first sync is complete, and again whenever it changes. */
  async *live(query: Query<T>, options: OfflineLiveOptions = {}): AsyncGenerator<OfflinePage<T>, void> {
    for await (const page of this.#watch(query, options, pageOf)) yield this.#pageHandedOut(page);
  }

  async *liveCount(
    selector: Selector<T> = {},
    options: OfflineLiveOptions & MatchOptions = {},
  ): AsyncGenerator<number, void> {
    const { conflicts, ...others } = options;
    yield* this.#watch({ selector, conflicts }, others, (records, asked) => matchesOf(records, asked).length);
  }

  /** Sets these fields, and removes the others that the user saw. */
  async put(id: string, body: T, options: EditOptions<T> = {}): Promise<void> {
    const fields = new Map(fieldsOf(body));
    return this.#edit(id, "change", options, (seen) => [
      ...Array.from(fields, ([field, value]): Change => ({ op: "set", field, value })),
      ...removalsOf(seen).filter(({ field }) => !fields.has(field)),
    ]);
  }

  async patch(id: string, fields: Patch<T>, options: EditOptions<T> = {}): Promise<void> {
    const changes = fieldsOfPatch(fields).map(([field, value]) => setting(field, value, value === null));
    return this.#edit(id, "change", options, () => changes);
  }

  /** `$inc`, `$addToSet` and `$pull` merge with whatever others have done meanwhile. */
  async apply(id: string, update: Update<T>, options: EditOptions<T> = {}): Promise<void> {
    const changes = changesOfUpdate(update);
    return this.#edit(id, "change", options, () => changes);
  }

  async delete(id: string, options: EditOptions<T> = {}): Promise<void> {
    return this.#edit(id, "delete", options, removalsOf);
  }

  /** Settles a field's conflicts. A `null` is kept if it is one of the field's values, and otherwise removes the field. */
  async resolve<Field extends keyof T>(record: Stored<T>, field: Field, value: T[Field]): Promise<void> {
    return this.resolveAll(record, { [field]: value } as unknown as Patch<T>);
  }

  /** As `resolve`, for fields that belong together. */
  async resolveAll(record: Stored<T>, fields: Patch<T>): Promise<void> {
    const changes = fieldsOf(fields).map(([field, value]) =>
      setting(field, value, value === null && !hasNull(record, field as keyof T)),
    );
    return this.#edit(record.id, "change", { seen: record }, () => changes, { settles: true });
  }

  file(id: string, field: keyof T & string): OfflineFile<T> {
    requireFitForPath(field);
    return {
      put: async (content, { type, ...options } = {}) => {
        if (!(content instanceof Blob || content instanceof ArrayBuffer || ArrayBuffer.isView(content)))
          throw new TypeError("Nothing was saved, because a file must be a Blob or bytes.");
        const given = content instanceof Blob ? content : new Blob([content]);
        const value = {
          $file: QUEUED_FILE + randomId(),
          bytes: given.size,
          type: type || given.type || "application/octet-stream",
        };
        // A `File` only points to a file, which the camera may delete.
        const copy = new Response(given.stream(), { headers: { "Content-Type": value.type } });
        return this.#edit(id, "file", options, () => [{ op: "set", field, value }], { copy });
      },
      get: async () => {
        await this.#store.refresh();
        const hash = hashIn(own(this.#shown(id)?.body, field));
        const queue = this.#store.queues.get(textOf({ collection: this.name, id }));
        const queued = queue?.references.findLast(([, { $file }]) => $file === hash)?.[0] ?? hash;
        return (await this.#store.file(queued ?? "")) ?? this.#tab.download({ collection: this.name, id, field });
      },
    };
  }

  #edit(
    id: string,
    kind: Intent["kind"],
    options: EditOptions<T>,
    changesTo: (seen: Stored<Body> | undefined) => Change[],
    { settles = false, copy }: { settles?: boolean; copy?: Response } = {},
  ): Promise<void> {
    requireKnown(options, ["seen"]);
    requireFitForPath(id);
    if (options.seen && options.seen.id !== id)
      throw new TypeError("Nothing was saved, because `seen` is another record.");
    return this.#tab.inTurn(async () => {
      const seen =
        (options.seen as Stored<Body> | undefined) ?? (this.#seen.has(id) ? this.#seen.get(id) : this.#shown(id));
      const changes = changesTo(seen).filter((change) => kind === "file" || !keepsQueuedFile(change, seen));
      const intent: Intent = {
        kind,
        changes,
        settles,
        seen: changes.map(({ field }) => [field, valuesOf(seen, field)]),
      };
      await this.#store.enqueue({ collection: this.name, id }, intent, { blob: await copy?.blob() });
      this.#seen.set(id, applied(seen, id, intent));
    });
  }

  #shown(id: string) {
    return this.#store.shown({ collection: this.name, id });
  }

  #asJson(query: Query<T>) {
    return JSON.parse(queryAsJson({ ...query, collection: this.name })) as Query<Body>;
  }

  /** In turn, so that a read shows every edit that was asked for before it. */
  async #prepare(spans: IdSpan[], options: OfflineReadOptions) {
    requireKnown(options, READ_OPTIONS);
    await this.#tab.inTurn(() => this.#store.refresh());
    if (!this.#holds(spans, options))
      throw new Refused(503, "This tablet has yet to fetch those records from a replica.");
  }

  #holds(spans: IdSpan[], { within, allowPartial }: OfflineReadOptions): boolean {
    const { wantedScope, synced } = this.#store.header;
    const areAllIn = (scope: string[] = []) => spans.every((span) => covers(scope, this.name, span));
    if (!areAllIn(wantedScope) && !spans.some((span) => overlaps(wantedScope, this.name, span)))
      throw new Refused(421, `This lies outside the tablet's scope, which is ${wantedScope.join(", ")}.`);
    if (within !== "scope" && !areAllIn(wantedScope))
      throw new Refused(
        421,
        `This reaches beyond the tablet's scope, which is ${wantedScope.join(", ")}. Give within: "scope" to read only that.`,
      );
    return allowPartial || same(synced?.scope, wantedScope) || (areAllIn(wantedScope) && areAllIn(synced?.scope));
  }

  #watch<Result>(
    query: Query<T>,
    { signal, ...options }: OfflineLiveOptions,
    answer: (records: Stored<Body>[], asked: Query<Body>) => Result,
  ) {
    requireKnown(options, READ_OPTIONS);
    const asked = this.#asJson(query);
    let version: number | undefined;
    return this.#tab.watch(() => {
      if (version === this.#store.version || !this.#holds(spansOf(asked.selector?._id), options)) return undefined;
      version = this.#store.version;
      return answer(this.#store.allShown(this.name), asked);
    }, signal);
  }

  #pageHandedOut(page: Page<Body>): OfflinePage<T> {
    page.records.forEach(({ id }) => this.#seen.set(id, this.#shown(id)));
    return { ...page, records: page.records.map((record) => this.#handedOut(record)) };
  }

  #handedOut(record: Stored<Body>) {
    return copyOf(record, 0) as OfflineRecord<T>;
  }
}

const setting = (field: string, value: unknown, removes: boolean): Change =>
  removes ? { op: "unset", field } : { op: "set", field, value };

const removalsOf = (seen: Stored<Body> | undefined) =>
  Object.keys(seen?.body ?? {}).map((field): Change => ({ op: "unset", field }));

/** A record that is read and put back keeps a file that is still queued, whose reference is not yet known. */
function keepsQueuedFile(change: Change, seen: Stored<Body> | undefined): boolean {
  if (change.op !== "set" || !hashIn(change.value)?.startsWith(QUEUED_FILE)) return false;
  if (same(change.value, own(seen?.body, change.field))) return true;
  throw new TypeError("Nothing was saved, because a file cannot be copied while it is queued.");
}

function requireFitForPath(part: string) {
  if (typeof part !== "string" || ["", ".", ".."].includes(part) || /\p{Surrogate}/u.test(part))
    throw new RangeError(`fetch cannot put "${part}" in a path`);
}

/** The application may change what it is given. Unlike `structuredClone`, this takes a value of any depth. */
function copyOf(value: unknown, depth: number): unknown {
  if (typeof value !== "object" || value === null || depth > 200) return value;
  if (Array.isArray(value)) return value.map((element) => copyOf(element, depth + 1));
  return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, copyOf(member, depth + 1)]));
}
