export type { Collection } from "./collection.js";
export { choices } from "./conflicts.js";
export { NoAnswer, NotSent, Refused } from "./errors.js";
export type { Connection } from "./http.js";
export type * from "./query.js";
export type { components, paths } from "./schema.js";
export { type FeedOptions, Tideline } from "./tideline.js";
export type * from "./types.js";
export type { Users } from "./users.js";
