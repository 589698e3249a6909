// One user's IndexedDB database, which all their tabs share.

import { type DBSchema, deleteDB, type IDBPDatabase, type IDBPTransaction, openDB } from "idb";
import { NotStored } from "../errors.js";
import { randomBytes, type Sealed } from "./vault.js";

const STORES = ["wraps", "header", "pages", "edits", "files", "reserve"] as const;
const RESERVE_PIECES = 8;
const PIECE_BYTES = 1 << 16;

export interface Revised {
  /** The header's, as of the row's last change. */
  revision: number;
  sealed: Sealed;
}

interface Schema extends DBSchema {
  /** The vault's secret, for each token that opens it, oldest first. */
  wraps: { key: number; value: Sealed };
  header: { key: 0; value: Revised };
  pages: { key: number; value: Sealed };
  edits: { key: number; value: Revised; indexes: { revision: number } };
  files: { key: string; value: { name: string; sealed: Blob; usedAtMillis: number } };
  reserve: { key: 0; value: Uint8Array[] };
}

export type Reading = IDBPTransaction<Schema, typeof STORES>;
export type Writing = IDBPTransaction<Schema, typeof STORES, "readwrite">;

/** It may wait only for the transaction, which ends otherwise. It may be run twice. */
export type Work = (tx: Writing) => Promise<unknown>;

export class Database {
  readonly #db: IDBPDatabase<Schema>;

  private constructor(db: IDBPDatabase<Schema>) {
    this.#db = db;
    db.onversionchange = () => db.close();
  }

  static async open(name: string): Promise<Database> {
    const upgrade = (db: IDBPDatabase<Schema>) => {
      db.createObjectStore("wraps", { autoIncrement: true });
      db.createObjectStore("edits").createIndex("revision", "revision");
      db.createObjectStore("files", { keyPath: "name" });
      for (const store of ["header", "pages", "reserve"] as const) db.createObjectStore(store);
    };
    try {
      return new Database(await openDB<Schema>(name, 1, { upgrade }));
    } catch (cause) {
      throw new NotStored(cause);
    }
  }

  static erase(name: string): Promise<void> {
    return deleteDB(name);
  }

  read(): Reading {
    try {
      return this.#db.transaction(STORES);
    } catch (cause) {
      throw new NotStored(cause);
    }
  }

  /** For what takes room. It fails unless the reserve fits too. */
  grow(work: Work, durability: IDBTransactionDurability = "strict"): Promise<void> {
    return this.#write(durability, async (tx) => {
      const reserve = tx.objectStore("reserve");
      // Random, since browsers compress what they store.
      const piece = () => randomBytes(PIECE_BYTES);
      if (!(await reserve.count())) await reserve.put(Array.from({ length: RESERVE_PIECES }, piece), 0);
      await work(tx);
    });
  }

  /** For the notes that sending an edit needs. They may use the reserve, or else a full queue could never be emptied. */
  async note(work: Work, durability: IDBTransactionDurability = "strict"): Promise<void> {
    try {
      await this.#write(durability, work);
    } catch (failure) {
      if (!isFull(failure)) throw failure;
      await this.#write("strict", (tx) => tx.objectStore("reserve").clear());
      await this.#write(durability, work);
    }
  }

  close() {
    this.#db.close();
  }

  /** All or nothing. */
  async #write(durability: IDBTransactionDurability, work: Work): Promise<void> {
    let tx: Writing | undefined;
    let isOver = false;
    try {
      tx = this.#db.transaction(STORES, "readwrite", { durability });
      tx.done.catch(() => (isOver = true));
      await work(tx);
      await tx.done;
    } catch (cause) {
      if (tx && !tx.error && !isOver) tx.abort();
      throw new NotStored(tx?.error ?? cause);
    }
  }
}

export const isFull = (failure: unknown) => failure instanceof NotStored && failure.isFull;
