import { NoAnswer } from "../errors.js";
import { pause } from "../events.js";
import type { Http } from "../http.js";
import { openSync } from "../sync.js";
import type { LocalStore } from "./store.js";
import { inTime } from "./waiting.js";

const CONNECT_MILLIS = 8_000;
const RETRY_MILLIS = 2_000;

export interface Replica {
  url: string;
  http: Http;
}

/** Keeps the copy up to date, from the first replica that can. */
export class Follower {
  /** The replica that is known to have all that the copy has. */
  followed?: Replica;

  constructor(
    private readonly store: LocalStore,
    private readonly replicas: Replica[],
  ) {}

  async run(signal: AbortSignal) {
    while (!signal.aborted) {
      const failures: unknown[] = [];
      for (const replica of this.replicas) {
        try {
          await inTime(CONNECT_MILLIS, signal, (limited, liftLimit) => this.#follow(replica, limited, liftLimit));
          break;
        } catch (failure) {
          if (signal.aborted) return;
          if (this.followed) this.store.report("sync", failure);
          failures.push(failure);
        } finally {
          this.followed = undefined;
        }
      }
      // A refusal says more than the silence of the replicas that are out of reach.
      if (failures.length === this.replicas.length)
        this.store.report("sync", failures.find((failure) => !(failure instanceof NoAnswer)) ?? failures[0]);
      await pause(RETRY_MILLIS * (0.25 + Math.random() / 2), signal);
    }
  }

  /** Returns if another tab has changed the scope or the checkpoint. */
  async #follow(replica: Replica, signal: AbortSignal, onAnswer: () => void) {
    await this.store.refresh();
    const scope = this.store.header.wantedScope;
    let from = this.store.header.checkpoint;
    const answer = await openSync(replica.http, { scope, checkpoint: from, live: true, timeout: "2s", signal });
    onAnswer();
    let lines: string[] = [];
    let isWhole = from === undefined;
    for await (const [line, text] of answer) {
      if ("reset" in line) {
        [lines, isWhole] = [[], true];
      } else if ("checkpoint" in line) {
        const { checkpoint, state } = line;
        const synced = { scope, url: replica.url, state, atMillis: Date.now() };
        this.followed = replica;
        if (!(await this.store.commit({ from, checkpoint, isWhole, lines }, synced))) return;
        [from, lines, isWhole] = [checkpoint, [], false];
      } else {
        lines.push(text);
      }
    }
  }
}
