// What the collections of one tab share.

import { isRefusal, Locked, NoAnswer, Refused } from "../errors.js";
import { FileField } from "../files.js";
import { ticketUrls } from "../http.js";
import type { FileReference, Tag } from "../types.js";
import { own } from "../conflicts.js";
import type { Access } from "./access.js";
import { type Intent, writeOf } from "./changes.js";
import { same } from "./collation.js";
import { type RecordKey, textOf, type Write } from "./edit.js";
import type { Replica } from "./follower.js";
import { enqueue } from "./queue.js";
import { covers, spanOfId } from "./ranges.js";
import { MAX_FILE_BYTES } from "./shelf.js";
import type { LocalStore } from "./store.js";
import { after, type Version, versionOf } from "./view.js";
import { inTime, inTurn } from "./waiting.js";

const RECHECK_MILLIS = 500;
const DOWNLOAD_MILLIS = 15_000;

interface Asked {
  intents: Intent[];
  file?: { reference: FileReference; bytes: ArrayBuffer };
}

export class Tab {
  /** So that a read shows every edit that was asked for before it. */
  readonly inTurn = inTurn();
  /** By record, the version that the application was last given. */
  readonly seen = new Map<string, Version>();

  constructor(
    readonly store: LocalStore,
    private readonly access: Access,
    private readonly replicas: Replica[],
    private readonly closing: AbortSignal,
  ) {}

  /** Before anything is read or edited. */
  ready(): Promise<void> {
    return this.inTurn(() => this.#refresh());
  }

  requireUnlocked() {
    if (this.store.header.lockedBy)
      throw new Locked(`${this.store.header.lockedBy} has refused the token. The edits stay queued for a new one.`);
  }

  /** @param prepare runs in turn, and gives the edit's lines and its file */
  edit(prepare: () => Asked | Promise<Asked>) {
    return this.inTurn(async () => {
      const { intents, file } = await prepare();
      await this.#refresh();
      const byRecord = new Map<string, Intent[]>();
      for (const intent of intents)
        if (!byRecord.get(textOf(intent))?.push(intent)) byRecord.set(textOf(intent), [intent]);
      const bases = [...byRecord.values()].map((all) => ({ all, seen: this.#seenBy(all) }));
      if (!bases.length) return;
      const writes = bases.map(({ all, seen }) => this.#withoutUndoneFiles(writeOf(all, seen.record), seen));
      writes.forEach((write) => this.#requireKnownIfDeleted(write));
      const edit = await enqueue(this.store, writes, file);
      writes.forEach((write, i) => this.seen.set(textOf(write), after(bases[i]!.seen, { edit, write })));
    });
  }

  /** What `read` gives, and again whenever that changes. It gives undefined for no news. */
  async *watch<T>(read: () => T | undefined, signal?: AbortSignal): AsyncGenerator<T, void> {
    let last: T | undefined;
    await this.inTurn(() => this.store.refresh());
    while (!signal?.aborted && !this.closing.aborted) {
      const { rings } = this.store.changed;
      const result = read();
      if (result !== undefined && !same(result, last)) yield (last = result);
      await this.store.changed.after(rings, RECHECK_MILLIS, signal);
    }
  }

  /** From the tablet if it has those bytes, and otherwise from a replica whose field has that very file. */
  async file(hash: string, path: RecordKey & { field: string }, tag?: Tag): Promise<BlobPart> {
    const { store } = this;
    // The file is worth having even if it cannot be kept.
    const ignore = () => {};
    const kept = await store.files.read(hash);
    if (kept) {
      await store.files.noteUse(hash).catch(ignore);
      return kept;
    }
    const content = await this.#download(hash, path, tag);
    const blob = await content.blob();
    if (blob.size <= Math.min(MAX_FILE_BYTES, store.files.budgetBytes)) {
      const work = await store.files.storing(hash, await blob.arrayBuffer());
      await store.change(() => ({ work, takesRoom: true, isRelaxed: true })).catch(ignore);
      await store.locked(() => store.files.trimTo()).catch(ignore);
    }
    return blob;
  }

  async #refresh() {
    this.access.noticeRotation();
    await this.store.refresh();
    this.requireUnlocked();
  }

  /** A form may bring back a file that its user has since removed or replaced. That is a change, and is never left out. */
  #withoutUndoneFiles(write: Write, seen: Version): Write {
    if (!write.keptFiles) return write;
    const { body, basis } = this.store.shown(write).record;
    const ownTags = [...this.store.historyOf(write).values()].flatMap((part) => part.write.tags);
    const hasEditedSince =
      (basis.lastEdit ?? 0) > (write.basis.lastEdit ?? 0) ||
      ownTags.some((tag) => basis.tags.includes(tag) && !write.basis.tags.includes(tag));
    const isKept = (field: string) =>
      same(own(body, field), own(seen.record.body, field)) || (Object.hasOwn(body, field) && !hasEditedSince);
    return { ...write, keptFiles: write.keptFiles.filter(isKept) };
  }

  /** A delete of a record that the tablet has never fetched would remove nothing, and pass for delivered. */
  #requireKnownIfDeleted({ op, collection, id, basis }: Write) {
    const { wantedScope, synced } = this.store.header;
    const isIn = (scope: string[] = []) => covers(scope, collection, spanOfId(id));
    if (op !== "delete" || basis.tags.length || basis.lastEdit || isIn(synced?.scope)) return;
    throw isIn(wantedScope)
      ? new Refused(503, "Nothing was saved, because this tablet has yet to fetch the record that it is to delete.")
      : new Refused(421, "Nothing was saved, because a tablet can delete only the records in its scope.");
  }

  #seenBy(intents: Intent[]): Version {
    const key = intents[0]!;
    const given = intents.find(({ seen }) => seen !== undefined)?.seen;
    if (given === undefined) return this.seen.get(textOf(key)) ?? this.store.shown(key);
    return given ? { exists: true, record: given } : versionOf(key.id);
  }

  async #download(hash: string, path: RecordKey & { field: string }, tag?: Tag) {
    const isFollowed = ({ url }: Replica) => Number(url === this.store.header.synced?.url);
    let failure: Error | undefined;
    for (const { url, http } of this.replicas.toSorted((one, other) => isFollowed(other) - isFollowed(one))) {
      try {
        const file = new FileField(http, ticketUrls(http, url), path);
        const ifMatch = `"${hash}"`;
        const content = await inTime(DOWNLOAD_MILLIS, this.closing, (signal) => file.get({ tag, ifMatch, signal }));
        if (content) return content;
      } catch (error) {
        if (!(error instanceof NoAnswer || error instanceof Refused)) throw error;
        if (!isRefusal(error, 412)) failure ??= error;
      }
    }
    throw failure ?? new Refused(503, "No replica in reach has this version of the record's file.");
  }
}
