// The records as a replica showed them at a checkpoint. IndexedDB is slow for each row and fast for each byte, so it holds
// a log of the sync's lines, many to a page. Each tab replays that log into memory.

import type { SyncLine } from "../sync.js";
import type { Body, Stored } from "../types.js";
import type { Header, Reading, Writing } from "./database.js";

const PAGE_CHARS = 1 << 20;
const FEWEST_TO_COMPACT = 1000;

export class Copy {
  readonly #collections = new Map<string, Map<string, Stored<Body>>>();
  #firstPage = 0;
  #endPage = 0;

  recordsOf(collection: string): Map<string, Stored<Body>> {
    if (!this.#collections.has(collection)) this.#collections.set(collection, new Map());
    return this.#collections.get(collection)!;
  }

  newPages(tx: Reading, { firstPage }: Header): Promise<string[]> {
    return tx.objectStore("pages").getAll(IDBKeyRange.lowerBound(Math.max(firstPage, this.#endPage)));
  }

  /** Returns whether any record may have changed. */
  replay(pages: string[], { firstPage, endPage }: Header): boolean {
    if (firstPage !== this.#firstPage) this.#collections.clear();
    for (const line of pages.flatMap((page) => JSON.parse(page) as SyncLine[])) {
      if ("record" in line) {
        const { collection, ...record } = line.record;
        this.recordsOf(collection).set(record.id, record as Stored<Body>);
      } else if ("removed" in line) {
        this.recordsOf(line.removed.collection).delete(line.removed.id);
      }
    }
    const hasChanged = endPage !== this.#endPage;
    [this.#firstPage, this.#endPage] = [firstPage, endPage];
    return hasChanged;
  }

  /** The lines of a shorter log, if most of this one is outdated. */
  compacted({ lineCount, endPage }: Header): string[] | undefined {
    const collections = [...this.#collections];
    const count = collections.reduce((sum, [, records]) => sum + records.size, 0);
    if (endPage !== this.#endPage || lineCount < 2 * count + FEWEST_TO_COMPACT) return undefined;
    try {
      return collections.flatMap(([collection, records]) =>
        Array.from(records.values(), (record) => JSON.stringify({ record: { collection, ...record } })),
      );
    } catch {
      // Any writer can store a value that is too deep to print, and that must not stop the sync.
      return undefined;
    }
  }
}

export async function clearPages(tx: Writing, header: Header) {
  await tx.objectStore("pages").clear();
  header.firstPage = ++header.endPage;
  header.lineCount = 0;
}

export async function appendPages(tx: Writing, header: Header, lines: string[]) {
  for (let from = 0, to = 0; from < lines.length; from = to) {
    for (let chars = 0; to < lines.length && chars < PAGE_CHARS; to++) chars += lines[to]!.length;
    await tx.objectStore("pages").put(`[${lines.slice(from, to).join()}]`, header.endPage++);
  }
  header.lineCount += lines.length;
}
