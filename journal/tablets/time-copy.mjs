// Times an offline copy in Chromium. Run `npm run lint` in client-js first, and then `node time-copy.mjs 2000 200000`.
// "a row each" is the design that lost: one IndexedDB row for each record.

import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { Replica, TOKEN } from "../../client-js/build/replica.js";
import { chromium } from "../../client-js/node_modules/playwright-core/index.mjs";

const bundle = readFileSync(new URL("../../client-js/dist/tideline-client.js", import.meta.url));
const site = createServer(({ url }, answer) =>
  answer.setHeader("Content-Type", url === "/" ? "text/html" : "text/javascript").end(url === "/" ? "" : bundle),
);
await once(site.listen(0, "127.0.0.1").unref(), "listening");
const origin = `http://127.0.0.1:${site.address().port}`;
const depot = await new Replica("depot-1").start(`--allow-origin=${origin}`);
const profile = mkdtempSync(`${tmpdir()}/tideline-tablet-`);
const browser = await chromium.launchPersistentContext(profile, { executablePath: "/usr/bin/chromium" });

async function inPage([url, token, name]) {
  const { Tideline } = await import("/client.js");
  const millis = {};
  const time = async (what, runs, work) => {
    const all = [];
    for (let i = 0; i < runs; i++) {
      const start = performance.now();
      await work(i);
      all.push(performance.now() - start);
    }
    millis[what] = Number(all.sort((a, b) => a - b)[runs >> 1].toFixed(1));
  };
  const client = new Tideline({ url, token });
  let tablet, defects, lines;
  const open = async () => {
    tablet = await client.offline({ scope: [name], name });
    defects = tablet.collection(name);
    await defects.liveCount().next();
  };
  await time("fetch and parse alone", 3, async () => {
    const request = { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: `{"scope":["${name}"]}` };
    lines = (await (await fetch(`${url}/v1/sync`, request)).text()).trim().split("\n").map((line) => JSON.parse(line));
  });
  await time("first sync", 1, open);
  await time("open again", 3, () => tablet.close().then(open));
  const selector = { line: 12, status: "open", severity: { $gte: 4 } };
  const newest = { sort: [{ logged_at: "desc" }], limit: 50 };
  await time("get", 21, () => defects.get("L012.12"));
  await time("count of a range", 9, () => defects.count({ severity: { $gte: 4 } }));
  await time("one line's urgent, sorted", 9, () => defects.query({ selector, ...newest }));
  await time("newest 50 of all", 9, () => defects.query(newest));
  await time("queue an edit", 201, (i) => defects.put(`N${i}`, { severity: 1 }));
  await time("deliver the rest of 201", 1, async () => {
    for await (const { pending } of tablet.liveStatus()) if (!pending) break;
  });
  await tablet.close();

  const done = (target, event) => new Promise((resolve) => target.addEventListener(event, () => resolve(target.result)));
  const opening = indexedDB.open(`rows of ${name}`);
  opening.onupgradeneeded = () => opening.result.createObjectStore("rows", { keyPath: ["collection", "id"] });
  const db = await done(opening, "success");
  await time("a row each: store", 1, () => {
    const tx = db.transaction("rows", "readwrite", { durability: "relaxed" });
    for (const { record } of lines) if (record) tx.objectStore("rows").put(record);
    return done(tx, "complete");
  });
  await time("a row each: read all", 1, () => done(db.transaction("rows").objectStore("rows").getAll(), "success"));
  return millis;
}

try {
  const results = {};
  for (const count of process.argv.slice(2).map(Number)) {
    const collection = `defects-${count}`;
    for (let from = 0; from < count; from += 10_000) {
      const numbers = Array.from({ length: Math.min(10_000, count - from) }, (_, i) => from + i);
      await depot.client.batch(
        numbers.map((i) => ({
          op: "put",
          collection,
          id: `L${String(i % 20).padStart(3, "0")}.${i}`,
          body: {
            line: i % 20,
            status: i % 3 ? "fixed" : "open",
            severity: 1 + ((i % 7) % 5),
            km: (i % 997) / 10,
            note: `Cracked fishplate on the up line, bolt ${i}`,
            logged_at: new Date(1.7e12 + ((i * 7919) % count) * 60_000).toISOString(),
          },
        })),
      );
    }
    const page = await browser.newPage();
    await page.goto(origin);
    const millis = await page.evaluate(inPage, [`http://${depot.http}`, TOKEN, collection]);
    for (const [what, taken] of Object.entries(millis)) (results[what] ??= {})[count] = taken;
    await page.close();
  }
  console.table(results);
} finally {
  await browser.close();
  await depot.remove();
  rmSync(profile, { recursive: true });
}
