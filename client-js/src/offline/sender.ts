// Decides when each record's edits are offered to which replica. The replica that the copy follows gets them first. Any other
// gets those that have waited, since each further replica that saves an edit makes another write.

import { NoAnswer } from "../errors.js";
import { pause } from "../events.js";
import { answerTo } from "../http.js";
import { Delivery } from "./delivery.js";
import { type Edit, isQueued, isUnderWay } from "./edit.js";
import type { Follower, Replica } from "./follower.js";
import type { RecordQueue } from "./queue.js";
import { type LocalStore, textOf } from "./store.js";
import { inTime } from "./waiting.js";

/** How long one replica has to get an edit to a depot, before another is given it too. */
const PATIENCE_MILLIS = 3_000;
const TICK_MILLIS = 100;
const LONGEST_REST_MILLIS = 5_000;
const RETRY_MILLIS = 1_000;
/** A browser allows six connections to a host, and the sync has one. */
const MOST_AT_ONCE = 3;

/** A record is left alone until this time, or until its queue or its copy changes. */
interface Rest {
  untilMillis: number;
  lengthMillis: number;
  revision: number;
  copied: unknown;
}

export class Sender {
  readonly #busy = new Set<string>();
  /** By record, when its oldest queued edit was first noticed, or first sent to a further replica. */
  readonly #waits = new Map<string, { sequence?: number; sinceMillis: number }>();
  /** One at a time, so that photos never take the connections that a warning needs. */
  #uploading?: string;

  constructor(
    private readonly store: LocalStore,
    private readonly follower: Follower,
    private readonly signal: AbortSignal,
  ) {}

  async run(replica: Replica) {
    while (!this.signal.aborted) {
      await this.#serve(replica).catch((failure) => this.#report(failure));
      await pause(this.follower.followed === replica ? TICK_MILLIS : RETRY_MILLIS, this.signal);
    }
  }

  /** Until the replica fails to answer, or the copy begins or ceases to follow it. */
  async #serve(replica: Replica) {
    const { store, signal } = this;
    const isFollowed = this.follower.followed === replica;
    const rests = new Map<string, Rest>();
    const steps = new Set<Promise<unknown>>();
    let name: string | undefined;
    let isLost = false;
    while (!signal.aborted && !isLost && isFollowed === (this.follower.followed === replica)) {
      const { rings } = store.changed;
      const queue = steps.size < MOST_AT_ONCE ? this.#due(rests, isFollowed) : undefined;
      if (!queue) {
        // Unless the sync holds a connection, the tablet may be on another train by the next edit.
        if (!isFollowed && !steps.size) name = undefined;
        await store.changed.after(rings, store.queues.size ? TICK_MILLIS : LONGEST_REST_MILLIS, signal);
      } else if (name === undefined) {
        const ask = (limited: AbortSignal) => answerTo(replica.http.GET("/v1/me", { signal: limited }), limited);
        name = (await inTime(2 * LONGEST_REST_MILLIS, signal, ask)).data.replica;
      } else {
        const step = this.#step(queue, { http: replica.http, name, isFollowed }, rests)
          .catch((failure) => (failure instanceof NoAnswer ? (isLost = true) : this.#report(failure)))
          .finally(() => {
            steps.delete(step);
            store.changed.ring();
          });
        steps.add(step);
      }
    }
    if (signal.aborted) await Promise.all(steps);
  }

  #due(rests: Map<string, Rest>, isFollowed: boolean): RecordQueue | undefined {
    const nowMillis = performance.now();
    for (const [key, queue] of this.store.queues) {
      const rest = rests.get(key);
      const isResting =
        rest &&
        rest.untilMillis > nowMillis &&
        rest.revision === queue.revision &&
        rest.copied === this.store.copied(queue);
      if (isResting || this.#busy.has(key)) continue;
      if (isFollowed || (queue.edits.some(isQueued) && (!this.follower.followed || this.#isOverdue(queue))))
        return queue;
    }
    return undefined;
  }

  async #step(
    queue: RecordQueue,
    to: { http: Replica["http"]; name: string; isFollowed: boolean },
    rests: Map<string, Rest>,
  ) {
    const key = textOf(queue);
    const copied = this.store.copied(queue);
    const sentTo = queue.edits.find(isQueued)?.sentTo ?? [];
    const maySend = ({ kind }: Edit) =>
      !(kind === "file" && this.#uploading) && (!sentTo.length || sentTo.includes(to.name) || this.#isOverdue(queue));
    const onSend = ({ kind }: Edit) => {
      if (kind === "file") this.#uploading = key;
      if (!sentTo.includes(to.name)) this.#waits.delete(key);
    };
    const lengthMillis = Math.min(2 * (rests.get(key)?.lengthMillis ?? TICK_MILLIS / 4), LONGEST_REST_MILLIS);
    const restFor = (millis: number) =>
      rests.set(key, { untilMillis: performance.now() + millis, lengthMillis, revision: queue.revision, copied });
    this.#busy.add(key);
    try {
      const hasMore = await new Delivery(this.store, { ...to, maySend, onSend, signal: this.signal }, queue).step();
      if (hasMore) rests.delete(key);
      else restFor(queue.edits.some(isUnderWay) ? lengthMillis : Infinity);
      if (hasMore) this.store.report("sending");
    } catch (failure) {
      restFor(Math.max(lengthMillis, RETRY_MILLIS));
      throw failure;
    } finally {
      this.#busy.delete(key);
      if (this.#uploading === key) this.#uploading = undefined;
    }
  }

  #isOverdue(queue: RecordQueue): boolean {
    const key = textOf(queue);
    const sequence = queue.edits.find(isQueued)?.sequence;
    const wait = this.#waits.get(key);
    if (wait && wait.sequence === sequence) return performance.now() - wait.sinceMillis > PATIENCE_MILLIS;
    this.#waits.set(key, { sequence, sinceMillis: performance.now() });
    return false;
  }

  /** It is no trouble that some of the replicas are out of reach. */
  #report(failure: unknown) {
    if (!this.signal.aborted && !(failure instanceof NoAnswer)) this.store.report("sending", failure);
  }
}
