import { isRefusal, NoAnswer, NotStored, Refused } from "../errors.js";
import { pause } from "../events.js";
import type { Http } from "../http.js";
import { openSync } from "../sync.js";
import type { Access } from "./access.js";
import { same } from "./collation.js";
import { COMMIT_WEIGHT, pagesOf, storedAs } from "./copy.js";
import { lockAfterAcceptance, reviewRights, scopeOf } from "./rights.js";
import type { Header, LocalStore, Update } from "./store.js";
import { inTime } from "./waiting.js";

const CONNECT_MILLIS = 8_000;
const RETRY_MILLIS = 1_000;
const LONGEST_RETRY_MILLIS = 16_000;

/** How often a copy that was narrowed asks whether its user may read more again. */
const REVIEW_MILLIS = 30_000;

export interface Replica {
  url: string;
  http: Http;
}

interface Commit {
  from?: string;
  checkpoint?: string;
  isWhole: boolean;
  lines: string[];
  synced: Required<Header>["synced"];
}

/** Keeps the copy up to date, from the first replica that can. */
export class Follower {
  /** The replica that it follows or, until all have failed, the one that it is trying. */
  preferred?: Replica;
  #isFollowing = false;
  #retryMillis = RETRY_MILLIS;

  constructor(
    private readonly store: LocalStore,
    private readonly access: Access,
    private readonly replicas: Replica[],
  ) {
    this.preferred = replicas[0];
  }

  /** Returns if no replica takes the token, or this tab cannot store anything, so that another tab can take over. */
  async run(signal: AbortSignal) {
    for (let hasFailed = false; !signal.aborted;) {
      const failures: unknown[] = [];
      for (const replica of this.replicas) {
        this.preferred = hasFailed ? undefined : replica;
        try {
          await inTime(CONNECT_MILLIS, signal, (limited, liftLimit) => this.#follow(replica, limited, liftLimit));
          break;
        } catch (failure) {
          if (signal.aborted) return;
          if (this.#isFollowing) this.store.report("sync", failure);
          this.#isFollowing = false;
          await this.noteFailure(replica, failure);
          failures.push(failure);
        } finally {
          this.#isFollowing = false;
        }
      }
      hasFailed = failures.length === this.replicas.length;
      if (hasFailed) {
        this.preferred = undefined;
        // A refusal says more than the silence of the replicas that are out of reach.
        const refusal = failures.find((failure) => !(failure instanceof NoAnswer));
        this.store.report("sync", refusal ?? failures[0]);
        if (this.store.header.lockedBy || (refusal instanceof NotStored && !refusal.isFull)) return;
        // Calling a replica that is out of range costs it nothing, but a sync that cannot be stored costs it a read.
        await pause((refusal ? this.#retryMillis : RETRY_MILLIS) * (0.5 + Math.random()), signal);
        if (refusal) this.#retryMillis = Math.min(2 * this.#retryMillis, LONGEST_RETRY_MILLIS);
      }
    }
  }

  /** A 401 locks the copy, unless a replica that is current takes the token. The other may not have heard of it yet. */
  async noteFailure({ url }: Replica, failure: unknown) {
    const { store } = this;
    const isAccepted = this.#isFollowing && this.preferred?.url !== url && store.header.synced?.state === "current";
    if (isRefusal(failure, 401) && !isAccepted)
      await store
        .change(() => (store.header.lockedBy ? undefined : { header: { lockedBy: url } }))
        .catch((error: unknown) => store.report("sync", error));
  }

  /** Returns if the scope or the checkpoint has changed, or the scope may have. */
  async #follow(replica: Replica, signal: AbortSignal, onAnswer: () => void) {
    await this.store.refresh();
    if (this.store.header.lockedBy || this.store.header.readable) await reviewRights(replica, this.store, signal);
    const reviewAtMillis = performance.now() + REVIEW_MILLIS;
    const scope = scopeOf(this.store.header);
    let from = this.store.header.checkpoint;
    if (!scope.length) {
      await this.#empty(replica);
      throw new Refused(403, "The user may no longer read any of the tablet's scope.");
    }
    const token = await this.access.token();
    const options = { scope, checkpoint: from, live: true, tags: true, timeout: "2s", signal };
    const answer = await openSync(replica.http, options).catch(async (failure: unknown) => {
      if (isRefusal(failure, 403)) await reviewRights(replica, this.store, signal);
      if (same(scopeOf(this.store.header), scope)) throw failure;
    });
    if (!answer) return;
    onAnswer();
    await this.access.forgetTokensBefore(token);
    let lines: string[] = [];
    let isWhole = from === undefined;
    for await (const [line, text] of answer) {
      if ("reset" in line) {
        [lines, isWhole] = [[], true];
      } else if ("checkpoint" in line) {
        const { checkpoint, state } = line;
        const synced = { scope, url: replica.url, state, atMillis: Date.now() };
        [this.preferred, this.#isFollowing] = [replica, true];
        if (!(await this.store.change(() => this.#storing({ from, checkpoint, isWhole, lines, synced })))) return;
        [from, lines, isWhole] = [checkpoint, [], false];
        this.#retryMillis = RETRY_MILLIS;
        this.access.noticeRotation();
        if (this.store.header.readable && performance.now() > reviewAtMillis) return;
      } else {
        lines.push(storedAs(line, text));
      }
    }
  }

  async #empty({ url }: Replica) {
    const from = this.store.header.checkpoint;
    const synced = { scope: [], url, state: "offline" as const, atMillis: Date.now() };
    if (this.store.header.synced?.scope.length)
      await this.store.change(() => this.#storing({ from, isWhole: true, lines: [], synced }));
  }

  /** Nothing, unless the copy is still at `from` and that scope is still wanted. */
  async #storing({ from, checkpoint, isWhole, lines, synced }: Commit): Promise<Update | undefined> {
    const { header, copy, vault } = this.store;
    if (header.checkpoint !== from || !same(scopeOf(header), synced.scope)) return undefined;
    const base = isWhole ? [] : lines.length ? copy.compacted(header.pages) : undefined;
    const all = base?.concat(lines) ?? lines;
    const sealed = await Promise.all(pagesOf(all).map((page) => vault.sealText(page)));
    // A new log skips a number, so that even an empty one differs from the last.
    const start = header.pages.end + (base ? 1 : 0);
    const pages = {
      first: base ? start : header.pages.first,
      end: start + sealed.length,
      weight: (base ? 0 : header.pages.weight) + (all.length && all.length + COMMIT_WEIGHT),
    };
    const lockedBy = lockAfterAcceptance(header, synced.url, synced.state);
    return {
      header: { checkpoint, synced, pages, lockedBy, copyNumber: header.copyNumber + (isWhole ? 1 : 0) },
      async work(tx) {
        if (base) await tx.objectStore("pages").clear();
        await Promise.all(sealed.map((page, i) => tx.objectStore("pages").put(page, start + i)));
      },
      takesRoom: sealed.length > 0,
      isRelaxed: true,
    };
  }
}
