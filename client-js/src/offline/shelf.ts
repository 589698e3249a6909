// The bytes of files, by their hashes. Unsent files are always kept, and the others within a budget.

import type { FileReference } from "../types.js";
import type { Database, Work } from "./database.js";
import { hex, sha256, type Vault } from "./vault.js";

/** WebCrypto takes a file in one piece, so it must fit in memory a few times over. */
export const MAX_FILE_BYTES = 128 << 20;

const MIN_CHUNK_BYTES = 1 << 10;
const MAX_CHUNK_BYTES = 256 << 10;

/** The reference that a replica will give these bytes. See docs/formats.md. */
export async function referenceTo(bytes: ArrayBuffer, type: string): Promise<FileReference> {
  const size = bytes.byteLength;
  const chunkBytes = Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, 2 ** (31 - Math.clz32(size >> 2))));
  const hashes = [];
  for (let at = 0; at < size; at += chunkBytes)
    hashes.push(await sha256(new Uint8Array(bytes, at, Math.min(chunkBytes, size - at))));
  const root = await sha256(await new Blob(hashes).arrayBuffer());
  return { $file: `sha256:${hex(await sha256(bytes))}`, bytes: size, type, root: hex(root) };
}

export class FileShelf {
  constructor(
    private readonly database: Database,
    private readonly vault: Vault,
    readonly budgetBytes: number,
    private readonly unsent: () => string[],
  ) {}

  async read(hash: string): Promise<ArrayBuffer | undefined> {
    const name = await this.vault.disguise(hash);
    const row = await (await this.database.read()).objectStore("files").get(name);
    return row && this.vault.open(await row.sealed.arrayBuffer());
  }

  /** So that it is the last to be dropped. */
  async noteUse(hash: string) {
    const name = await this.vault.disguise(hash);
    await this.database.note(async (tx) => {
      const row = await tx.objectStore("files").get(name);
      if (row) await tx.objectStore("files").put({ ...row, usedAtMillis: Date.now() });
    }, "relaxed");
  }

  async storing(hash: string, bytes: ArrayBuffer): Promise<Work> {
    const name = await this.vault.disguise(hash);
    const sealed = new Blob([await this.vault.seal(bytes)]);
    return (tx) => tx.objectStore("files").put({ name, sealed, usedAtMillis: Date.now() });
  }

  /** Drops the files that were used longest ago, and returns whether there were any. While no tab changes the queue. */
  async trimTo(bytes = this.budgetBytes): Promise<boolean> {
    const unsent = new Set(await Promise.all(this.unsent().map((hash) => this.vault.disguise(hash))));
    const dropped = (await (await this.database.read()).objectStore("files").getAll())
      .filter(({ name }) => !unsent.has(name))
      .sort((one, other) => other.usedAtMillis - one.usedAtMillis)
      .filter(({ sealed }) => (bytes -= sealed.size) < 0);
    if (dropped.length)
      await this.database.note((tx) => Promise.all(dropped.map(({ name }) => tx.objectStore("files").delete(name))));
    return dropped.length > 0;
  }
}
