// Times a tablet's copy in Chromium, with its profile on disk: `npm run bench [RECORDS]`.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { chromium, type Page } from "playwright-core";
import { executablePath, serve } from "./chromium.js";
import { Replica, TOKEN } from "./replica.js";

const RECORDS = Number(process.argv[2] ?? 100_000);
const STARTS = 7;
const EDITS = 200;
const KINDS = ["crack in the rail head", "loose fishplate", "blocked drain", "worn pad", "branch near the wire"];
const URGENT = {
  selector: { line: 12, status: "open", severity: { $gte: 4 } },
  sort: [{ logged_at: "desc" }],
  limit: 50,
} as const;

const pick = (bound: number) => Math.floor(Math.random() * bound);

function defect() {
  const line = Math.floor(40 * Math.random() ** 2);
  const body = {
    line,
    km: pick(4000) / 10,
    status: pick(3) ? "open" : "fixed",
    severity: 1 + pick(5),
    logged_at: new Date(1.76e12 + pick(3e10)).toISOString(),
    crew: `crew-${pick(300)}`,
    note: `${KINDS[pick(KINDS.length)]} by sleeper ${pick(100_000)}, seen from the ${pick(2) ? "cab" : "track"}`,
  };
  return { op: "put", collection: "defects", id: `L${line}.${crypto.randomUUID()}`, body } as const;
}

const origin = await serve("");
const depot = await new Replica("depot-1").start(`--allow-origin=${origin}`);
const profile = mkdtempSync(join(tmpdir(), "tideline-tablet-"));

/** Each in a browser that has just started. */
async function inNewBrowser<T>(work: (tab: Page) => Promise<T>): Promise<T> {
  const browser = await chromium.launchPersistentContext(profile, { executablePath });
  try {
    const tab = await browser.newPage();
    await tab.goto(origin);
    return await work(tab);
  } finally {
    await browser.close();
  }
}

/** From before the client is loaded. */
const openAndAsk = (tab: Page, url: string) =>
  tab.evaluate(
    async ({ url, token, query }) => {
      const start = performance.now();
      const { Tideline } = await import("tideline-client");
      await import("/dist/offline/offline.js" as string);
      const loading = performance.now() - start;
      const tablet = await new Tideline({ url, token }).offline({ scope: ["defects"], key: new Uint8Array(32) });
      Object.assign(window, { tablet, jobs: tablet.collection("defects") });
      const { records } = (await jobs.live(query).next()).value!;
      const answered = performance.now();
      await jobs.query(query);
      const again = performance.now() - answered;
      return { millis: answered - start, loading, again, ids: records.map(({ id }) => id), count: await jobs.count() };
    },
    { url, token: TOKEN, query: URGENT },
  );

const summary = (all: number[]) => {
  const [least, median, most] = [0, all.length >> 1, -1].map((at) =>
    all
      .toSorted((a, b) => a - b)
      .at(at)!
      .toFixed(),
  );
  return `${median} ms (${least} to ${most})`;
};

try {
  for (let left = RECORDS; left > 0; left -= 10_000)
    await depot.client.batch(Array.from({ length: Math.min(left, 10_000) }, defect));
  const defects = depot.client.collection("defects");
  const expected = { ids: (await defects.query(URGENT)).records.map(({ id }) => id), count: RECORDS };
  const timed = async (url: string) => {
    const { millis, loading, again, ...found } = await inNewBrowser((tab) => openAndAsk(tab, url));
    assert.deepEqual(found, expected);
    return { millis, loading, again };
  };
  console.log(`first sync of ${RECORDS} records: ${(await timed(`http://${depot.http}`)).millis.toFixed()} ms`);
  const starts = [];
  for (let i = 0; i < STARTS; i++) starts.push(await timed("http://127.0.0.1:1"));
  console.log(`open and answer, with no replica: ${summary(starts.map(({ millis }) => millis))}`);
  console.log(`  of which loading the client's modules: ${summary(starts.map(({ loading }) => loading))}`);
  console.log(`the same query again: ${summary(starts.map(({ again }) => again))}`);

  const queuing = await inNewBrowser(async (tab) => {
    await openAndAsk(tab, "http://127.0.0.1:1");
    return tab.evaluate(async (edits) => {
      const all = [];
      for (let i = 0; i < edits; i++) {
        const start = performance.now();
        await jobs.apply(`N${i % 20}`, { $inc: { bolts: 1 } });
        all.push(performance.now() - start);
      }
      return all;
    }, EDITS);
  });
  console.log(`queue an edit: ${summary(queuing)}`);
  const delivery = await inNewBrowser(async (tab) => {
    const { millis } = await openAndAsk(tab, `http://${depot.http}`);
    return tab.evaluate(async (start) => {
      for await (const { pending } of tablet.liveStatus()) if (!pending) break;
      return performance.now() - start;
    }, millis);
  });
  assert.equal(await defects.count({ bolts: EDITS / 20 }), 20);
  console.log(`deliver ${EDITS} edits: ${delivery.toFixed()} ms`);
} finally {
  await depot.remove();
  rmSync(profile, { recursive: true });
}
