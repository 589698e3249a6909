// Answers that are read as they come. An event stream can be opened in two ways, which give the same bytes.

import { NoAnswer, Refused } from "./errors.js";
import { answerTo, type Http, type TicketUrl } from "./http.js";
import type { operations } from "./schema.js";

/** A WebSocket cannot make its sender wait. So it is closed with this much unread, and reopened once that is read. */
const MAX_UNREAD_BYTES = 16 << 20;

export type Bytes = ReadableStream<Uint8Array<ArrayBuffer>>;

type Target =
  | { path: "/v1/changes"; query: operations["followChanges"]["parameters"]["query"] }
  | { path: "/v1/query/live"; query: operations["liveQuery"]["parameters"]["query"] };

export type OpenStream = (target: Target, signal: AbortSignal) => Promise<Bytes>;

export const overFetch =
  (http: Http): OpenStream =>
  async ({ path, query }, signal) =>
    (await answerTo(http.GET(path, { params: { query }, parseAs: "stream", signal }), signal)).data!;

/** A browser allows six HTTP/1.1 connections to a host, over all its tabs, and does not count these among them. */
export const overWebSocket =
  (ticketUrl: TicketUrl): OpenStream =>
  async ({ path, query }, signal) => {
    const url = await ticketUrl(path, query, signal);
    signal.throwIfAborted();
    url.protocol = url.protocol.replace("http", "ws");
    return bytesOf(new WebSocket(url), signal);
  };

/** The body of a long answer. Reading it throws `NoAnswer` if it is cut short. */
export async function download(
  call: Promise<{ data?: Bytes | null; error?: unknown; response: Response }>,
  signal?: AbortSignal,
): Promise<Bytes> {
  const saysItIsEmpty = (response: Response) => response.headers.get("Content-Length") === "0";
  // The library gives no stream for such an answer, which the export of no records is.
  const filled = call.then((answer) =>
    saysItIsEmpty(answer.response) ? { ...answer, data: new Blob().stream() } : answer,
  );
  const { data, response } = await answerTo(filled, signal);
  const reader = data!.getReader();
  // A browser takes the end of a connection for the end of the headers, and then gives an empty body.
  let mayEnd = saysItIsEmpty(response);
  return new ReadableStream({
    async pull(controller) {
      const piece = await reader.read().catch(cutShort(signal));
      if (piece.done) {
        if (!mayEnd) throw new NoAnswer("the answer was cut short");
        controller.close();
      } else {
        mayEnd = true;
        controller.enqueue(piece.value);
      }
    },
    cancel: (reason) => reader.cancel(reason),
  });
}

const cutShort =
  (signal?: AbortSignal) =>
  (cause: unknown): never => {
    signal?.throwIfAborted();
    throw cause instanceof NoAnswer ? cause : new NoAnswer(cause);
  };

/** The lines of an answer in which every line ends with a line feed. */
export async function* linesOf(bytes: Bytes, signal?: AbortSignal): AsyncGenerator<string, void> {
  const text = bytes.pipeThrough(new TextDecoderStream(), { signal }).getReader();
  const read = () => text.read().catch(cutShort(signal));
  let partial = "";
  try {
    for (let piece = await read(); !piece.done; piece = await read()) {
      const lines = piece.value.split("\n");
      lines[0] = partial + lines[0];
      partial = lines.pop()!;
      yield* lines;
    }
  } finally {
    // This fails only if the reading has, which is reported already.
    await text.cancel().catch(() => {});
  }
  if (partial) throw new NoAnswer("the answer was cut short");
}

function bytesOf(socket: WebSocket, signal: AbortSignal): Bytes {
  const close = () => {
    socket.onmessage = socket.onclose = socket.onerror = null;
    socket.close();
  };
  signal.addEventListener("abort", close);
  socket.binaryType = "arraybuffer";
  const start = (stream: ReadableStreamDefaultController<Uint8Array<ArrayBuffer>>) => {
    // In Node 20, a socket that fails to open never closes.
    socket.onclose = socket.onerror = () => {
      close();
      stream.close();
    };
    socket.onmessage = ({ data }) => {
      if (typeof data === "string") {
        const { status, detail } = JSON.parse(data) as { status: number; detail: string };
        close();
        // A ticket lapses with a restart, or any change of the tokens. A token that is withdrawn gets no new one.
        stream.error(status === 401 ? new NoAnswer(detail) : new Refused(status, detail));
      } else if (stream.desiredSize! < 0) {
        close();
        stream.close();
      } else {
        stream.enqueue(new Uint8Array(data));
      }
    };
  };
  return new ReadableStream(
    { start, cancel: close },
    new ByteLengthQueuingStrategy({ highWaterMark: MAX_UNREAD_BYTES }),
  );
}
