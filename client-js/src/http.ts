import createClient, { type Client, createQuerySerializer } from "openapi-fetch";
import { noteAsRead } from "./conflicts.js";
import { failureOfFetch, NoAnswer, Refused } from "./errors.js";
import type { paths } from "./schema.js";
import type { PartialOptions, RangeOptions, ReadOptions, State } from "./types.js";

export interface Connection {
  /** Such as `http://localhost:7400`. */
  url: string;
  /** A function is asked before each call, so that the token can be rotated. */
  token?: string | (() => string | Promise<string>);
  /** In place of the global one, for example to trust a fleet's own certificate authority in Node. */
  fetch?: (request: Request) => Promise<Response>;
  /**
   * Whether feeds and live queries use WebSockets. In a browser they do, since six streams would otherwise take all its
   * connections and block every write. Elsewhere it is off, as there is no such limit and no gain was measured. Turn it on
   * there if something between you and the replica limits connections. See journal/browsers.md.
   */
  webSockets?: boolean;
}

/** The API as the OpenAPI file has it, so that the compiler checks every path, parameter and answer. */
export type Http = Client<paths>;

interface Dispatcher {
  dispatch(options: object, handler: object): boolean;
}

/** Where Node's `fetch` keeps its connections, once it has been loaded. A program may have put its own there. */
const NODE_DISPATCHER = Symbol.for("undici.globalDispatcher.1");

/** Node's `fetch` gives up after five minutes of silence, which a long `timeout` or a large scan may need. */
function fetchWithoutLimit(request: Request): Promise<Response> {
  const shared = (globalThis as { [NODE_DISPATCHER]?: Dispatcher })[NODE_DISPATCHER];
  const dispatcher: Dispatcher | undefined = shared && {
    dispatch: (options, handler) => shared.dispatch({ ...options, headersTimeout: 0, bodyTimeout: 0 }, handler),
  };
  return fetch(request, { dispatcher } as RequestInit);
}

export function connect({ url, token, fetch = fetchWithoutLimit }: Connection): Http {
  // Older replicas let a browser keep their answers, and show them again after its Back button.
  const http = createClient<paths>({ baseUrl: url, fetch, cache: "no-store" });
  http.use({
    async onRequest({ request }) {
      const secret = typeof token === "function" ? await token() : token;
      if (secret) request.headers.set("Authorization", `Bearer ${secret}`);
    },
  });
  return http;
}

/** The answer to a call that succeeded. Otherwise it throws `Refused`, `NoAnswer`, or the reason of an aborted signal. */
export async function answerTo<T>(
  call: Promise<{ data?: T; error?: unknown; response: Response }>,
  signal?: AbortSignal,
): Promise<{ data: T; response: Response }> {
  const { data, error, response } = await call.catch((cause) => {
    signal?.throwIfAborted();
    throw failureOfFetch(cause);
  });
  // A proxy may have passed a write on before it failed, and its 404 or its empty 200 says nothing of any record.
  const state = response.headers.get("Tideline-State") as State | null;
  if (!state) throw new NoAnswer(`something else did, with HTTP ${response.status}`);
  // A browser takes the end of a connection for the end of the headers. Every real answer has a body, unless
  // it is an empty file, or says that a file has not changed.
  const isEmptyFile = response.headers.get("Content-Length") === "0" && response.headers.has("ETag");
  if (!(response.ok ? data || isEmptyFile : error || response.status === 304))
    throw new NoAnswer("the answer was cut short");
  if (!response.ok) {
    const detail = (error as { detail?: string } | undefined)?.detail ?? `HTTP ${response.status}`;
    throw new Refused(response.status, detail, state);
  }
  return { data: data as T, response };
}

/** An address that needs no header, and works for one minute. */
export type TicketUrl = (path: string, query: object | undefined, signal?: AbortSignal) => Promise<URL>;

export const ticketUrls =
  (http: Http, replicaUrl: string): TicketUrl =>
  async (path, query, signal) => {
    const { ticket } = (await answerTo(http.POST("/v1/tickets", { signal }), signal)).data;
    const url = new URL(replicaUrl.replace(/\/$/, "") + path, globalThis.location?.href);
    url.search = createQuerySerializer()({ ...query, ticket });
    return url;
  };

/** Left out unless it is wanted, since older replicas refuse it. */
export const allowing = ({ allowPartial }: PartialOptions) => ({ allow_partial: allowPartial || undefined });

/** The compiler does not see plain JavaScript, nor a spread, and a misspelt condition or wait would be none. */
export function requireKnown(options: object, known: readonly string[]) {
  const unknown = Object.keys(options).find((name) => !known.includes(name));
  if (unknown !== undefined) throw new TypeError(`Nothing was sent, because this call has no option "${unknown}".`);
}

/** @param others the call's options beside those of every read */
export function waiting(options: ReadOptions, ...others: string[]) {
  requireKnown(options, ["waitFor", "timeout", "allowPartial", "signal", ...others]);
  return { wait_for: options.waitFor, timeout: options.timeout, ...allowing(options) };
}

/** As `waiting`, for a call that reads many records. */
export const ranging = (options: RangeOptions, ...others: string[]) => ({
  within: options.within,
  ...waiting(options, "within", ...others),
});

/** A stream that has begun goes on in a tunnel, so it does not wait for `current` again when it reconnects. */
export const waitingToOpen = (wait: ReturnType<typeof ranging>, lastEventId: string | undefined) =>
  lastEventId !== undefined && wait.wait_for === "current"
    ? { ...wait, wait_for: undefined, timeout: undefined }
    : wait;

/** The records of one page after another. Each page is read at one instant, but not all at the same. */
export async function* paged<T>(
  page: (after?: string) => Promise<{ data: { records: T[]; next: string | null } }>,
  after?: string,
): AsyncGenerator<T, void> {
  do {
    const { data } = await page(after);
    noteAsRead(data.records);
    yield* data.records;
    after = data.next ?? undefined;
  } while (after !== undefined);
}
