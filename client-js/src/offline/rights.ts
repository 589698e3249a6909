// What a replica's word on the token means for the copy.

import { answerTo } from "../http.js";
import type { State } from "../types.js";
import { same } from "./collation.js";
import type { Replica } from "./follower.js";
import { intersection } from "./ranges.js";
import type { Header, LocalStore } from "./store.js";

/** The part of the application's scope that its user may read. */
export const scopeOf = ({ wantedScope, readable }: Header) =>
  readable ? intersection(wantedScope, readable) : wantedScope;

/** A replica that is neither current nor the one that refused a token may not have heard that it was revoked. */
export const lockAfterAcceptance = ({ lockedBy }: Header, url: string, state: State) =>
  lockedBy === url || state === "current" ? undefined : lockedBy;

/** Unlocks the copy if the replica takes the token, and narrows or widens it to what the user may read. */
export async function reviewRights({ url, http }: Replica, store: LocalStore, signal: AbortSignal) {
  const { data: me, response } = await answerTo(http.GET("/v1/me", { signal }), signal);
  const state = response.headers.get("Tideline-State") as State;
  const body = { checkpoint: store.header.checkpoint };
  const isOutdated =
    state !== "current" && (await answerTo(http.POST("/v1/deliveries", { body, signal }), signal)).data.behind;
  await store.change(() => {
    const { header } = store;
    const allowsAll = me.admin || same(intersection(header.wantedScope, me.read), header.wantedScope);
    const readable = isOutdated ? header.readable : allowsAll ? undefined : me.read;
    const lockedBy = lockAfterAcceptance(header, url, state);
    return same(readable, header.readable) && lockedBy === header.lockedBy
      ? undefined
      : { header: { readable, lockedBy } };
  });
}
