// The copy and the queues, in memory. Every change is made in the database first, and each tab then reads it from there.

import type { Body, Stored } from "../types.js";
import { same } from "./collation.js";
import { appendPages, clearPages, Copy } from "./copy.js";
import { Database, type Header, type Writing } from "./database.js";
import { type Edit, fileOf, type Intent, isUnderWay } from "./edit.js";
import { type OfflineRecord, type RecordQueue, withEdits } from "./queue.js";
import { Bell, inTurn } from "./waiting.js";

export interface RecordKey {
  collection: string;
  id: string;
}

/** Why syncing or sending fails. `status` is that of a replica's refusal. */
export interface Trouble {
  name: string;
  message: string;
  status?: number;
}

type Troubles = { sync?: Trouble; sending?: Trouble };

export const textOf = ({ collection, id }: RecordKey) => `${collection}/${id}`;

export class LocalStore {
  readonly changed = new Bell();
  /** Only those that have edits. */
  readonly queues = new Map<string, RecordQueue>();
  header!: Header;
  /** Rises whenever a record may have changed. */
  version = 0;
  troubles: Troubles = {};

  readonly #database: Database;
  readonly #copy = new Copy();
  readonly #tabs: BroadcastChannel;
  readonly #inTurn = inTurn();

  private constructor(
    database: Database,
    name: string,
    readonly user: string | undefined,
  ) {
    this.#database = database;
    this.#tabs = new BroadcastChannel(name);
    this.#tabs.onmessage = ({ data }: MessageEvent<Troubles>) => {
      Object.assign(this.troubles, data);
      // The next read meets the same failure, and has a caller to tell.
      this.refresh().catch(() => {});
    };
  }

  static async open(name: string, user: string | undefined, scope: string[]): Promise<LocalStore> {
    const store = new LocalStore(await Database.open(name), name, user);
    try {
      await store.refresh();
      if (!same(store.header.wantedScope, scope)) await store.changeHeader({ wantedScope: scope });
      return store;
    } catch (error) {
      store.close();
      throw error;
    }
  }

  /** Takes in what any tab has stored. */
  refresh(): Promise<void> {
    return this.#inTurn(async () => {
      const tx = this.#database.read();
      const header = (await tx.objectStore("header").get(0))!;
      const known = (this.header as Header | undefined)?.revision ?? -1;
      if (header.revision === known) return;
      const pages = await this.#copy.newPages(tx, header);
      const queues = await tx.objectStore("queues").index("revision").getAll(IDBKeyRange.lowerBound(known, true));
      if (known >= 0 && !same(header.synced, this.header.synced)) this.troubles.sync = undefined;
      this.header = header;
      if (this.#copy.replay(pages, header) || queues.length) this.version++;
      for (const queue of queues) {
        if (queue.edits.length) this.queues.set(textOf(queue), queue);
        else this.queues.delete(textOf(queue));
      }
      this.changed.ring();
    });
  }

  /** Without the tablet's own edits. */
  copied({ collection, id }: RecordKey): Stored<Body> | undefined {
    return this.#copy.recordsOf(collection).get(id);
  }

  shown(key: RecordKey): OfflineRecord<Body> | undefined {
    const queue = this.queues.get(textOf(key));
    return queue ? withEdits(this.copied(key), queue, this.user) : this.copied(key);
  }

  /** In no order. */
  allShown(collection: string): OfflineRecord<Body>[] {
    const edited = [...this.queues.values()].filter((queue) => queue.collection === collection);
    const ids = new Set(edited.map(({ id }) => id));
    const others = [...this.#copy.recordsOf(collection).values()].filter(({ id }) => !ids.has(id));
    return others.concat(edited.flatMap((queue) => this.shown(queue) ?? []));
  }

  file(queued: string): Promise<Blob | undefined> {
    return this.#database.read().objectStore("files").get(queued);
  }

  /** @param inPlaceOf the sequence of an edit that was set aside. Nothing is queued if that is gone */
  enqueue(key: RecordKey, intent: Intent, { blob, inPlaceOf }: { blob?: Blob; inPlaceOf?: number } = {}) {
    return this.#announce(
      this.#database.grow(async (tx, header) => {
        if (blob) await tx.objectStore("files").put(blob, fileOf(intent)!.value.$file);
        // The time keeps a database that was restored from a backup from using numbers that have receipts already.
        header.lastSequence = Math.max(header.lastSequence + 1, Date.now());
        const edit: Edit = {
          ...intent,
          sequence: header.lastSequence,
          madeAtMillis: Date.now(),
          phase: "queued",
          sentTo: [],
          overwrites: [],
        };
        await changeQueue(tx, header, key, (queue) => {
          const others = queue.edits.filter(({ sequence }) => sequence !== inPlaceOf);
          if (inPlaceOf === undefined || others.length < queue.edits.length) queue.edits = [...others, edit];
        });
      }),
    );
  }

  /**
   * Writes nothing if the change makes no difference.
   *
   * @param durability may be relaxed for what a replica can say again
   */
  async update(key: RecordKey, change: (queue: RecordQueue) => void, durability?: "relaxed") {
    const known = this.queues.get(textOf(key));
    const trial = structuredClone(known);
    if (trial) change(trial);
    if (JSON.stringify(trial) !== JSON.stringify(known))
      await this.#announce(this.#database.note((tx, header) => changeQueue(tx, header, key, change), durability));
  }

  changeHeader(members: Partial<Header>) {
    return this.#announce(this.#database.note((_, header) => Object.assign(header, members)));
  }

  /** Returns false, and stores nothing, unless the copy is still at `from` and that scope is still wanted. */
  commit(
    sync: { from?: string; checkpoint: string; isWhole: boolean; lines: string[] },
    synced: Required<Header>["synced"],
  ) {
    const work = async (tx: Writing, header: Header) => {
      if (header.checkpoint !== sync.from || !same(header.wantedScope, synced.scope)) return false;
      const base = sync.isWhole ? [] : this.#copy.compacted(header);
      if (base) await clearPages(tx, header);
      await appendPages(tx, header, base?.concat(sync.lines) ?? sync.lines);
      Object.assign(header, { checkpoint: sync.checkpoint, synced });
      return true;
    };
    return this.#announce(this.#database.grow(work, "relaxed"));
  }

  /** Not through the database, which may be the trouble. */
  report(task: keyof Troubles, error?: unknown) {
    const { name = "Error", message = "", status } = (error ?? {}) as Partial<Trouble>;
    if (!error && !this.troubles[task]) return;
    this.troubles[task] = error ? { name, message, status } : undefined;
    this.#tabs.postMessage({ [task]: this.troubles[task] });
    this.changed.ring();
  }

  close() {
    this.#tabs.onmessage = null;
    this.#tabs.close();
    this.#database.close();
    this.changed.ring();
  }

  /** The change is saved, so nothing after it may make it seem to have failed. */
  async #announce<T>(saving: Promise<T>): Promise<T> {
    const result = await saving;
    if (this.#tabs.onmessage) this.#tabs.postMessage({});
    await this.refresh().catch(() => {});
    return result;
  }
}

async function changeQueue(
  tx: Writing,
  { revision }: Header,
  { collection, id }: RecordKey,
  change: (queue: RecordQueue) => void,
) {
  const queues = tx.objectStore("queues");
  const empty = { collection, id, revision, edits: [], shownSequence: 0, totals: [], references: [] };
  const queue: RecordQueue = (await queues.get([collection, id])) ?? empty;
  const before = neededFiles(queue);
  change(queue);
  if (!queue.edits.some(isUnderWay)) delete queue.pinned;
  for (const file of before) if (!neededFiles(queue).includes(file)) await tx.objectStore("files").delete(file);
  await queues.put({ ...queue, revision });
}

const neededFiles = ({ edits }: RecordQueue) =>
  edits.flatMap((edit) =>
    edit.phase === "queued" || edit.phase === "set-aside" ? (fileOf(edit)?.value.$file ?? []) : [],
  );
