import { pause } from "../events.js";
import { connect, type Connection, requireKnown } from "../http.js";
import type { Body } from "../types.js";
import { Access, databaseNameOf, tokenOf } from "./access.js";
import { COLLECTION, intentOf, requireCollection } from "./changes.js";
import { same } from "./collation.js";
import { OfflineCollection } from "./collection.js";
import { Database } from "./database.js";
import type { Edit } from "./edit.js";
import { harmlessBlob } from "./file.js";
import { Follower, type Replica } from "./follower.js";
import { whileLeading } from "./leading.js";
import { describe, discarded, requeued, stateOf } from "./queue.js";
import { Sender, Sending } from "./sender.js";
import { exclusively, LocalStore } from "./store.js";
import { Tab } from "./tab.js";
import type { OfflineBatchLine, OfflineOptions, OfflineStatus, QueuedEdit } from "./types.js";

/** A replica says something every five seconds. */
const DOUBT_MILLIS = 7_000;
const LOCKED_RETRY_MILLIS = 2_000;
const FILE_CACHE_BYTES = 256 << 20;

/** A copy of some records in IndexedDB, with a queue of edits. Each user has their own, which all their tabs share. */
export class Offline {
  readonly #store: LocalStore;
  readonly #tab: Tab;
  readonly #closing = new AbortController();
  readonly #running: Promise<unknown>;

