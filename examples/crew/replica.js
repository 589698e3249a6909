// The replica on this train, called with nothing but what a browser has built in.

const RETRY_MILLIS = 1000;
const PATIENCE_MILLIS = 15_000;

/** Whoever serves this page says where the replica is, and what token it takes if it needs one. */
const { url, token } = await (await fetch("replica.json")).json();

/** The replica said no, and has changed nothing. After any other error, a write may have been saved. */
export class Refusal extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export const call = async (method, path, body) => (await send(method, path, body)).json();

/**
 * A train with a new disk may lack any defect until it has met a depot, and says 503 unless it is asked like this. The
 * crew must be able to work meanwhile, and the page says that its list is incomplete.
 */
export const evenIfPartial = (path, parameters) => `${path}?${new URLSearchParams({ ...parameters, allow_partial: true })}`;

/** For an answer whose headers matter. */
export async function send(method, path, body) {
  const answer = await fetch(`${url}/v1/${path}`, {
    method,
    cache: "no-store",
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  // A proxy may have passed the request on, and a replica that has failed may have saved it.
  if (!answer.headers.has("Tideline-State") || answer.status === 500) throw new Error(`HTTP ${answer.status}`);
  if (answer.ok) return answer;
  throw new Refusal((await answer.json()).detail, answer.status);
}

/**
 * Calls `show` with a query's result, now and whenever it changes, and `lose` when the last one may be out of date.
 * Returns a function that stops it.
 *
 * It uses a WebSocket, because each EventSource would take one of the six connections that a browser allows to a host,
 * over all its tabs, and the sixth would leave none for writes.
 */
export function watch(query, show, lose) {
  let socket;
  let timer;
  let stopped = false;
  let silenceMillis = PATIENCE_MILLIS;
  const close = () => {
    clearTimeout(timer);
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
      const read = resultReader(show);
      socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/${path}`);
      socket.binaryType = "arraybuffer";
      socket.onclose = retry;
      // A machine that loses power closes nothing. One that runs says something every five seconds, between queries.
      socket.onmessage = (message) => {
        clearTimeout(timer);
        timer = setTimeout(retry, silenceMillis);
        read(message);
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

/** Binary messages are pieces of an event stream, cut anywhere. A text message is a refusal. */
function resultReader(show) {
  const decoder = new TextDecoder();
  let partialLine = "";
  return ({ data }) => {
    if (typeof data === "string") throw new Error(JSON.parse(data).detail);
    const lines = decoder.decode(data, { stream: true }).split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop();
    for (const line of lines) if (line.startsWith("data:")) show(JSON.parse(line.slice("data:".length)));
  };
}
