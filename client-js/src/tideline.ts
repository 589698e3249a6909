import { wholeBackup } from "./backup.js";
import { Collection } from "./collection.js";
import { NoAnswer } from "./errors.js";
import { follow } from "./events.js";
import {
  answerTo,
  connect,
  type Connection,
  type Http,
  paged,
  ranging,
  requireKnown,
  type TicketUrl,
  ticketUrls,
  waiting,
  waitingToOpen,
} from "./http.js";
import type { Offline } from "./offline/offline.js";
import type { OfflineOptions } from "./offline/types.js";
import type { Index } from "./query.js";
import { type Bytes, download, linesOf, type OpenStream, overFetch, overWebSocket } from "./streams.js";
import { sync, type SyncLine, type SyncOptions } from "./sync.js";
import type {
  Answer,
  BatchLine,
  BatchOptions,
  Body,
  ExportedRecord,
  FeedEvent,
  Fleet,
  LocatedRecord,
  Me,
  RangeOptions,
  ReadOptions,
  SavedBatch,
  ScopeOptions,
  Status,
  StreamOptions,
} from "./types.js";
import { Users } from "./users.js";
import { save } from "./writes.js";

/** A feed says something every five seconds. */
const FEED_SILENCE_MILLIS = 15_000;

export interface FeedOptions extends StreamOptions, RangeOptions {
  collection?: string;
  /** `"now"`, which is the default, `"oldest"`, or the `eventId` of the last event that was handled. */
  from?: string;
}

const reading = (options: ReadOptions) => ({ params: { query: waiting(options) }, signal: options.signal });
const readingMany = (options: RangeOptions) => ({ params: { query: ranging(options) }, signal: options.signal });
const readingRanges = (options: ScopeOptions) => ({
  params: { query: { scope: options.scope, ...ranging(options, "scope") } },
  signal: options.signal,
});

/** One replica, usually the one beside the application. It holds nothing open, so there is nothing to close. */
export class Tideline {
  readonly users: Users;
  readonly #connection: Connection;
  readonly #http: Http;
  readonly #openStream: OpenStream;
  readonly #ticketUrl: TicketUrl;

