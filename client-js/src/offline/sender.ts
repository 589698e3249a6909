import { Refused } from "../errors.js";
import { pause } from "../events.js";
import { type Edit, isUnderWay } from "./edit.js";
import type { Follower, Replica } from "./follower.js";
import { Inquiry, predecessorsOf, savedAs } from "./inquiry.js";
import { removesValues, tagsOf, tagsSeenBy } from "./lines.js";
import { purge } from "./queue.js";
import { addressed, send } from "./request.js";
import { type LocalStore, troubleOf } from "./store.js";
import { Bell, inTime } from "./waiting.js";

const QUESTION_MILLIS = 8_000;
const FIRST_PAUSE_MILLIS = 50;
const LONGEST_PAUSE_MILLIS = 2_000;

/** After this long, a round's mark and its proof that the replica is in reach are renewed. */
const ROUND_MILLIS = 1_000;

/** How long a replica is not offered an edit that it could not take, and how long it may take to catch up with the copy. */
const PATIENCE_MILLIS = 5_000;

/** What the senders of one tab share. */
export class Sending {
  /** The sequences of the edits whose requests are open. */
  readonly open = new Set<number>();
  /** The replicas that left some edit unsent in their last round. */
  readonly stalled = new Set<Replica>();
}

/**
 * Works for the queue at one replica, in rounds. Each asks what has become of the edits, and then sends those that may go.
 * New edits go to the replica that the copy follows, and to the others only while that one does not take them.
 */
export class Sender {
  /** When this replica last could not take an edit, and when it was first found to lack what an edit replaces. */
  readonly #refusedAt = new Map<number, number>();
  readonly #lackingSince = new Map<number, number>();
  readonly #uploaded = new Bell();
  #upload?: Promise<unknown>;

  constructor(
    private readonly store: LocalStore,
    private readonly follower: Follower,
    private readonly replica: Replica,
    private readonly sending: Sending,
    private readonly signal: AbortSignal,
  ) {}

  async run() {
    const { store, signal } = this;
    for (let pauseMillis = FIRST_PAUSE_MILLIS; !signal.aborted;) {
      const before = this.#news();
      try {
        if (await this.#round()) {
          pauseMillis = FIRST_PAUSE_MILLIS;
          continue;
        }
      } catch (failure) {
        if (signal.aborted) break;
        await this.#fail(failure);
      }
      const untilMillis = performance.now() + pauseMillis;
      await pause(FIRST_PAUSE_MILLIS, signal);
      while (this.#news() === before && performance.now() < untilMillis && !signal.aborted)
        await store.changed.after(store.changed.rings, untilMillis - performance.now(), signal);
      pauseMillis = this.#news() === before ? Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS) : FIRST_PAUSE_MILLIS;
    }
    await this.#upload;
  }

  /** Differs once there may be more to do. */
  #news(): string {
    const { header, edits } = this.store;
    const queued = [...edits.values()].filter(({ progress }) => progress.phase === "queued").length;
    return [
      header.lastSequence,
      queued,
      header.synced?.state,
      this.follower.preferred?.url,
      this.#uploaded.rings,
    ].join();
  }

  /** Returns whether it has sent anything. */
  async #round(): Promise<boolean> {
    const { store, replica, sending } = this;
    const idle = () => [...store.edits.values()].filter((edit) => isUnderWay(edit) && !sending.open.has(edit.sequence));
    const asked = idle();
    if (!asked.length || store.header.lockedBy) {
      this.#refusedAt.clear();
      this.#lackingSince.clear();
      sending.stalled.delete(replica);
      return false;
    }
    const inquiry = await inTime(QUESTION_MILLIS, this.signal, (signal) => Inquiry.ask(replica, store, asked, signal));
    const untilMillis = performance.now() + ROUND_MILLIS;
    const isPreferred = () => (this.follower.preferred ?? replica) === replica;
    await this.#note(() => idle().flatMap((edit) => inquiry.news(edit, store.header.copyNumber, isPreferred()) ?? []));

