import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { chromium } from "playwright-core";
import type * as Client from "tideline-client";
import { executablePath, serve, skip } from "./chromium.js";
import { Replica, TOKEN } from "./replica.js";

/** What the page below gives to the functions that run in it. */
declare const train: Client.Tideline;
declare const seen: Record<string, unknown>;

const origin = await serve(`
  import { Tideline } from "tideline-client";
  window.train = new Tideline(Object.fromEntries(new URLSearchParams(location.search)));
  window.seen = {};`);

const browser = skip ? undefined : await chromium.launch({ executablePath });
after(() => browser?.close());

/** A replica, and a way to open tabs that call it. They share one pool of connections. */
async function start(t: TestContext, scheme: string) {
  const replica = new Replica("depot-1");
  t.after(() => replica.remove());
  const flags = [`--allow-origin=${origin}`, ...(scheme === "https" ? replica.certify() : [])];
  await replica.start(...flags);
  const profile = await browser!.newContext({ ignoreHTTPSErrors: true });
  t.after(() => profile.close());
  const openTab = async () => {
    const tab = await profile.newPage();
    await tab.goto(`${origin}/?${new URLSearchParams({ url: `${scheme}://${replica.http}`, token: TOKEN })}`);
    return tab;
  };
  return { replica, flags, openTab };
}

function followTwoQueriesAndTheFeed() {
  for (const line of [7, 12]) {
    void (async () => {
      for await (const page of train.collection("defects").live({ selector: { line } }))
        seen[line] = page.records.length;
    })();
  }
  void (async () => {
    for await (const event of train.changes()) seen[event.type] = event.type === "change" ? event.id : true;
  })();
}

for (const scheme of ["http", "https"]) {
  test(`ten tabs with twenty live queries and ten feeds block no write over ${scheme}`, { skip }, async (t) => {
    const { replica, flags, openTab } = await start(t, scheme);
    const tabs = await Promise.all(Array.from({ length: 10 }, openTab));
    const allSee = (wanted: object) =>
      Promise.all(
        tabs.map((tab) =>
          tab.waitForFunction((all) => all.every(([key, value]) => seen[key] === value), Object.entries(wanted), {
            timeout: 120_000,
          }),
        ),
      );
    for (const tab of tabs) await tab.evaluate(followTwoQueriesAndTheFeed);
    await allSee({ 7: 0, 12: 0, ready: true });

    await tabs[0]!.evaluate(() => train.collection("defects").put("D1", { line: 12 }));
    await allSee({ 7: 0, 12: 1, change: "D1" });

    await replica.kill();
    await replica.start(...flags);
    await tabs[9]!.evaluate(() => train.collection("defects").put("D2", { line: 7 }));
    await allSee({ 7: 1, 12: 1, change: "D2" });
  });
}

test("a page hears why a stream is refused, and a slow reader misses nothing", { skip }, async (t) => {
  const { replica, openTab } = await start(t, "http");
  const tab = await openTab();
  const refusal = await tab.evaluate(() =>
    train
      .changes({ from: "yesterday" })
      .next()
      .catch(({ name, status, message }) => `${name} ${status} ${message}`),
  );
  assert.match(`${refusal}`, /Refused 400 A feed starts/);

  const ids = Array.from({ length: 60 }, (_, i) => `N${i}`);
  for (const id of ids) await replica.client.collection("notes").put(id, { text: "é😀".repeat(100_000) });
  const read = await tab.evaluate(async (count) => {
    let resolve = () => {};
    const dropped = new Promise<void>((done) => (resolve = done));
    const close = WebSocket.prototype.close;
    WebSocket.prototype.close = function () {
      close.call(this);
      resolve();
    };
    const whole = [];
    for await (const event of train.changes({ from: "oldest" })) {
      await dropped;
      if (event.type === "change" && whole.push(event.body?.text === "é😀".repeat(100_000) && event.id) === count)
        break;
    }
    return whole;
  }, ids.length);
  assert.deepEqual(read, ids);
});

test("a feed whose ticket has lapsed on the way fetches another", { skip }, async (t) => {
  const tab = await (await start(t, "http")).openTab();
  const first = await tab.evaluate(async () => {
    let lapses = 1;
    window.WebSocket = class extends WebSocket {
      constructor(url: string | URL) {
        super(lapses-- > 0 ? String(url).replace("ticket=", "ticket=0") : url);
      }
    };
    return (await train.changes().next()).value?.type;
  });
  assert.equal(first, "ready");
});
