import { Collection } from "./collection.js";
import { follow } from "./events.js";
import { answerTo, connect, type Connection, type Http, paged, requireKnown, waiting } from "./http.js";
import type { Index } from "./query.js";
import { type OpenStream, overFetch, overWebSocket } from "./streams.js";
import type {
  BatchLine,
  BatchOptions,
  Body,
  FeedEvent,
  Fleet,
  LocatedRecord,
  ReadOptions,
  Status,
  StreamOptions,
  Tag,
} from "./types.js";
import { save } from "./writes.js";

/** A feed says something every five seconds. */
const FEED_SILENCE_MILLIS = 15_000;

export interface FeedOptions extends StreamOptions {
  collection?: string;
  /** `"now"`, which is the default, `"oldest"`, or the `eventId` of the last event that was handled. */
  from?: string;
}

/** One replica, usually the one beside the application. It holds nothing open, so there is nothing to close. */
export class Tideline {
  readonly #http: Http;
  readonly #openStream: OpenStream;

  constructor(connection: Connection) {
    const { url, webSockets = "location" in globalThis } = connection;
    if (/[?#]/.test(url)) throw new RangeError(`A replica's URL has no "?" or "#": ${url}`);
    this.#http = connect(connection);
    this.#openStream = webSockets ? overWebSocket(this.#http, url) : overFetch(this.#http);
  }

  collection<T extends object = Body>(name: string): Collection<T> {
    if ([".", ".."].includes(name)) throw new RangeError(`"${name}" is not a collection's name`);
    return new Collection<T>(this.#http, this.#openStream, name);
  }

  /** Saves up to 10,000 writes in order, all or nothing on this replica. There is a tag for each. */
  batch(writes: readonly BatchLine[], options: BatchOptions = {}): Promise<{ tags: Tag[]; onPeer: boolean }> {
    return save(this.#http, writes, options);
  }

  /** The records that hold concurrent values. */
  conflicts(options: ReadOptions & { collection?: string } = {}): AsyncGenerator<LocatedRecord, void> {
    const { collection, signal } = options;
    return paged((after) => {
      const query = { collection, after, ...waiting(options, "collection") };
      return answerTo(this.#http.GET("/v1/conflicts", { params: { query }, signal }), signal);
    });
  }

  /** The fleet's indexes, and how far each is built on this replica. */
  async indexes(options: ReadOptions = {}): Promise<Index[]> {
    const { signal } = options;
    const call = this.#http.GET("/v1/indexes", { params: { query: waiting(options) }, signal });
    return (await answerTo(call, signal)).data.indexes;
  }

  async status(options: ReadOptions = {}): Promise<Status> {
    const { signal } = options;
    const { data } = await answerTo(
      this.#http.GET("/v1/status", { params: { query: waiting(options) }, signal }),
      signal,
    );
    return data;
  }

  /** Every replica that any depot has met. Only a depot answers. */
  async fleet(): Promise<Fleet> {
    return (await answerTo(this.#http.GET("/v1/fleet"))).data;
  }

  /**
   * Every write that the replica takes in, once and in order, through lost connections and restarts. Each connection
   * opens with a `ready`. After a `reset`, some writes could not be shown: read your records again.
   */
  async *changes(options: FeedOptions = {}): AsyncGenerator<FeedEvent, void> {
    requireKnown(options, ["collection", "from", "signal", "onDisconnect"]);
    const { collection, from } = options;
    const open = (lastEventId: string | undefined, signal: AbortSignal) => {
      const query = { collection, from: lastEventId ?? from };
      return this.#openStream({ path: "/v1/changes", query }, signal);
    };
    for await (const { name, id, data } of follow(open, FEED_SILENCE_MILLIS, options)) {
      yield { ...JSON.parse(data), type: name, eventId: id };
    }
  }
}
