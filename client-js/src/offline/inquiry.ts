// One question to a replica about the edits that are under way, and what follows from its answer.

import { answerTo } from "../http.js";
import type { components } from "../schema.js";
import type { FileReference, Tag } from "../types.js";
import { type Edit, isUnderWay, type Progress, textOf } from "./edit.js";
import type { Replica } from "./follower.js";
import { tagsSeenBy } from "./lines.js";
import { finished, requeued } from "./queue.js";
import type { LocalStore } from "./store.js";

type Answer = components["schemas"]["Deliveries"];

/** A replica's limits. */
const MOST_TAGS = 2000;
const MOST_KEYS = 32;

/** Sending the same edit again would not help with these. */
const FINAL_STATUSES = [400, 403, 409, 413, 414, 415, 422];

export class Inquiry {
  readonly #tags: Map<Tag, Answer["tags"][number]>;
  readonly #keys: Map<string, Answer["keys"][number]>;
  readonly #files: Map<string, Answer["files"][number]>;

  private constructor(
    readonly answer: Answer,
    asked: { tags: Tag[]; keys: { key: string }[]; files: FileReference[] },
    /** The number of the copy whose checkpoint was sent. */
    private readonly copy: number,
  ) {
    this.#tags = new Map(asked.tags.map((tag, i) => [tag, answer.tags[i]!]));
    this.#keys = new Map(asked.keys.map(({ key }, i) => [key, answer.keys[i]!]));
    this.#files = new Map(asked.files.map(({ $file }, i) => [$file, answer.files[i]!]));
  }

  /** @param edits those that are under way and not being sent, oldest first */
  static async ask({ http }: Replica, store: LocalStore, edits: Edit[], signal: AbortSignal): Promise<Inquiry> {
    const { copyNumber, checkpoint } = store.header;
    const queued = edits.filter(({ progress }) => progress.phase === "queued");
    const saved = edits.flatMap(({ file, progress }) => (progress.phase === "saved" ? [{ file, ...progress }] : []));
    const tags = new Set<Tag>();
    // What queued edits wait for comes first, so that a long queue in a tunnel does not keep them from their train.
    for (const edit of queued) {
      if (tags.size >= MOST_TAGS / 2) break;
      for (const { progress } of predecessorsOf(edit, store)) if (progress.phase === "saved") tags.add(progress.tag);
      for (const write of edit.writes) tagsSeenBy(write, store.edits).forEach((tag) => tags.add(tag));
    }
    saved.forEach(({ tag }) => tags.add(tag));
    const asked = {
      tags: [...tags].slice(0, MOST_TAGS),
      keys: edits
        .flatMap(({ progress }) => (progress.phase === "sent" ? [progress] : []))
        .sort(certainFirst)
        .slice(0, MOST_KEYS)
        .map(({ request: { key, mark } }) => ({ key, mark })),
      files: saved
        .sort(certainFirst)
        .flatMap(({ file, isOnDepot }) => (file && !isOnDepot ? [file] : []))
        .slice(0, MOST_KEYS),
    };
    // It is long in a large fleet, and a tunnel may last for hours.
    const needsCheckpoint = queued.length || saved.some(({ copy }) => copy !== copyNumber);
    const body = { ...asked, checkpoint: needsCheckpoint ? checkpoint : undefined };
    const { data } = await answerTo(http.POST("/v1/deliveries", { body, signal }), signal);
    return new Inquiry(data, asked, copyNumber);
  }

  holds(tag: Tag): boolean {
    return this.#tags.get(tag)?.here ?? false;
  }

  /** Whether the edit's request is known not to have been saved here, which is the only place that could have. */
  showsUnsaved({ progress }: Edit): boolean {
    return progress.phase === "sent" && this.#keys.get(progress.request.key)?.fate === "unsaved";
  }

  /**
   * The edit as it is now known to be, if that is news.
   *
   * @param isBestInReach whether no other replica is likely to know more
   */
  news(edit: Edit, copyNumber: number, isBestInReach: boolean): Edit | undefined {
    const { progress } = edit;
    let next = edit;
    if (progress.phase === "sent") next = this.#ofSent(edit, progress, isBestInReach);
    if (progress.phase === "saved") next = this.#ofSaved(edit, progress, copyNumber);
    return JSON.stringify(next.progress) === JSON.stringify(progress) ? undefined : next;
  }

  #ofSent(edit: Edit, progress: Progress & { phase: "sent" }, isBestInReach: boolean): Edit {
    const { replica, key, refusal } = progress.request;
    const { fate, tags } = this.#keys.get(key) ?? {};
    if (fate === "saved") return savedAs(edit, tags!);
    if (fate === "unsaved" && refusal)
      return FINAL_STATUSES.includes(refusal.status!)
        ? { ...requeued(edit), progress: { phase: "refused", replica, refusal } }
        : requeued(edit);
    if (fate === "unknown" && (replica === this.answer.replica || isBestInReach))
      return { ...edit, progress: { ...progress, isUncertain: true } };
    return edit;
  }

  #ofSaved(edit: Edit, progress: Progress & { phase: "saved" }, copyNumber: number): Edit {
    const write = this.#tags.get(progress.tag);
    if (!write) return edit;
    const file = edit.file ? this.#files.get(edit.file.$file) : write;
    const copy = write.in_checkpoint ? this.copy : progress.copy;
    const isOnDepot = progress.isOnDepot || (write.on_depot && file?.on_depot) || undefined;
    if (isOnDepot && copy === copyNumber) return finished(edit);
    const isLost = !write.here || (file && !file.here && !file.on_depot);
    const isUncertain = (progress.replica === this.answer.replica ? isLost : progress.isUncertain) || undefined;
    return { ...edit, progress: { ...progress, copy, isOnDepot, isUncertain } };
  }
}

/** @param tags one for each line of its request */
export function savedAs(edit: Edit, tags: Tag[]): Edit {
  if (edit.progress.phase !== "sent") return edit;
  const { replica, lines } = edit.progress.request;
  const writes = new Map(edit.writes.map((write) => [textOf(write), { ...write, tags: [...write.tags] }]));
  lines.forEach((line, i) => writes.get(textOf(line))!.tags.push(tags[i]!));
  return { ...edit, writes: [...writes.values()], progress: { phase: "saved", replica, tag: tags.at(-1)! } };
}

/** For each of its records, the edit before it that is under way. */
export const predecessorsOf = ({ sequence, writes }: Edit, { parts }: LocalStore): Edit[] =>
  writes
    .flatMap((write) => parts.get(textOf(write))?.findLast(({ edit }) => edit.sequence < sequence)?.edit ?? [])
    .filter(isUnderWay);

/** Uncertain edits may stay for days, and must not keep the others from being asked about. */
const certainFirst = (one: { isUncertain?: boolean }, other: { isUncertain?: boolean }) =>
  Number(one.isUncertain ?? false) - Number(other.isUncertain ?? false);
