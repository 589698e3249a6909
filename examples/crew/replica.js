// The replica on this train, called with nothing but what a browser has built in.

const RETRY_MILLIS = 1000;
const PATIENCE_MILLIS = 15_000;

/** A replica says something every five seconds, and `current` may outlast a cut by ten. */
export const DOUBT_MILLIS = 7000;

/** Whoever serves this page says where the replica is, and what token it takes if it needs one. */
const { url, token } = await (await fetch("replica.json")).json();

/** The replica said no, and has changed nothing. After any other error, a write may have been saved. */
export class Refusal extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export const call = async (method, path, body) => parse(await (await send(method, path, body)).text());

const mayBeRounded = (value) => typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER;

/** Large numbers keep their digits if the browser allows, since settling a conflict writes back what was read. */
export function parse(text) {
  try {
    return JSON.parse(text, (_, value, context) => (mayBeRounded(value) ? JSON.rawJSON(context.source) : value));
  } catch {
    // An older browser has no raw JSON, and a very deep value overflows the stack of a reviver.
    return JSON.parse(text);
  }
}

function unrounded(_, value) {
  if (mayBeRounded(value)) throw new Refusal("This page would round so large a number.");
  return value;
}

/**
 * A train with a new disk may lack any defect until it has met a depot, and says 503 unless it is asked like this. The
 * crew must be able to work meanwhile, and the page says that its list is incomplete.
 */
export const evenIfPartial = (path, parameters) => `${path}?${new URLSearchParams({ ...parameters, allow_partial: true })}`;

/** For an answer whose headers matter. */
export async function send(method, path, body) {
  const sentMillis = Date.now();
  const answer = await fetch(`${url}/v1/${path}`, {
    method,
    cache: "no-store",
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      // A browser resends a request, unseen, if its connection is reset. The replica knows the copy by its key.
      ...(path.startsWith("batch") && { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") }),
    },
    body: body && JSON.stringify(body, unrounded),
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  // A proxy may have passed the request on, and a replica that has failed may have saved it.
  if (!answer.headers.has("Tideline-State") || answer.status === 500) throw new Error(`HTTP ${answer.status}`);
  if (answer.ok) return answer;
  const { detail } = await answer.json();
  // This may be the refusal of a copy, by a replica that has forgotten that it saved the original.
  if (Number(answer.headers.get("Tideline-Keys-Kept-Millis") ?? Infinity) <= Date.now() - sentMillis) throw new Error(detail);
  throw new Refusal(detail, answer.status);
}

/**
 * Calls `show` with a query's result, now and whenever it changes, and `lose` when the last one may be out of date.
 * If it then turns out not to be, it is shown again.
 * Returns a function that stops it.
 *
 * It uses a WebSocket, because each EventSource would take one of the six connections that a browser allows to a host,
 * over all its tabs, and the sixth would leave none for writes.
 */
export function watch(query, show, lose) {
  let socket;
  let timer;
  let doubtTimer;
  let stopped = false;
  let silenceMillis = PATIENCE_MILLIS;
  const close = () => {
    clearTimeout(timer);
    clearTimeout(doubtTimer);
    if (socket) Object.assign(socket, { onmessage: null, onclose: null }).close();
  };
  const retry = () => {
    if (stopped) return;
    close();
    lose();
    timer = setTimeout(open, RETRY_MILLIS);
  };
  // A WebSocket cannot send the token. It takes a ticket instead, and a new one each time, since they soon expire.
  const open = () =>
    call("POST", "tickets").then(({ ticket }) => {
      if (stopped) return;
      const path = evenIfPartial("query/live", { q: JSON.stringify(query), ticket });
      const read = resultReader();
      socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/${path}`);
      socket.binaryType = "arraybuffer";
      socket.onclose = retry;
      // A machine that loses power closes nothing. One that runs says something every five seconds, between queries.
      socket.onmessage = (message) => {
        clearTimeout(timer);
        timer = setTimeout(retry, silenceMillis);
        clearTimeout(doubtTimer);
        doubtTimer = setTimeout(lose, DOUBT_MILLIS);
        const result = read(message);
        if (result) show(result);
      };
      // So if even the first answer is late, the query may just be slow.
      timer = setTimeout(() => {
        silenceMillis *= 2;
        retry();
      }, silenceMillis);
    }, retry);
  open();
  return () => {
    stopped = true;
    close();
  };
}

/**
 * Binary messages are pieces of an event stream, cut anywhere. A text message is a refusal. The reader gives the last
 * result whenever one has come, or a comment, which says that it still holds.
 */
function resultReader() {
  const decoder = new TextDecoder();
  let partialLine = "";
  let result;
  return ({ data }) => {
    if (typeof data === "string") throw new Error(JSON.parse(data).detail);
    const lines = decoder.decode(data, { stream: true }).split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop();
    for (const line of lines) if (line.startsWith("data:")) result = parse(line.slice("data:".length));
    return lines.some((line) => /^(data)?:/.test(line)) ? result : undefined;
  };
}
