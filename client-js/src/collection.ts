import {
  conflictTags,
  fieldLosingUnseen,
  hasNull,
  hasUnseenChanges,
  noteAsRead,
  showsOnlyPart,
  wouldReplaceUnseen,
} from "./conflicts.js";
import { isMissing, isRefusal, NoAnswer, Refused } from "./errors.js";
import { follow } from "./events.js";
import { FileField } from "./files.js";
import { answerTo, type Http, type TicketUrl, paged, ranging, requireKnown, waiting, waitingToOpen } from "./http.js";
import { queryAsJson, requireUnrounded } from "./json.js";
import type { MatchOptions, Page, Path, Query, Selector } from "./query.js";
import type { components, operations } from "./schema.js";
import type { OpenStream } from "./streams.js";
import type {
  StreamOptions,
  BatchLine,
  Body,
  MergeOptions,
  PastWrite,
  Patch,
  RangeOptions,
  ReadOptions,
  Rules,
  Saved,
  SaveOptions,
  ScanOptions,
  Stored,
  WriteOptions,
} from "./types.js";
import type { Update } from "./update.js";
import {
  change,
  type ChangeOptions,
  checked,
  isOnPeer,
  MERGE_OPTIONS,
  save,
  SAVE_OPTIONS,
  sendOnce,
  waitingToWrite,
} from "./writes.js";

type Count = components["schemas"]["QueryCount"];
type IndexRequest = {
  params: operations["putIndex"]["parameters"];
  headers: Record<string, string>;
  signal?: AbortSignal;
};

/** With `tags`, the record lists every write that has a value in it, for a later write's `replaces`. */
type GetOptions = ReadOptions & { tags?: boolean };

const PAGE_RECORDS = 1000;

/** A live query says something every ten seconds, even while it runs. */
const LIVE_SILENCE_MILLIS = 30_000;

/** But not while it waits for its condition, and on an earlier release, not during a scan that may take minutes. */
const LIVE_OPENING_MILLIS = 300_000;

/** The records of one collection. `T` is what you expect their bodies to be: a replica checks only the schema in `putRules`. */
export class Collection<T extends object = Body> {
  readonly #http: Http;
  readonly #openStream: OpenStream;
  readonly #ticketUrl: TicketUrl;

  constructor(
    http: Http,
    openStream: OpenStream,
    ticketUrl: TicketUrl,
    readonly name: string,
  ) {
    this.#http = http;
    this.#openStream = openStream;
    this.#ticketUrl = ticketUrl;
  }