  constructor(connection: Connection) {
    const { url, webSockets = "location" in globalThis } = connection;
    if (/[?#]/.test(url)) throw new RangeError(`A replica's URL has no "?" or "#": ${url}`);
    this.#connection = connection;
    this.#http = connect(connection);
    this.users = new Users(this.#http);
    this.#ticketUrl = ticketUrls(this.#http, url);
    this.#openStream = webSockets ? overWebSocket(this.#ticketUrl) : overFetch(this.#http);
  }

  collection<T extends object = Body>(name: string): Collection<T> {
    if ([".", ".."].includes(name)) throw new RangeError(`"${name}" is not a collection's name`);
    return new Collection<T>(this.#http, this.#openStream, this.#ticketUrl, name);
  }

  /** Opens this user's copy of some records in the browser, which can be read and edited with no replica in reach. */
  async offline(options: OfflineOptions): Promise<Offline> {
    // Loaded only now, so that other programs do without its libraries.
    return (await import("./offline/offline.js")).Offline.open(this.#connection, options);
  }

  /** Deletes this user's copy **with its unsent edits**, whichever token made it. */
  async eraseOffline(options: Pick<OfflineOptions, "name"> = {}): Promise<void> {
    return (await import("./offline/offline.js")).Offline.erase(this.#connection, options);
  }

  /** Saves up to 10,000 writes in order, all or nothing on this replica. There is a tag for each. */
  batch(writes: readonly BatchLine[], options: BatchOptions = {}): Promise<SavedBatch> {
    return save(this.#http, writes, options);
  }

  /** The records that hold concurrent values. */
  conflicts(options: RangeOptions & { collection?: string } = {}): AsyncGenerator<LocatedRecord, void> {
    const { collection, signal } = options;
    return paged((after) => {
      const query = { collection, after, ...ranging(options, "collection") };
      return answerTo(this.#http.GET("/v1/conflicts", { params: { query }, signal }), signal);
    });
  }

  /** The names of the collections that have records, in order. */
  async collections(options: RangeOptions = {}): Promise<string[]> {
    return (await answerTo(this.#http.GET("/v1/collections", readingMany(options)), options.signal)).data.collections;
  }

  /** The fleet's indexes, and how far each is built on this replica. */
  async indexes(options: RangeOptions = {}): Promise<Index[]> {
    return (await answerTo(this.#http.GET("/v1/indexes", readingMany(options)), options.signal)).data.indexes;
  }

  /** Every record as of one instant. An export that is cut short throws `NoAnswer`, rather than ending. */
  async *export(options: ScopeOptions = {}): AsyncGenerator<ExportedRecord, void> {
    // A proxy may give a proper end to half an export, so this asks for one that ends with an empty line.
    const headers = { Accept: "application/x-ndjson; end=empty-line" };
    const call = this.#http.GET("/v1/export", { ...readingRanges(options), headers, parseAs: "stream" });
    const data = await download(call, options.signal);
    for await (const line of linesOf(data, options.signal)) {
      if (line === "") return;
      yield JSON.parse(line);
    }
    throw new NoAnswer("the answer was cut short");
  }

  /**
   * The records of some ranges that have changed since a checkpoint. Commit the lines before each checkpoint together with
   * it. After a failure, discard the rest, and sync again from that checkpoint, at any replica.
   */
  sync(options: SyncOptions): AsyncGenerator<SyncLine, void> {
    return sync(this.#http, options);
  }

  /**
   * The bytes of a backup as of one instant, for `tideline restore`. Needs admin access. It fails if the replica has a damaged
   * file that no peer can repair, and `allowDamagedFiles` then saves all the rest.
   */
  async backup(options: ReadOptions & { allowDamagedFiles?: boolean } = {}): Promise<Bytes> {
    const query = {
      allow_damaged_files: options.allowDamagedFiles || undefined,
      ...waiting(options, "allowDamagedFiles"),
    };
    const call = this.#http.GET("/v1/backup", { params: { query }, signal: options.signal, parseAs: "stream" });
    return wholeBackup(await download(call, options.signal));
  }

  /** The same on replicas that hold the same data. */
  async digest(options: ScopeOptions = {}): Promise<Answer<"getDigest">> {
    return (await answerTo(this.#http.GET("/v1/digest", readingRanges(options)), options.signal)).data;
  }

  /** The replica's clock maps, each as the tags of its heads. */
  async clocks(options: ReadOptions = {}): Promise<Answer<"getClocks">> {
    return (await answerTo(this.#http.GET("/v1/clocks", reading(options)), options.signal)).data;
  }

  /** Whose the token is, and what it allows. */
  async me(options: ReadOptions = {}): Promise<Me> {
    return (await answerTo(this.#http.GET("/v1/me", reading(options)), options.signal)).data;
  }

  async status(options: ReadOptions = {}): Promise<Status> {
    return (await answerTo(this.#http.GET("/v1/status", reading(options)), options.signal)).data;
  }

  /** Every replica that any depot has met. Only a depot answers. */
  async fleet(options: ReadOptions = {}): Promise<Fleet> {
    return (await answerTo(this.#http.GET("/v1/fleet", reading(options)), options.signal)).data;
  }

  /** Takes a scrapped replica off every depot's `fleet`. False if it was not there. Needs admin access. */
  async retire(name: string): Promise<boolean> {
    return (await answerTo(this.#http.DELETE("/v1/fleet/{name}", { params: { path: { name } } }))).data.retired;
  }

  /** Ends the replica's wait for writes that are gone, and says what it gave up. Needs admin access. */
  async acceptLoss(
    options: { force?: boolean; without?: string; salvage?: "imported" | "discard"; trust?: string } = {},
  ): Promise<Answer<"acceptLoss">> {
    requireKnown(options, ["force", "without", "salvage", "trust"]);
    return (await answerTo(this.#http.POST("/v1/accept-loss", { params: { query: options } }))).data;
  }

  /**
   * Every write that the replica takes in, once and in order, through lost connections and restarts. Each connection
   * opens with a `ready`. After a `reset`, some writes could not be shown: read your records again.
   */
  async *changes(options: FeedOptions = {}): AsyncGenerator<FeedEvent, void> {
    const wait = ranging(options, "collection", "from", "onDisconnect");
    const { collection, from } = options;
    const open = (lastEventId: string | undefined, signal: AbortSignal) => {
      const query = { collection, from: lastEventId ?? from, ...waitingToOpen(wait, lastEventId) };
      return this.#openStream({ path: "/v1/changes", query }, signal);
    };
    for await (const { name, id, data } of follow(open, FEED_SILENCE_MILLIS, options)) {
      yield { ...JSON.parse(data), type: name, eventId: id };
    }
  }
}