    const sent = new Set<number>();
    let isStalled = false;
    for (const { sequence } of asked) {
      const edit = store.edits.get(sequence);
      if (!edit || sending.open.has(sequence) || (edit.file && this.#upload)) continue;
      if (edit.progress.phase === "queued") {
        if (!isPreferred() && !sending.stalled.has(this.follower.preferred!)) continue;
        const readiness = this.#readiness(edit, inquiry, sent);
        isStalled ||= readiness === "elsewhere";
        if (readiness !== "here") continue;
      } else if (!inquiry.showsUnsaved(edit)) {
        continue;
      }
      if (edit.file) this.#beginUpload(edit, inquiry);
      else if (await this.#attempt(edit, inquiry)) sent.add(sequence);
      if (sent.size && performance.now() > untilMillis) break;
    }
    if (isStalled) sending.stalled.add(replica);
    else sending.stalled.delete(replica);
    if (isPreferred() && !isStalled) store.report("sending");
    return sent.size > 0;
  }

  /** The edits of one record are saved in order, by a replica that has what they replace. */
  #readiness(edit: Edit, inquiry: Inquiry, sent: Set<number>): "here" | "elsewhere" | "later" {
    const { store } = this;
    const now = performance.now();
    for (const { sequence, progress } of predecessorsOf(edit, store)) {
      if (progress.phase !== "saved") return "later";
      if (!sent.has(sequence) && !inquiry.holds(progress.tag))
        return progress.replica === inquiry.answer.replica ? "later" : "elsewhere";
    }
    if (now - (this.#refusedAt.get(edit.sequence) ?? -Infinity) < PATIENCE_MILLIS) return "elsewhere";
    const lacking = edit.writes.filter((write) => {
      const ofThisRound = tagsOf(sent, write, store.edits);
      return tagsSeenBy(write, store.edits).some((tag) => !inquiry.holds(tag) && !ofThisRound.includes(tag));
    });
    // If it has all that the copy has, the values that it lacks are gone for good.
    if (!inquiry.answer.behind || !lacking.length) return "here";
    // A new value goes even so, since a needless conflict is better than a warning that waits for some other train.
    if (!this.#lackingSince.has(edit.sequence)) this.#lackingSince.set(edit.sequence, now);
    const hasWaited = now - this.#lackingSince.get(edit.sequence)! >= PATIENCE_MILLIS;
    return hasWaited && !lacking.some(removesValues) ? "here" : "elsewhere";
  }

  /** Beside the rounds, so that no photo holds up another record's edits. */
  #beginUpload(edit: Edit, inquiry: Inquiry) {
    this.#upload = this.#attempt(edit, inquiry)
      .then((isSaved) => isSaved && this.#uploaded.ring())
      .catch((failure: unknown) => (this.signal.aborted ? undefined : this.#fail(failure)))
      .finally(() => {
        this.#upload = undefined;
        this.store.changed.ring();
      });
  }

  /** Returns whether the edit is saved. */
  async #attempt(before: Edit, { answer }: Inquiry): Promise<boolean> {
    const { store, sending } = this;
    const { sequence } = before;
    sending.open.add(sequence);
    try {
      const edit = addressed(before, answer.replica, answer.mark, store);
      // Another replica's sender or another tab may have got there first.
      const isUnchanged = ({ progress }: Edit) =>
        JSON.stringify(store.edits.get(sequence)?.progress) === JSON.stringify(progress);
      if (!(await store.change(() => (isUnchanged(before) ? { edits: [edit] } : undefined)))) return false;
      if (edit.progress.phase !== "sent") return false;
      const { request } = edit.progress;
      try {
        const tags = await send(this.replica.http, store, edit, request, this.signal);
        await this.#note(() => (isUnchanged(edit) ? [savedAs(edit, tags)] : []));
        return true;
      } catch (failure) {
        if (!(failure instanceof Refused)) throw failure;
        this.#refusedAt.set(sequence, performance.now());
        const progress = { phase: "sent", request: { ...request, refusal: troubleOf(failure) } } as const;
        await this.#note(() => (isUnchanged(edit) ? [{ ...edit, progress }] : []));
        await this.#fail(failure);
        return false;
      }
    } finally {
      sending.open.delete(sequence);
    }
  }

  /** For what a replica can say again. */
  async #note(news: () => Edit[]) {
    const { store } = this;
    let edits: Edit[] = [];
    if (!news().length) return;
    await store.change(() => ((edits = news()).length ? { edits, isRelaxed: true } : undefined));
    if (edits.some(({ progress }) => progress.phase === "done")) {
      await store.change(() => purge(store));
      await store.locked(() => store.files.trimTo());
    }
  }

  async #fail(failure: unknown) {
    this.sending.stalled.add(this.replica);
    if ((this.follower.preferred ?? this.replica) === this.replica) this.store.report("sending", failure);
    await this.follower.noteFailure(this.replica, failure);
  }
}