  /** Undefined if this replica has no such record. One that is still restoring cannot know, and refuses with 503. */
  async get(id: string, options: GetOptions = {}): Promise<(Stored<T> & { etag: string }) | undefined> {
    return (await this.#read(id, options))?.record;
  }

  file(id: string, field: keyof T & string): FileField {
    return new FileField(this.#http, this.#ticketUrl, { collection: this.name, id, field });
  }

  /** The record, and the text that it was parsed from. */
  async #read(id: string, options: GetOptions) {
    if (["", ".", ".."].includes(id)) throw new RangeError(`fetch cannot put the id "${id}" in a path; scan for it`);
    const { signal } = options;
    const params = {
      path: { collection: this.name, id },
      query: { ...waiting(options, "tags"), tags: options.tags || undefined },
    };
    try {
      const { data, response } = await answerTo(
        this.#http.GET("/v1/records/{collection}/{id}", { params, signal, parseAs: "text" }),
        signal,
      );
      // A proxy that compresses marks it as weak, and it would then match nothing.
      const etag = response.headers.get("ETag")?.replace(/^W\//, "") as string;
      const record = { ...(JSON.parse(data) as Stored<T>), etag };
      noteAsRead([record]);
      return { record, text: data };
    } catch (error) {
      if (error instanceof SyntaxError) throw new NoAnswer(error);
      if (isMissing(error)) return undefined;
      throw error;
    }
  }

  /** In order of id, fetched a page at a time as you go. */
  scan(options: ScanOptions = {}): AsyncGenerator<Stored<T>, void> {
    const { prefix, signal } = options;
    const page = (after?: string) => {
      const params = {
        path: { collection: this.name },
        query: { prefix, after, limit: PAGE_RECORDS, ...ranging(options, "prefix", "after") },
      };
      return answerTo(this.#http.GET("/v1/records/{collection}", { params, signal }), signal);
    };
    return paged(page, options.after) as AsyncGenerator<Stored<T>, void>;
  }

  /** Every write that was made to a record while its collection kept history. Oldest first, fetched as you go. */
  history(id: string, options: ReadOptions = {}): AsyncGenerator<PastWrite, void> {
    const { signal } = options;
    return paged(async (after) => {
      const path = checked({ collection: this.name, id });
      const params = { path, query: { after, limit: PAGE_RECORDS, ...waiting(options) } };
      const call = this.#http.GET("/v1/records/{collection}/{id}/history", { params, signal });
      const { writes, next } = (await answerTo(call, signal)).data;
      return { data: { records: writes, next } };
    });
  }

  /** Erases the history that this replica has of a record, from every replica. Needs admin access. */
  eraseHistory(id: string, options: ChangeOptions = {}): Promise<Saved> {
    return change(this.#http, { collection: this.name, id }, options, (request) =>
      this.#http.DELETE("/v1/records/{collection}/{id}/history", request),
    );
  }

  async rules(options: ReadOptions = {}): Promise<Rules> {
    const { signal } = options;
    const params = { path: checked({ collection: this.name }), query: waiting(options) };
    return (await answerTo(this.#http.GET("/v1/collections/{collection}", { params, signal }), signal)).data;
  }

  /** Replaces the collection's rules for the whole fleet. Needs admin access, and a depot. */
  putRules(rules: Rules, options: ChangeOptions = {}): Promise<Saved> {
    return change(this.#http, { collection: this.name }, options, (request) =>
      this.#http.PUT("/v1/collections/{collection}", { ...request, body: rules }),
    );
  }

  /** One page of the matches, read at one instant. Pass its `bookmark` in the same query for the next. */
  async query(query: Query<T>, options: RangeOptions = {}): Promise<Page<T>> {
    return (await this.#ask(query, options)) as Page<T>;
  }

  async count(selector: Selector<T> = {}, options: RangeOptions & MatchOptions = {}): Promise<number> {
    const { conflicts, ...others } = options;
    return ((await this.#ask({ selector, conflicts, count: true }, others)) as Count).count;
  }

  /** A query's page as it is now, and again whenever it changes or a lost connection is back. */
  live(query: Query<T>, options: StreamOptions & RangeOptions = {}): AsyncGenerator<Page<T>, void> {
    return this.#follow(query, options);
  }

  /** As `live`, for the number of matches. */
  async *liveCount(
    selector: Selector<T> = {},
    options: StreamOptions & RangeOptions & MatchOptions = {},
  ): AsyncGenerator<number, void> {
    const { conflicts, ...others } = options;
    for await (const { count } of this.#follow<Count>({ selector, conflicts, count: true }, others)) yield count;
  }

  /** Defines an index for the whole fleet. Queries give the same answers before it is built, only later. */
  putIndex(name: string, fields: readonly Path<T>[], options: SaveOptions = {}): Promise<Saved> {
    return this.#changeIndex(name, options, (request) =>
      this.#http.PUT("/v1/indexes/{collection}/{name}", { ...request, body: { fields: [...fields] } }),
    );
  }

  deleteIndex(name: string, options: SaveOptions = {}): Promise<Saved> {
    return this.#changeIndex(name, options, (request) => this.#http.DELETE("/v1/indexes/{collection}/{name}", request));
  }

  /** Sets these fields, and removes the record's others. */
  put(id: string, body: T, options: WriteOptions = {}): Promise<Saved> {
    return this.#write("put", id, body, options);
  }

  /** Sets some fields, and makes the record if it is not there. */
  patch(id: string, fields: Patch<T>, options: WriteOptions = {}): Promise<Saved> {
    return this.#write("patch", id, fields, options);
  }

  /** Changes counters and sets, so that changes which other replicas make meanwhile count too. */
  apply(id: string, update: Update<T>, options: WriteOptions = {}): Promise<Saved> {
    return this.#write("update", id, update, options);
  }

  delete(id: string, options: WriteOptions = {}): Promise<Saved> {
    return this.#write("delete", id, undefined, options);
  }

  /**
   * Reads a record and patches it with what `change` makes of it, again and again until no other client of this replica
   * has written in between. That holds for this replica only: if two replicas each add to the same field, one sum hides
   * the other. For a counter, use `apply`.
   *
   * `change` is shown only the body. So if a `null` or `merge: "latest"` would also take other values that are in
   * conflict, nothing is saved, and this throws a `Refused` with status 409: `resolve` them first.
   */
  async update(
    id: string,
    change: (body: Partial<T> | undefined) => Patch<T> | Promise<Patch<T>>,
    options: MergeOptions = {},
  ): Promise<Saved> {
    requireKnown(options, MERGE_OPTIONS);
    for (;;) {
      const record = await this.get(id, { signal: options.signal, allowPartial: options.allowPartial });
      const fields = await change(record?.body);
      const disputed = record && fieldLosingUnseen(record, fields, options.merge === "latest");
      if (disputed !== undefined) {
        const what = `'${String(disputed)}' of ${this.name}/${id} has conflicting values`;
        throw new Refused(409, `Nothing was saved, because ${what} that this would remove unseen. Resolve them first.`);
      }
      try {
        return await this.patch(id, fields, {
          ...options,
          ...(record ? { ifMatch: record.etag } : { ifNoneMatch: "*" }),
        });
      } catch (error) {
        if (!isRefusal(error, 412)) throw error;
      }
    }
  }

  /**
   * Settles a field's conflicts, as they were when `record` was read. If a value has arrived since, the choice could
   * replace it unseen. So nothing is saved, and this throws a `Refused` with status 412: read the record, and ask again.
   * A `null` is kept if it is one of the field's values, and otherwise removes the field.
   */
  async resolve<Field extends keyof T>(
    record: Stored<T>,
    field: Field,
    value: T[Field],
    options: MergeOptions = {},
  ): Promise<Saved> {
    requireKnown(options, MERGE_OPTIONS);
    const { signal, allowPartial } = options;
    const resolves = conflictTags(record, field);
    for (;;) {
      const { record: now, text = "" } = (await this.#read(record.id, { signal, allowPartial })) ?? {};
      const what = `'${String(field)}' of ${this.name}/${record.id}`;
      const changed = () =>
        new Refused(412, `Nothing was saved, because ${what} has changed. Read it, and decide again.`);
      if (!now || wouldReplaceUnseen(record, now, field)) throw changed();
      if (showsOnlyPart(record, now, field)) {
        throw new Refused(
          412,
          `Nothing was saved, because a query showed only part of ${what}. Read it whole, and decide again.`,
        );
      }
      if (hasUnseenChanges(record, now, field)) throw changed();
      requireUnrounded(value, text);
      const nulls = value === null && hasNull(now, field) ? [String(field)] : undefined;
      try {
        const conditional = { ...options, resolves, ifMatch: now.etag };
        return await this.#write("patch", record.id, { [field]: value }, conditional, nulls);
      } catch (error) {
        if (!isRefusal(error, 412)) throw error;
      }
    }
  }

  async #ask(query: Query<T> & { count?: boolean }, options: RangeOptions) {
    const { signal } = options;
    const body = { ...query, collection: this.name } as components["schemas"]["Query"];
    const text = queryAsJson(body);
    const params = { query: ranging(options) };
    const call = this.#http.POST("/v1/query", { params, body, bodySerializer: () => text, signal });
    const { data } = await answerTo(call, signal);
    if ("records" in data) noteAsRead(data.records);
    return data;
  }

  async *#follow<Result>(
    query: Query<T> & { count?: boolean },
    options: StreamOptions & RangeOptions,
  ): AsyncGenerator<Result, void> {
    const q = queryAsJson({ ...query, collection: this.name });
    const wait = ranging(options, "onDisconnect");
    const open = (lastEventId: string | undefined, signal: AbortSignal) =>
      this.#openStream({ path: "/v1/query/live", query: { q, ...waitingToOpen(wait, lastEventId) } }, signal);
    for await (const { data } of follow(open, LIVE_SILENCE_MILLIS, options, LIVE_OPENING_MILLIS)) {
      const result = JSON.parse(data) as { records?: unknown[] };
      noteAsRead(result.records);
      yield result as Result;
    }
  }

  async #changeIndex(
    name: string,
    options: SaveOptions,
    send: (request: IndexRequest) => Promise<{ data?: components["schemas"]["Written"]; response: Response }>,
  ): Promise<Saved> {
    requireKnown(options, SAVE_OPTIONS);
    const { signal } = options;
    const params = { path: { collection: this.name, name }, query: waitingToWrite(options) };
    const { data, response } = await sendOnce(this.#http, options, (headers) => send({ params, headers, signal }));
    return { tag: data.tag, onPeer: isOnPeer(options, response) };
  }

  /** As a batch of one, in which no id can be mistaken for part of a path. */
  async #write(
    op: BatchLine["op"],
    id: string,
    body: object | undefined,
    options: WriteOptions,
    nulls?: string[],
  ): Promise<Saved> {
    const { resolves, replaces, ifMatch, ifNoneMatch, ...others } = options;
    const line = {
      op,
      collection: this.name,
      id,
      body,
      nulls,
      resolves,
      replaces,
      ...("ifMatch" in options && { if_match: ifMatch }),
      if_none_match: ifNoneMatch,
    };
    const { tags, ...rest } = await save(this.#http, [line], others);
    return { tag: tags[0]!, ...rest };
  }
}
