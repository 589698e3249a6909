import type { BatchLine, PartialOptions, State, Stored, Tag } from "../types.js";

export interface OfflineOptions {
  /** Such as `["defects/D020..D039", "alerts"]`. */
  scope: readonly string[];
  /** More replicas of the same fleet, for when the client's own is out of reach. */
  otherUrls?: readonly string[];
  /** Tells apart copies that one user keeps side by side, for different fleets or scopes. */
  name?: string;
  /** An AES-GCM key, or its 16 or 32 bytes. The copy then opens only with both this and the token. */
  key?: CryptoKey | BufferSource;
  /** The same user's token that made the copy. The client's own takes its place, and sends what is queued. */
  previousToken?: string;
  /** How much to keep of the files that were sent or viewed. The default is 256 MiB. Unsent files are always kept. */
  fileCacheBytes?: number;
}

/** Why syncing or sending fails. `status` is that of a replica's refusal. */
export interface Trouble {
  name: string;
  message: string;
  status?: number;
}

export interface OfflineStatus {
  user?: string;
  /** That of the replica which the copy is following, if there is one. */
  state: State | "disconnected" | "locked";
  /** Where and when the copy was last brought up to date. Absent before the first sync. */
  url?: string;
  syncedAtMillis?: number;
  /** How many edits no depot is known to hold, apart from those that were refused. */
  pending: number;
  /** How many of those are `uncertain`. */
  uncertain: number;
  refused: number;
  trouble?: Trouble;
}

/** An edit or a batch that no depot is known to hold. */
export interface QueuedEdit {
  sequence: number;
  madeAtMillis: number;
  /**
   * - `queued`: only the tablet has it.
   * - `sent`: the `replica` has yet to answer.
   * - `saved`: the `replica` has it, and has yet to deliver it to a depot.
   * - `uncertain`: the `replica` may have it, but is out of reach or has lost its disk. See `release`.
   * - `refused`: the `replica` said no, and reads no longer show the edit.
   */
  state: "queued" | "sent" | "saved" | "uncertain" | "refused";
  replica?: string;
  refusal?: Trouble;
  /** For each record, what the edit does to it. A file is a patch that sets its reference. */
  writes: { op: "put" | "patch" | "delete"; collection: string; id: string; changes: Change[] }[];
  /** The bytes, if it sets a file. */
  file?(): Promise<Blob | undefined>;
}

export type Change = { field: string } & (
  | { op: "set"; value: unknown }
  | { op: "unset" }
  | { op: "inc"; amount: number }
  | { op: "add" | "pull"; elements: unknown[] }
);

/** The writes whose values one field shows. */
export interface Names {
  /** Each with the number of increments in its running total, or null if the sync did not say. */
  tags: [Tag, number | null][];
  /** The tablet's own edits, by sequence, since they may have no tags yet. */
  edits: number[];
  /** Those whose values it shows as conflicts. */
  rivals: Tag[];
}

/** Names the values that one version of a record shows, so that an edit can replace those and no others. */
export interface Basis {
  /** Every write that has a value in the copy's record. */
  tags: Tag[];
  /** The tablet's own edits that may keep the record in existence without any value. */
  claims: number[];
  lastEdit?: number;
  /** The writes that came after one of those edits was made, and whose values it may hide. */
  hidden: Tag[];
  /** For the fields that do not simply show whatever `tags` wrote in them. */
  fields: [field: string, names: Names][];
}

/** A record with the tablet's own edits. */
export interface OfflineRecord<T> extends Stored<T> {
  /** Whether it has edits that no depot is known to hold. */
  pending: boolean;
  /** For the client's own use, when the record is given back as `seen`. */
  basis: Basis;
}

export interface OfflineReadOptions extends PartialOptions {
  /** Cover only the copy's scope. Without this, a read that reaches beyond it is refused with 421. */
  within?: "scope";
}

export interface OfflineLiveOptions extends OfflineReadOptions {
  signal?: AbortSignal;
}

export interface EditOptions<T> {
  /** The record as the user saw it, or null for none. The default is the last version that this tab has read or written. */
  seen?: OfflineRecord<T> | null;
}

export interface OfflineBatchLine extends Pick<BatchLine, "op" | "collection" | "id" | "body"> {
  seen?: OfflineRecord<object> | null;
}
