export type { Collection } from "./collection.js";
export { choices } from "./conflicts.js";
export { NoAnswer, NotSent, NotStored, Refused } from "./errors.js";
export type * from "./files.js";
export type { Connection } from "./http.js";
export type {
  EditOptions,
  OfflineCollection,
  OfflineFile,
  OfflineLiveOptions,
  OfflinePage,
  OfflineReadOptions,
} from "./offline/collection.js";
export type { Change, Clash } from "./offline/edit.js";
export type { Offline, OfflineOptions, OfflineStatus, SetAsideEdit } from "./offline/offline.js";
export type { OfflineRecord } from "./offline/queue.js";
export type * from "./query.js";
export type { components, paths } from "./schema.js";
export type { SyncLine, SyncOptions } from "./sync.js";
export { type FeedOptions, Tideline } from "./tideline.js";
export type * from "./types.js";
export type * from "./update.js";
export type { Users } from "./users.js";
