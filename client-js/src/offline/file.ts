import { own } from "../conflicts.js";
import { Refused } from "../errors.js";
import { requireKnown } from "../http.js";
import type { FileReference, Tag } from "../types.js";
import { intentOf, requireFitForPath } from "./changes.js";
import type { RecordKey } from "./edit.js";
import { covers, spanOfId } from "./ranges.js";
import { MAX_FILE_BYTES, referenceTo } from "./shelf.js";
import type { Tab } from "./tab.js";
import type { EditOptions } from "./types.js";

const ANY_BYTES = "application/octet-stream";

/** An address from `URL.createObjectURL` has the application's origin, so no file may pass for a page. */
const HARMLESS =
  /^(image\/(jpeg|png|gif|webp|avif|heic)|(audio|video)\/[\w-]+|text\/plain|application\/pdf)( *;[^,]*)?$/i;

export const harmlessBlob = (bytes: BlobPart | undefined, type: unknown) =>
  bytes === undefined ? undefined : new Blob([bytes], { type: HARMLESS.test(String(type)) ? String(type) : ANY_BYTES });

/** The file in one field of a record. */
export class OfflineFile<T> {
  readonly #tab: Tab;
  readonly #path: RecordKey & { field: string };

  constructor(tab: Tab, path: RecordKey & { field: string }) {
    requireFitForPath(path.field);
    this.#tab = tab;
    this.#path = path;
  }

  /** Queues up to 128 MiB. */
  async put(content: Blob | BufferSource, options: EditOptions<T> & { type?: string } = {}): Promise<void> {
    requireKnown(options, ["seen", "type"]);
    if (!(content instanceof Blob || content instanceof ArrayBuffer || ArrayBuffer.isView(content)))
      throw new TypeError("Nothing was saved, because a file must be a Blob or bytes.");
    const blob = content instanceof Blob ? content : new Blob([content]);
    const type = options.type || blob.type || ANY_BYTES;
    if (blob.size > MAX_FILE_BYTES)
      throw new RangeError("Nothing was saved, because a tablet's file may have 128 MiB.");
    if (!/^[!-~][ -~]{0,254}$/.test(type)) throw new TypeError("Nothing was saved, because a type is like image/jpeg.");
    return this.#tab.edit(async () => {
      const bytes = await blob.arrayBuffer();
      const reference = await referenceTo(bytes, type);
      const body = { [this.#path.field]: reference };
      return {
        intents: [intentOf({ ...this.#path, op: "patch", body, seen: options.seen })],
        file: { reference, bytes },
      };
    });
  }

  /**
   * Undefined if the field holds no file. One that the tablet has not kept needs a replica.
   *
   * @param options its `tag` picks a conflicting value
   */
  async get(options: { tag?: Tag } = {}): Promise<Blob | undefined> {
    requireKnown(options, ["tag"]);
    await this.#tab.ready();
    const { collection, id, field } = this.#path;
    const { readable } = this.#tab.store.header;
    if (readable && !covers(readable, collection, spanOfId(id)))
      throw new Refused(403, "The tablet's user may no longer read this record.");
    const { body, conflicts } = this.#tab.store.shown(this.#path).record;
    const rival = own(conflicts, field)?.find(({ tag }) => tag === options.tag);
    const { $file, type } = ((rival ? rival.value : own(body, field)) ?? {}) as Partial<FileReference>;
    if (typeof $file !== "string") return undefined;
    return harmlessBlob(await this.#tab.file($file, this.#path, options.tag), type);
  }
}
