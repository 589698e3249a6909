// One user's IndexedDB database, which all their tabs share.

import { type DBSchema, type IDBPDatabase, type IDBPTransaction, openDB } from "idb";
import { NotStored } from "../errors.js";
import type { State } from "../types.js";
import type { RecordQueue } from "./queue.js";

const STORES = ["header", "pages", "queues", "files", "reserve"] as const;
const RESERVE_PIECES = 8;
const PIECE_BYTES = 1 << 16;

export interface Header {
  /** Names this database in receipts and running totals. */
  client: string;
  revision: number;
  lastSequence: number;
  wantedScope: string[];
  /** The copy is the lines in the pages from `firstPage` to just before `endPage`. */
  firstPage: number;
  endPage: number;
  lineCount: number;
  /** Absent before the first sync, and once a whole new one has been asked for. */
  checkpoint?: string;
  synced?: { scope: string[]; url: string; state: State; atMillis: number };
}

interface Schema extends DBSchema {
  header: { key: 0; value: Header };
  /** Each is a JSON array of the lines of a sync. */
  pages: { key: number; value: string };
  queues: { key: [string, string]; value: RecordQueue; indexes: { revision: number } };
  files: { key: string; value: Blob };
  reserve: { key: 0; value: Uint8Array[] };
}

export type Reading = IDBPTransaction<Schema, typeof STORES>;
export type Writing = IDBPTransaction<Schema, typeof STORES, "readwrite">;

export const randomId = () =>
  [...crypto.getRandomValues(new Uint32Array(3))].map((part) => part.toString(36)).join("-");

export class Database {
  readonly #db: IDBPDatabase<Schema>;

  private constructor(db: IDBPDatabase<Schema>) {
    this.#db = db;
    db.onversionchange = () => db.close();
  }

  static async open(name: string): Promise<Database> {
    const upgrade = (db: IDBPDatabase<Schema>) => {
      const empty = {
        client: randomId(),
        revision: 0,
        lastSequence: 0,
        wantedScope: [],
        firstPage: 0,
        endPage: 0,
        lineCount: 0,
      };
      // If this fails, so does the opening.
      db.createObjectStore("header")
        .put(empty, 0)
        .catch(() => {});
      db.createObjectStore("queues", { keyPath: ["collection", "id"] }).createIndex("revision", "revision");
      for (const store of ["pages", "files", "reserve"] as const) db.createObjectStore(store);
    };
    try {
      return new Database(await openDB<Schema>(name, 1, { upgrade }));
    } catch (cause) {
      throw new NotStored(cause);
    }
  }

  read(): Reading {
    return this.#db.transaction(STORES);
  }

  /** For what takes room. It fails unless the reserve fits too. */
  grow<T>(
    work: (tx: Writing, header: Header) => Promise<T> | T,
    durability: IDBTransactionDurability = "strict",
  ): Promise<T> {
    return this.#write(durability, async (tx, header) => {
      const reserve = tx.objectStore("reserve");
      // Random, since browsers compress what they store.
      const piece = () => crypto.getRandomValues(new Uint8Array(PIECE_BYTES));
      if (!(await reserve.count())) await reserve.put(Array.from({ length: RESERVE_PIECES }, piece), 0);
      return work(tx, header);
    });
  }

  /** For the notes that sending an edit needs. They may use the reserve, or else a full queue could never be emptied. */
  async note<T>(
    work: (tx: Writing, header: Header) => Promise<T> | T,
    durability: IDBTransactionDurability = "strict",
  ): Promise<T> {
    try {
      return await this.#write(durability, work);
    } catch (failure) {
      if (!(failure instanceof NotStored && failure.isFull)) throw failure;
      await this.#db.clear("reserve");
      return this.#write(durability, work);
    }
  }

  close() {
    this.#db.close();
  }

  /** All or nothing. The work may change the header. */
  async #write<T>(
    durability: IDBTransactionDurability,
    work: (tx: Writing, header: Header) => Promise<T> | T,
  ): Promise<T> {
    let tx: Writing | undefined;
    let isOver = false;
    try {
      tx = this.#db.transaction(STORES, "readwrite", { durability });
      tx.done.catch(() => (isOver = true));
      const header = (await tx.objectStore("header").get(0))!;
      header.revision++;
      const result = await work(tx, header);
      await tx.objectStore("header").put(header, 0);
      await tx.done;
      return result;
    } catch (cause) {
      if (tx && !tx.error && !isOver) tx.abort();
      throw new NotStored(tx?.error ?? cause);
    }
  }
}
