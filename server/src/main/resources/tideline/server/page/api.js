// Calls to the replica that served the page.

import { byId } from "./dom.js";

const PATIENCE_MILLIS = 15_000;
const BATCH = "v1/batch";
const DEEPEST = 200;
const TOO_DEEP = "… too deep to show here …";

/** Whether anything on the page came by the present token. */
let hasRead = false;

/** The replica answered with an error, as opposed to not answering. */
export class Refusal extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export async function get(path, parameters = {}) {
  return JSON.parse(await call(withQuery(path, parameters)));
}

/** As get, but numbers keep their spelling: resolving a conflict must not round the value that is chosen. */
export async function getExactly(path, parameters) {
  return pageOf(await send(withQuery(path, parameters)));
}

/** With `scope`, if it covers only some ranges. */
async function pageOf(answer) {
  const scope = decodeURIComponent(answer.headers.get("Tideline-Scope") ?? "*");
  return { ...parseRecords(await answer.text()), scope: scope === "*" ? undefined : scope };
}

/** A record, and the ETag with which a write can be made conditional on it. */
export async function getRecord(collection, id) {
  if (id === "." || id === "..") throw new Refusal("A browser cannot ask for this id. Use the command line.");
  const answer = await send(`v1/records/${collection}/${encodeURIComponent(id)}`);
  // A proxy that compresses marks an ETag as weak, and it would then match nothing.
  return { ...parseRecords(await answer.text()), etag: answer.headers.get("ETag")?.replace(/^W\//, "") };
}

export async function postExactly(path, body) {
  return pageOf(await send(path, { method: "POST", body }, { "Content-Type": "application/json" }));
}

const parseExactly = (text) =>
  JSON.parse(text, (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value));

const parseRecords = (text) => parseExactly(withoutDepths(text));

/** A replica takes values of any depth, and one that overflows the browser's stack would hide its whole page. */
function withoutDepths(text) {
  let depth = 0;
  return text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^"[\]{}]+/g, (token) => {
    if ((token === "[" || token === "{") && ++depth === DEEPEST) return JSON.stringify(TOO_DEEP);
    const isShown = depth < DEEPEST;
    if (token === "]" || token === "}") depth--;
    return isShown ? token : "";
  });
}

/** Goes through the batch call, since a browser would tidy an id such as ".." out of a path. */
export async function write(edit) {
  if (!JSON.rawJSON) throw new Refusal("This browser would round large numbers. Use a newer one, or the command line.");
  if (JSON.stringify(edit).includes(TOO_DEEP)) throw new Refusal("That value is not shown whole. Use the command line.");
  // A browser resends a request, unseen, if its connection is reset. The replica knows the copy by its key.
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  await call(BATCH, { method: "POST", body: `${JSON.stringify(edit)}\n` }, { "Content-Type": "application/x-ndjson", "Idempotency-Key": key });
}

export function onSignIn(action) {
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", byId("token").value.trim());
    byId("sign-in").reset();
    byId("sign-in").hidden = true;
    if (hasRead) location.reload();
    else action();
  };
}

function withQuery(path, parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return `${path}?${given.map(([name, value]) => `${name}=${encodeURIComponent(value)}`).join("&")}`;
}

const call = async (...request) => (await send(...request)).text();

async function send(url, request = {}, headers = {}, sentMillis = Date.now()) {
  const token = sessionStorage.getItem("token");
  const answer = await fetch(url, {
    ...request,
    headers: token ? { ...headers, Authorization: `Bearer ${token}` } : headers,
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  });
  if (!answer.headers.has("Tideline-State")) throw new Error(`Something other than the replica answered, with HTTP ${answer.status}.`);
  hasRead ||= answer.ok;
  if (answer.ok) return answer;
  if (answer.status === 401 && hasRead) location.reload();
  if (answer.status === 401) askForToken(token ? "This replica does not know that token, or it has expired." : "This replica needs a token.");
  if (answer.status === 403 && url === BATCH) askForToken("That token may not do this. Enter one that may write.");
  const { detail } = await answer.json();
  // This may be the refusal of a copy, by a replica that has forgotten that it saved the original.
  if (Number(answer.headers.get("Tideline-Keys-Kept-Millis") ?? Infinity) <= Date.now() - sentMillis) throw new Error(detail);
  // A disk that may lack keys names itself, and by the check above no other disk has got this one.
  const disk = answer.headers.get("Tideline-Disk-Id");
  if (disk && !headers["Tideline-Disk-Id"]) return send(url, request, { ...headers, "Tideline-Disk-Id": disk }, sentMillis);
  throw new Refusal(detail, answer.status);
}

function askForToken(reason) {
  byId("sign-in-reason").textContent = reason;
  byId("sign-in").hidden = false;
}
