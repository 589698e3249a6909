import { isMissing, NoAnswer } from "./errors.js";
import { answerTo, type Http, requireKnown, type TicketUrl, waiting } from "./http.js";
import type { Bytes } from "./streams.js";
import type { FileReference, ReadOptions, Saved, Tag, WriteOptions } from "./types.js";
import { isOnPeer, MERGE_OPTIONS, sendOnce, waitingToWrite } from "./writes.js";

const PATH = "/v1/records/{collection}/{id}/files/{field}";

/** The conditions are on the record, as for any write. With `waitFor: "peer"`, the peer must have the bytes too. */
export interface UploadOptions extends WriteOptions {
  /** Such as `image/jpeg`. The default is a `Blob`'s own type. */
  type?: string;
}

/** `timeout` also bounds the wait for the first bytes, if the replica must fetch them from a peer. */
export interface FileOptions extends ReadOptions {
  /** Picks a conflicting value. */
  tag?: Tag;
}

export interface DownloadOptions extends FileOptions {
  /** The first byte and the last, which is inclusive. */
  range?: readonly [number, number?];
  /** Gives the whole file in place of the range, unless it still has this `etag`. */
  ifRange?: string;
  /** Refused with 412 unless the file has this `etag`. */
  ifMatch?: string;
  /** Refused with 304 if the file still has this `etag`. */
  ifNoneMatch?: string;
}

/** Read either `stream` or `blob()`, once. Both fail if the bytes are cut short. */
export interface FileContent {
  type: string;
  /** Of these bytes, which may be a part of the file. NaN if a proxy compresses the answer of a replica of 0.5.0. */
  size: number;
  isPart: boolean;
  /** The file's hash, in quotes. */
  etag: string;
  stream: Bytes;
  blob(): Promise<Blob>;
}

/** The file in one field of a record. The record holds a reference, and the bytes travel apart, to the replicas that ask. */
export class FileField {
  readonly #http: Http;
  readonly #ticketUrl: TicketUrl;
  readonly #path: { collection: string; id: string; field: string };

  constructor(http: Http, ticketUrl: TicketUrl, path: { collection: string; id: string; field: string }) {
    const lost = [path.id, path.field].find((part) => ["", ".", ".."].includes(part));
    if (lost !== undefined) throw new RangeError(`fetch cannot put "${lost}" in a path`);
    this.#http = http;
    this.#ticketUrl = ticketUrl;
    this.#path = path;
  }

  /** Sends the bytes, and then sets the field. In Node, `fs.openAsBlob` gives a `Blob` of any size without reading it. */
  async put(content: Blob | BufferSource, options: UploadOptions = {}): Promise<Saved & { file: FileReference }> {
    requireKnown(options, [
      ...MERGE_OPTIONS,
      "idempotencyKey",
      "keyCreated",
      "resolves",
      "replaces",
      "ifMatch",
      "ifNoneMatch",
      "type",
    ]);
    const { merge, resolves, ifMatch, ifNoneMatch, signal } = options;
    if ("ifMatch" in options && typeof ifMatch !== "string")
      throw new TypeError("Nothing was sent, because there is no ETag to match.");
    // Anything else would be saved as a text such as "[object Object]".
    if (!(content instanceof Blob || content instanceof ArrayBuffer || ArrayBuffer.isView(content)))
      throw new TypeError("Nothing was sent, because a file must be a Blob or bytes.");
    const blob = content instanceof Blob ? content : new Blob([content]);
    // An empty list would be left out of the query, and the write would then replace what is shown.
    const replaces = options.replaces && [options.replaces.join(",")];
    const query = { merge, resolves, replaces, ...waitingToWrite(options) };
    const { data, response } = await sendOnce(this.#http, options, (key) =>
      this.#http.PUT(PATH, {
        params: { path: this.#path, query, header: { ...key, "If-Match": ifMatch, "If-None-Match": ifNoneMatch } },
        headers: { "Content-Type": options.type || blob.type || "application/octet-stream" },
        body: "",
        bodySerializer: () => blob,
        signal,
      }),
    );
    return { ...data, onPeer: isOnPeer(options, response) };
  }

  /** Undefined if the field holds no file. While no replica with the bytes is in reach, it is refused with 503. */
  async get(options: DownloadOptions = {}): Promise<FileContent | undefined> {
    const { tag, range, ifRange, ifMatch, ifNoneMatch, signal } = options;
    const query = { tag, ...waiting(options, "tag", "range", "ifRange", "ifMatch", "ifNoneMatch") };
    const header = {
      Range: range && `bytes=${range[0]}-${range[1] ?? ""}`,
      "If-Range": ifRange,
      "If-Match": ifMatch,
      "If-None-Match": ifNoneMatch,
    };
    try {
      const call = this.#http.GET(PATH, { params: { path: this.#path, query, header }, parseAs: "stream", signal });
      return contentOf((await answerTo(call, signal)).response, signal);
    } catch (error) {
      if (isMissing(error)) return undefined;
      throw error;
    }
  }

  /**
   * An address for an `<img>` or a link, which works for one minute. Prefer it to `URL.createObjectURL`, which would let an
   * uploaded page run in your application's origin.
   */
  async url(options: FileOptions = {}): Promise<string> {
    const path = PATH.replace(/\{(\w+)\}/g, (_, part: "collection" | "id" | "field") =>
      encodeURIComponent(this.#path[part]),
    );
    return (await this.#ticketUrl(path, { tag: options.tag, ...waiting(options, "tag") }, options.signal)).href;
  }
}

const contentOf = (response: Response, signal?: AbortSignal): FileContent => ({
  type: response.headers.get("Content-Type")!,
  size: Number(response.headers.get("Tideline-File-Bytes") ?? response.headers.get("Content-Length") ?? NaN),
  isPart: response.status === 206,
  etag: response.headers.get("ETag")!.replace(/^W\//, ""),
  stream: response.body ?? new Blob().stream(),
  blob: () =>
    response.blob().catch((cause: unknown) => {
      signal?.throwIfAborted();
      throw new NoAnswer(cause);
    }),
});
