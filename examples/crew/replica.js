// The replica on this train, called with nothing but what a browser has built in.

const RETRY_MILLIS = 1000;
const PATIENCE_MILLIS = 15_000;

/** Whoever serves this page says where the replica is, and what token it takes if it needs one. */
const { url, token } = await (await fetch("replica.json")).json();

export const call = async (method, path, body) => (await send(method, path, body)).json();

/** For an answer whose headers matter. */
export async function send(method, path, body) {
  const answer = await fetch(`${url}/v1/${path}`, {
    method,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  if (!answer.ok) throw new Error((await answer.json()).detail);
  return answer;
}

/** Calls `show` with a query's result, now and whenever it changes. Returns a function that stops it. */
export function watch(query, show) {
  let source;
  let stopped = false;
  const retry = () => {
    source?.close();
    setTimeout(open, RETRY_MILLIS);
  };
  // EventSource cannot send the token. It takes a ticket instead, and a new one each time, since they soon expire.
  const open = () =>
    call("POST", "tickets").then(({ ticket }) => {
      if (stopped) return;
      source = new EventSource(`${url}/v1/query/live?${new URLSearchParams({ q: JSON.stringify(query), ticket })}`);
      source.addEventListener("result", (event) => show(JSON.parse(event.data)));
      source.onerror = retry;
    }, () => stopped || retry());
  open();
  return () => {
    stopped = true;
    source?.close();
  };
}
