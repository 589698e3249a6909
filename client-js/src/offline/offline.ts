import { NoAnswer, Refused } from "../errors.js";
import { FileField } from "../files.js";
import { connect, type Connection, requireKnown, ticketUrls } from "../http.js";
import type { Body, State } from "../types.js";
import { same } from "./collation.js";
import { OfflineCollection, type Tab } from "./collection.js";
import { type Change, type Clash, fileOf, type Intent, isQueued } from "./edit.js";
import { Follower, type Replica } from "./follower.js";
import { Sender } from "./sender.js";
import { LocalStore, textOf, type Trouble } from "./store.js";
import { inTime, inTurn } from "./waiting.js";

/** A replica says something every five seconds. */
const DOUBT_MILLIS = 7_000;
const RECHECK_MILLIS = 500;
const DOWNLOAD_MILLIS = 15_000;
const COLLECTION = "[a-z][a-z0-9_-]{0,63}";

export interface OfflineOptions {
  /** Such as `["defects/D020..D039", "alerts"]`. */
  scope: readonly string[];
  /** More replicas of the same fleet, for when the client's own is out of reach, or cannot reach a depot. */
  otherUrls?: readonly string[];
  /** Tells apart copies that one origin keeps side by side, for different fleets or scopes. */
  name?: string;
}

export interface OfflineStatus {
  user?: string;
  /** That of the replica which the copy is following, if there is one. */
  state: State | "disconnected";
  /** Where and when the copy was last brought up to date. Absent before the first sync. */
  url?: string;
  syncedAtMillis?: number;
  /** How many edits no depot is known to hold, and how many more wait for the application to decide. */
  pending: number;
  setAside: number;
  trouble?: Trouble;
}

/** An edit that cannot be saved as it is. The tablet keeps it until it is retried or discarded. */
export interface SetAsideEdit {
  sequence: number;
  collection: string;
  id: string;
  kind: Intent["kind"];
  changes: Change[];
  file?: Blob;
  madeAtMillis: number;
  /** 412 if it has `clashes`, and otherwise that of a replica's refusal. */
  status: number;
  message: string;
  clashes: Clash[];
  /** Whether an earlier attempt may have saved it, at a replica that is now out of touch. */
  mayBeSaved: boolean;
}

/** A copy of some records in IndexedDB, with a queue of edits. Each user has their own, which all their tabs share. */
export class Offline {
  readonly #store: LocalStore;
  readonly #tab: Tab;
  readonly #collections = new Map<string, OfflineCollection>();
  readonly #closing = new AbortController();
  readonly #running: Promise<unknown>;