  private constructor(name: string, store: LocalStore, access: Access, replicas: Replica[], gone: AbortSignal) {
    this.#store = store;
    gone.addEventListener("abort", () => this.#closing.abort());
    this.#tab = new Tab(store, access, replicas, this.#closing.signal);
    this.#running = this.#run(name, access, replicas);
    // Otherwise a browser that is short of room may delete the queue.
    navigator.storage?.persist?.().catch(() => {});
  }

  static async open(connection: Connection, options: OfflineOptions): Promise<Offline> {
    requireKnown(options, ["scope", "otherUrls", "name", "key", "previousToken", "fileCacheBytes"]);
    const { scope, otherUrls = [], fileCacheBytes = FILE_CACHE_BYTES } = options;
    const isRange = (range: string) => new RegExp(`^(\\*|${COLLECTION}(/.+)?)$`, "s").test(range);
    if (!(scope instanceof Array) || !scope.length || !scope.every(isRange))
      throw new TypeError('Give a scope as an array of ranges, such as ["defects/D020..D039", "alerts"].');
    if (!(otherUrls instanceof Array)) throw new TypeError("Give otherUrls as an array.");
    if (!(fileCacheBytes >= 0)) throw new TypeError("Give fileCacheBytes as a number of bytes.");
    const token = await tokenOf(connection);
    const name = await databaseNameOf(token, options.name);
    const database = await Database.open(name);
    let store: LocalStore | undefined;
    try {
      const access = await exclusively(name, () => Access.open(database, connection, token, options));
      const opened = (store = new LocalStore(name, database, access.vault, access.user, fileCacheBytes));
      await opened.change(() =>
        same(opened.header.wantedScope, scope) ? undefined : { header: { wantedScope: [...scope] } },
      );
      const replicas = [...new Set([connection.url, ...otherUrls])].map((url) => ({
        url,
        http: connect({ ...connection, url, token: () => access.token() }),
      }));
      return new Offline(name, opened, access, replicas, database.gone);
    } catch (error) {
      (store ?? database).close();
      throw error;
    }
  }

  static async erase(connection: Connection, options: Pick<OfflineOptions, "name">): Promise<void> {
    requireKnown(options, ["name"]);
    await Database.erase(await databaseNameOf(await tokenOf(connection), options.name));
  }

  collection<T extends object = Body>(name: string): OfflineCollection<T> {
    requireCollection(name);
    return new OfflineCollection<T>(this.#tab, name);
  }

  /** Queues edits that one replica will save together, or not at all. */
  async batch(lines: readonly OfflineBatchLine[]): Promise<void> {
    for (const line of lines) requireKnown(line, ["op", "collection", "id", "body", "seen"]);
    const intents = lines.map(intentOf);
    return this.#tab.edit(() => ({ intents }));
  }

  async status(): Promise<OfflineStatus> {
    await this.#tab.inTurn(() => this.#store.refresh());
    return this.#status();
  }

  /** The status as it is now, and again whenever it changes. */
  liveStatus({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<OfflineStatus, void> {
    return this.#tab.watch(() => this.#status(), signal);
  }

  /** The edits that no depot is known to hold, oldest first. */
  async queue(): Promise<QueuedEdit[]> {
    await this.#tab.ready();
    return this.#withFiles(this.#queue());
  }

  async *liveQueue({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<QueuedEdit[], void> {
    for await (const edits of this.#tab.watch(() => this.#queue(), signal)) yield this.#withFiles(edits);
  }

  /**
   * Queues an edit again, for any replica. One that was `refused` cannot have been saved. Any other may have been, and
   * would then be **applied twice**. Returns false if the edit is no longer in the state that it was given in.
   */
  release(edit: QueuedEdit): Promise<boolean> {
    return this.#decide(edit, requeued);
  }

  /** Drops an edit from the queue. If a replica has saved it, it may still arrive. It returns as `release` does. */
  async discard(edit: QueuedEdit): Promise<boolean> {
    const isDropped = await this.#decide(edit, discarded);
    await this.#store.locked(() => this.#store.files.trimTo());
    return isDropped;
  }

  /**
   * Fetches the copy afresh, and keeps the queue. A copy never goes back in time by itself, so one that has a train's
   * undelivered writes follows no other replica until those arrive. This gives up seeing them meanwhile.
   */
  async resync(): Promise<void> {
    await this.#store.change(() => ({ header: { checkpoint: undefined } }));
  }

  /** Stops syncing and sending in this tab. The copy and the queue stay. */
  async close(): Promise<void> {
    this.#closing.abort();
    await this.#tab.inTurn(() => this.#running);
    this.#store.close();
  }

  async #run(name: string, access: Access, replicas: Replica[]) {
    const closing = this.#closing.signal;
    const lead = async (leading: AbortSignal) => {
      const yielding = new AbortController();
      const signal = AbortSignal.any([leading, yielding.signal]);
      const follower = new Follower(this.#store, access, replicas);
      const sending = new Sending();
      const senders = replicas.map((replica) => new Sender(this.#store, follower, replica, sending, signal).run());
      await follower.run(signal).finally(() => yielding.abort());
      await Promise.all(senders);
    };
    while (!closing.aborted) {
      await whileLeading(name, closing, lead).catch(
        (failure: unknown) => closing.aborted || this.#store.report("sync", failure),
      );
      await pause(LOCKED_RETRY_MILLIS, closing);
    }
  }

  async #decide({ sequence, state }: QueuedEdit, decision: (edit: Edit) => Edit): Promise<boolean> {
    await this.#tab.ready();
    return this.#store.change(() => {
      const edit = this.#store.edits.get(sequence);
      return edit && stateOf(edit) === state ? { edits: [decision(edit)] } : undefined;
    });
  }

  #queue(): QueuedEdit[] {
    this.#tab.requireUnlocked();
    return [...this.#store.edits.values()].flatMap(describe);
  }

  #withFiles(queue: QueuedEdit[]): QueuedEdit[] {
    return queue.map((edit) => {
      const reference = this.#store.edits.get(edit.sequence)?.file;
      if (!reference) return edit;
      return { ...edit, file: async () => harmlessBlob(await this.#store.files.read(reference.$file), reference.type) };
    });
  }

  #status(): OfflineStatus {
    const { header, troubles, edits, user } = this.#store;
    const { synced, lockedBy } = header;
    const states = [...edits.values()].flatMap((edit) => stateOf(edit) ?? []);
    const count = (wanted: QueuedEdit["state"]) => states.filter((state) => state === wanted).length;
    const pending = states.length - count("refused");
    const isLive = synced && !troubles.sync && Math.abs(Date.now() - synced.atMillis) < DOUBT_MILLIS;
    return {
      user,
      state: lockedBy ? "locked" : isLive ? synced.state : "disconnected",
      url: synced?.url,
      syncedAtMillis: synced?.atMillis,
      pending,
      uncertain: count("uncertain"),
      refused: count("refused"),
      trouble: troubles.sync ?? (pending ? troubles.sending : undefined),
    };
  }
}
