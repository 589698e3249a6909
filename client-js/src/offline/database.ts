// One user's IndexedDB database, which all their tabs share.

import { type DBSchema, deleteDB, type IDBPDatabase, type IDBPTransaction, openDB } from "idb";
import { NotStored } from "../errors.js";
import { randomBytes, type Sealed } from "./vault.js";

const STORES = ["wraps", "header", "pages", "edits", "files", "reserve"] as const;
/** It also keeps release 0.5.0, which would misread the edits, from sharing the queue. */
const VERSION = 2;
const ERASED = "this copy was erased, or opened by a later release";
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
  /** Tells this database from one that has taken its name. */
  identity: { key: 0; value: string };
}

export type Reading = IDBPTransaction<Schema, typeof STORES>;
export type Writing = IDBPTransaction<Schema, typeof STORES, "readwrite">;

/** It may wait only for the transaction, which ends otherwise. It may be run twice. */
export type Work = (tx: Writing) => Promise<unknown>;

type Connection = IDBPDatabase<Schema>;

export class Database {
  readonly #gone = new AbortController();
  readonly #name: string;
  readonly #id: string;
  #db: Connection;
  #reopening?: Promise<void>;

  private constructor(db: Connection, id: string) {
    this.#name = db.name;
    this.#id = id;
    this.#db = this.#watched(db);
  }

  static async open(name: string): Promise<Database> {
    try {
      return new Database(...(await connect(name)));
    } catch (cause) {
      throw new NotStored(cause);
    }
  }

  static erase(name: string): Promise<void> {
    return deleteDB(name);
  }

  /** Aborted once it is closed, erased, or opened by a later release. */
  get gone(): AbortSignal {
    return this.#gone.signal;
  }

  async read(): Promise<Reading> {
    try {
      return await this.#begin((db) => db.transaction(STORES));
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

  close(why = "this copy was closed") {
    this.#gone.abort(new Error(why));
    this.#db.close();
  }

  #watched(db: Connection): Connection {
    db.onversionchange = () => this.close(ERASED);
    return db;
  }

  /** A browser may close a connection by itself, for example while the tablet sleeps. */
  async #begin<Tx>(transaction: (db: Connection) => Tx): Promise<Tx> {
    this.gone.throwIfAborted();
    try {
      return transaction(this.#db);
    } catch (failure) {
      if ((failure as Error).name !== "InvalidStateError") throw failure;
      await (this.#reopening ??= this.#reopen().finally(() => (this.#reopening = undefined)));
      return transaction(this.#db);
    }
  }

  async #reopen() {
    const [db, id] = await connect(this.#name);
    this.#db = this.#watched(db);
    if (id !== this.#id || this.gone.aborted) this.close(ERASED);
    this.gone.throwIfAborted();
  }

  /** All or nothing. */
  async #write(durability: IDBTransactionDurability, work: Work): Promise<void> {
    let tx: Writing | undefined;
    let isOver = false;
    try {
      tx = await this.#begin((db) => db.transaction(STORES, "readwrite", { durability }));
      tx.done.catch(() => (isOver = true));
      await work(tx);
      await tx.done;
    } catch (cause) {
      if (tx && !tx.error && !isOver) tx.abort();
      throw new NotStored(tx?.error ?? cause);
    }
  }
}

async function connect(name: string): Promise<[db: Connection, id: string]> {
  const upgrade = (db: Connection, from: number) => {
    if (from === 0) {
      db.createObjectStore("wraps", { autoIncrement: true });
      db.createObjectStore("edits").createIndex("revision", "revision");
      db.createObjectStore("files", { keyPath: "name" });
      for (const store of ["header", "pages", "reserve"] as const) db.createObjectStore(store);
    }
    // A failure aborts the upgrade, and is reported from there.
    db.createObjectStore("identity")
      .put(crypto.randomUUID(), 0)
      .catch(() => {});
  };
  const db = await openDB<Schema>(name, VERSION, { upgrade });
  return [db, (await db.get("identity", 0))!];
}

export const isFull = (failure: unknown) => failure instanceof NotStored && failure.isFull;