  private constructor(store: LocalStore, replicas: Replica[], name: string) {
    const { signal } = this.#closing;
    this.#store = store;
    this.#tab = {
      store,
      inTurn: inTurn(),
      watch: (read, until) => this.#watch(read, until),
      download: (path) => download(path, replicas, store.header.synced?.url, signal),
    };
    const run = () => {
      const follower = new Follower(store, replicas);
      const sender = new Sender(store, follower, signal);
      return Promise.all([follower.run(signal), ...replicas.map((replica) => sender.run(replica))]);
    };
    // One tab works for all. A page that came over plain HTTP has no locks, and is just as safe with each tab working.
    const { locks, storage } = (globalThis.navigator ?? {}) as Partial<Navigator>;
    this.#running = locks ? locks.request(name, { signal }, run).catch((): unknown => signal.aborted || run()) : run();
    // Otherwise a browser that is short of room may delete the queue.
    storage?.persist?.().catch(() => {});
  }

  static async open(connection: Connection, options: OfflineOptions): Promise<Offline> {
    requireKnown(options, ["scope", "otherUrls", "name"]);
    const { scope, otherUrls = [] } = options;
    const isRange = (range: string) => new RegExp(`^(\\*|${COLLECTION}(/.+)?)$`, "s").test(range);
    if (!(scope instanceof Array) || !scope.length || !scope.every(isRange))
      throw new TypeError('Give a scope as an array of ranges, such as ["defects/D020..D039", "alerts"].');
    if (!(otherUrls instanceof Array)) throw new TypeError("Give otherUrls as an array.");
    const ask = async () => (typeof connection.token === "function" ? connection.token() : connection.token);
    const user = userOf(await ask());
    const token = async () => {
      const secret = await ask();
      if (userOf(secret) !== user) throw new Error("the token is no longer that of the user whose copy this is");
      return secret ?? "";
    };
    const replicas = [...new Set([connection.url, ...otherUrls])].map((url) => ({
      url,
      http: connect({ ...connection, url, token }),
    }));
    const name = `tideline/${user ?? ""}/${options.name ?? ""}`;
    return new Offline(await LocalStore.open(name, user, [...scope]), replicas, name);
  }

  collection<T extends object = Body>(name: string): OfflineCollection<T> {
    if (!new RegExp(`^${COLLECTION}$`).test(name)) throw new RangeError(`"${name}" is not a collection's name`);
    if (!this.#collections.has(name)) this.#collections.set(name, new OfflineCollection(this.#tab, name));
    return this.#collections.get(name) as unknown as OfflineCollection<T>;
  }

  async status(): Promise<OfflineStatus> {
    await this.#tab.inTurn(() => this.#store.refresh());
    return this.#status();
  }

  /** The status as it is now, and again whenever it changes. */
  liveStatus({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<OfflineStatus, void> {
    return this.#watch(() => this.#status(), signal);
  }

  /** The edits that clashed with somebody else's, or that a replica refused, oldest first. Reads no longer show them. */
  async setAside(): Promise<SetAsideEdit[]> {
    await this.#store.refresh();
    const all = [...this.#store.queues.values()].flatMap(({ collection, id, edits }) =>
      edits
        .filter(({ phase }) => phase === "set-aside")
        .map(async (edit) => {
          const { sequence, kind, changes, madeAtMillis, problem } = structuredClone(edit);
          const file = await this.#store.file(fileOf(edit)?.value.$file ?? "");
          return { sequence, collection, id, kind, changes, file, madeAtMillis, ...problem! };
        }),
    );
    return (await Promise.all(all)).sort((one, other) => one.sequence - other.sequence);
  }

  /** Queues an edit again. It now replaces the values in its `clashes`, but still none that have come since. */
  async retry({ collection, id, sequence }: SetAsideEdit): Promise<void> {
    await this.#store.refresh();
    const edit = this.#store.queues.get(textOf({ collection, id }))?.edits.find((each) => each.sequence === sequence);
    if (!edit?.problem) return;
    const { kind, changes, problem } = edit;
    const seen = new Map([...edit.seen, ...problem.clashes.map(({ field, theirs }) => [field, theirs] as const)]);
    const intent = { kind, changes, seen: [...seen], settles: edit.settles || problem.clashes.length > 0 };
    await this.#store.enqueue({ collection, id }, intent, { inPlaceOf: sequence });
  }

  async discard({ collection, id, sequence }: SetAsideEdit): Promise<void> {
    await this.#store.refresh();
    await this.#store.update({ collection, id }, (queue) => {
      queue.edits = queue.edits.filter((edit) => edit.sequence !== sequence || edit.phase !== "set-aside");
    });
  }

  /**
   * Fetches the copy afresh, and keeps the queue. A copy never goes back in time by itself, so one that has a train's
   * undelivered writes follows no other replica until those arrive. This gives up seeing them meanwhile.
   */
  async resync(): Promise<void> {
    await this.#store.changeHeader({ checkpoint: undefined });
  }

  /** Stops syncing and sending in this tab. The copy and the queue stay. */
  async close(): Promise<void> {
    this.#closing.abort();
    await this.#tab.inTurn(() => this.#running);
    this.#store.close();
  }

  #status(): OfflineStatus {
    const { header, troubles, queues, user } = this.#store;
    const { synced } = header;
    const edits = [...queues.values()].flatMap((queue) => queue.edits);
    const pending = edits.filter(isQueued).length;
    const isLive = synced && !troubles.sync && Math.abs(Date.now() - synced.atMillis) < DOUBT_MILLIS;
    return {
      user,
      state: isLive ? synced.state : "disconnected",
      url: synced?.url,
      syncedAtMillis: synced?.atMillis,
      pending,
      setAside: edits.filter(({ phase }) => phase === "set-aside").length,
      trouble: troubles.sync ?? (pending ? troubles.sending : undefined),
    };
  }

  async *#watch<T>(read: () => T | undefined, signal?: AbortSignal): AsyncGenerator<T, void> {
    let last: T | undefined;
    while (!signal?.aborted && !this.#closing.signal.aborted) {
      const { rings } = this.#store.changed;
      const result = read();
      if (result !== undefined && !same(result, last)) yield (last = result);
      await this.#store.changed.after(rings, RECHECK_MILLIS, signal);
    }
  }
}

/** A user's token ends with their name, so their copy is found with no replica in reach, and with any of their tokens. */
function userOf(token: string | undefined): string | undefined {
  const name = /^tlu_[\w-]{43}((?:[\w-]{4})*(?:[\w-]{2,3})?)$/.exec(token ?? "")?.[1];
  return name ? atob(name.replaceAll("-", "+").replaceAll("_", "/")) : undefined;
}

async function download(
  path: Parameters<Tab["download"]>[0],
  replicas: Replica[],
  firstUrl: string | undefined,
  closing: AbortSignal,
) {
  let failure: unknown;
  for (const { url, http } of replicas.toSorted(
    (one, other) => Number(other.url === firstUrl) - Number(one.url === firstUrl),
  )) {
    try {
      const file = new FileField(http, ticketUrls(http, url), path);
      return await (await inTime(DOWNLOAD_MILLIS, closing, (signal) => file.get({ signal })))?.blob();
    } catch (error) {
      if (!(error instanceof NoAnswer || error instanceof Refused)) throw error;
      failure ??= error;
    }
  }
  throw failure;
}
