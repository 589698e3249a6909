// @ts-check
// One tablet of check-history: the product's offline client, with IndexedDB in memory and a radio that fails.
// Its arguments are the folder client-js, a collection, and its replicas' URLs. It answers each line of its input with one line.

import { createRequire } from "node:module";
import { createInterface } from "node:readline";

const [client, collection, url, ...otherUrls] = process.argv.slice(2);
createRequire(`${client}/`)("fake-indexeddb/auto");
const { Tideline } = await import(`${client}/dist/index.js`);

/** @type {{ inRange: string[], losing: number }} */
let radio = { inRange: [], losing: 0 };
let lostAnswers = 0;
/** @type {Map<string, AbortController>} */
const links = new Map();
/** @type {Map<string, number>} how often each edit has been saved, by its receipt */
const saves = new Map();

/** @param {typeof radio} next */
function tune(next) {
  radio = next;
  for (const [origin, link] of links) if (!radio.inRange.includes(origin) && links.delete(origin)) link.abort(new TypeError("out of range"));
  for (const origin of radio.inRange) if (!links.has(origin)) links.set(origin, new AbortController());
}

/**
 * After half of the lost answers the replica is out of range, so that the edit goes to another.
 * @param {Request} request
 */
async function fetchByRadio(request) {
  const { origin, pathname, searchParams } = new URL(request.url);
  const link = links.get(origin);
  if (!link) throw new TypeError("out of range");
  const either = new AbortController();
  for (const signal of [request.signal, link.signal]) signal.addEventListener("abort", () => either.abort(request.signal.reason ?? signal.reason));
  const answer = await fetch(request, { signal: either.signal });
  const receipt = searchParams.get("receipt");
  if (receipt && answer.ok) saves.set(receipt, (saves.get(receipt) ?? 0) + 1);
  if (request.method === "GET" || pathname === "/v1/sync" || Math.random() >= radio.losing) return answer;
  await answer.arrayBuffer();
  if (++lostAnswers % 2) tune({ ...radio, inRange: radio.inRange.filter((other) => other !== origin) });
  throw new TypeError("the answer was lost");
}

const open = () => new Tideline({ url, fetch: fetchByRadio }).offline({ scope: [collection], otherUrls });
let tablet = await open();

/** @type {Record<string, (...words: any[]) => unknown>} */
const orders = {
  tune,
  async reload() {
    await tablet.close();
    tablet = await open();
  },
  edit: (method, ...words) => tablet.collection(collection)[method](...words),
  async report() {
    const records = [];
    for await (const record of tablet.collection(collection).scan({ allowPartial: true })) records.push(record);
    const saved_twice = [...saves.values()].filter((times) => times > 1).length;
    return { status: await tablet.status(), set_aside: await tablet.setAside(), lost_answers: lostAnswers, saved_twice, records };
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [order, ...words] = JSON.parse(line);
  console.log(JSON.stringify((await orders[order](...words)) ?? null));
}
process.exit();
