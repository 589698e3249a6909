import type { components, operations } from "./schema.js";

type Schemas = components["schemas"];

/** Names one write for ever, as `writer:clock:tick`. */
export type Tag = Schemas["Tag"];
export type State = Schemas["State"];
export type Status = Schemas["Status"];
export type Fleet = Schemas["Fleet"];
export type Rights = Schemas["Rights"];
export type User = Schemas["User"];
export type RoleRights = Schemas["RoleRights"];
export type UserRole = Schemas["UserRole"];
export type Token = Schemas["Token"];
export type Me = Schemas["Me"];
export type Rules = Schemas["Rules"];
export type PastWrite = Schemas["PastWrite"];

/** The value that stands for a file in a record. */
export type FileReference = Schemas["FileReference"];
export type Merge = Schemas["Merge"];
export type Body = Schemas["Body"];
export type LocatedRecord = Schemas["LocatedRecord"];
export type ExportedRecord = Schemas["ExportedRecord"];

/** The JSON that a call answers with. */
export type Answer<Call extends "getDigest" | "getClocks" | "acceptLoss"> =
  operations[Call]["responses"][200]["content"]["application/json"];

/** One write of a batch. Its body is any `object`, because an interface is not assignable to `Body`. */
export interface BatchLine extends Omit<Schemas["BatchLine"], "body" | "resolves" | "replaces"> {
  body?: object;
  resolves?: readonly Tag[];
  replaces?: readonly Tag[];
}

/** Any field may be missing: an edit that was concurrent with a delete brings back only the fields that it set. */
export interface Stored<T> extends Omit<Schemas["Record"], "body" | "conflicts" | "winners"> {
  body: Partial<T>;
  conflicts: { [Field in keyof T]?: { value: T[Field]; tag: Tag; written_at_millis: number; written_by?: string }[] };
  /** For each field that has conflicts, the write whose value is in the body. */
  winners?: { [Field in keyof T]?: Schemas["Winners"][string] };
}

/** The fields to set. `null` removes one. */
export type Patch<T> = { [Field in keyof T]?: T[Field] | null };

export interface PartialOptions {
  /**
   * A restoring replica may lack any record, so it refuses most reads, and writes that have a condition, with 503. With
   * this it goes by what it holds. It is off because "no such record" may then be wrong. Use it where part of the data
   * is better than none, a gain that was not measured. See journal/off-by-default.md.
   */
  allowPartial?: boolean;
}

export interface ReadOptions extends PartialOptions {
  /** Answer only once the replica shows this write or, for `"current"`, has caught up. */
  waitFor?: Tag;
  /** How long `waitFor` may take, such as `"500ms"`. The default is 10 s. */
  timeout?: string;
  signal?: AbortSignal;
}

/** For a call that reads many records. */
export interface RangeOptions extends ReadOptions {
  /** Cover only the ranges that the user may read and the replica holds. Without this, a wider call gets 403 or 421. */
  within?: "scope";
}

export interface ScopeOptions extends RangeOptions {
  /** Cover only these ranges, such as `"defects/D020..D039"`, so that replicas with different scopes can be compared. */
  scope?: [string, ...string[]];
}

export interface SaveOptions extends PartialOptions {
  /** Answer only once a second replica has the write on its disk, or `timeout` has passed. */
  waitFor?: "peer";
  timeout?: string;
  signal?: AbortSignal;
}

export interface MergeOptions extends SaveOptions {
  merge?: Merge;
}

export interface BatchOptions extends MergeOptions {
  /**
   * Makes it safe to call again after a `NoAnswer`. If the replica has saved the same writes under this key, it answers
   * with their tags and saves nothing more. It remembers its latest 10,000 keys or so. Use random ASCII text, such as a UUID.
   * A replica whose disk was replaced in between may be unable to tell, and the retry then ends in `NoAnswer` too. Retry
   * within 15 minutes.
   */
  idempotencyKey?: string;
  /**
   * A time before the key was first sent. Give it if another program or page load may have sent the key, as with a queue
   * that outlives a restart. Without it, a key that this program has not sent is taken for new.
   */
  keyCreated?: Date;
}

export interface WriteOptions extends BatchOptions {
  /** Conflicting values that this write settles. */
  resolves?: Tag[];
  /** Replace or remove only these writes' values, such as the `tags` of a record that was read, and leave others as conflicts. */
  replaces?: Tag[];
  /** Save only if the record on this replica still has this `etag`; or, for `"*"`, if it exists. `undefined` is an error. */
  ifMatch?: string;
  /** Save only if this replica has no such record. */
  ifNoneMatch?: "*";
}

export interface Saved {
  /** That of the last write. Pass it as `waitFor` to read your writes on another replica. */
  tag: Tag;
  /** True only if `waitFor: "peer"` was asked for, and met. The write is saved on this replica either way. */
  onPeer: boolean;
  /** Present if a scoped train saved a write to a record that it does not hold, and so will not show. */
  outsideScope?: true;
}

export type ScanOptions = RangeOptions &
  Pick<NonNullable<operations["scanRecords"]["parameters"]["query"]>, "prefix" | "after">;

/** `eventId` is where to go on from, as `from`, in a later feed on the same replica. */
export type FeedEvent =
  | { type: "ready"; eventId: string }
  | ({ type: "change"; eventId: string } & Schemas["ChangeEvent"])
  | ({ type: "reset"; eventId: string } & Schemas["ResetEvent"]);

export interface StreamOptions {
  /** Aborting ends the loop, without an error. */
  signal?: AbortSignal;
  /** Told each time that the replica is lost. The stream goes on by itself once it is back. */
  onDisconnect?: (cause: Error) => void;
}

/** It has a tag for each write. */
export interface SavedBatch extends Omit<Saved, "tag"> {
  tags: Tag[];
}
