// Runs tablets in Chromium for strict_tablets.py. It obeys the lines "work" and "rest", and prints one JSON event to a line. It judges nothing.
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const { client, chromium: executablePath, port, urls, tokens, scope, digits } = JSON.parse(process.argv[2]);
const { chromium } = createRequire(`${client}/`)("playwright-core");
const imports = {
  client: "/dist/index.js",
  idb: "/node_modules/idb/build/index.js",
  "openapi-fetch": "/node_modules/openapi-fetch/dist/index.mjs",
  re2js: "/node_modules/re2js/build/index.js",
};
const note = (kind, event) => console.log(JSON.stringify({ kind, ...event }));
const draw = (items) => items[Math.floor(Math.random() * items.length)];

createServer(({ url }, answer) => {
  const isScript = /\.m?js$/.test(url);
  answer.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
  answer.end(isScript ? readFileSync(client + url) : `<script type="importmap">${JSON.stringify({ imports })}</script>`);
}).listen(port, "127.0.0.1");

const browser = await chromium.launch({ executablePath });
let isWorking = false;

class Tablet {
  made = 0;

  constructor(name, token) {
    Object.assign(this, { name, token });
  }

  async start() {
    this.profile = await browser.newContext();
    await this.profile.route(/\/v1\/(batch|records)/, (route) => this.intercept(route).catch(() => {}));
    this.page = await this.profile.newPage();
    await this.open();
    await this.page.evaluate(() => tablet.collection("reports").live({ selector: {} }).next());
  }

  /** Loses some writes on their way, and the answers to others. */
  async intercept(route) {
    const [request, x] = [route.request(), isWorking ? Math.random() : 1];
    note("tablet-sent", { url: request.url(), body: request.postData() ?? "" });
    if (x > 0.15) return route.continue();
    if (x > 0.05) await route.fetch({ timeout: 5000 }).catch(() => {});
    return route.abort();
  }

  /** Each load of the page prefers another replica. */
  async open() {
    await this.page.goto(`http://127.0.0.1:${port}/`);
    await this.page.evaluate(
      async ({ url, token, ...options }) => (window.tablet = await new (await import("client")).Tideline({ url, token }).offline(options)) && 0,
      { url: draw(urls), token: this.token, scope, otherUrls: urls },
    );
  }

  /** One batch makes a record, and adds the next power of four to a counter. */
  async count() {
    const [n, tally] = [this.made, Math.floor(this.made++ / digits)];
    const lines = [
      { op: "put", collection: "edits", id: `${this.name}.${n}.`, body: { n } },
      { op: "update", collection: "tallies", id: `${this.name}.${tally}`, body: { $inc: { sum: 4 ** (n % digits) } } },
    ];
    await this.page.evaluate((lines) => tablet.batch(lines), lines);
    note("tablet-count", { tablet: this.name, n, mark: lines[0].id });
  }

  async report() {
    const edit = { id: String(draw([0, 1, 2, 3, 4, 5])), mark: `${this.name}:${Math.random()}.` };
    const seen = await this.page.evaluate(async ({ id, mark }) => {
      const seen = (await tablet.collection("reports").get(id)) ?? null;
      await tablet.collection("reports").patch(id, { status: mark }, { seen });
      return seen?.body.status;
    }, edit);
    note("tablet-report", { tablet: this.name, ...edit, seen });
  }

  async look(kind) {
    const state = await this.page.evaluate(async (scope) => {
      const records = [];
      for (const collection of scope)
        for await (const { id, body, conflicts } of tablet.collection(collection).scan()) records.push({ collection, id, body, conflicts });
      return { records, queue: await tablet.queue(), status: await tablet.status() };
    }, scope);
    note(kind, { tablet: this.name, made: this.made, ...state });
  }

  async step() {
    const x = Math.random();
    if (!isWorking) await this.profile.setOffline(false).then(() => sleep(1000));
    if (!isWorking || x < 0.1) await this.look(isWorking ? "tablet-look" : "tablet-rest");
    else if (x < 0.13) await this.profile.setOffline(false).then(() => this.open());
    else if (x < 0.2) await this.profile.setOffline(x < 0.15);
    else await (x < 0.7 ? this.count() : this.report());
    await sleep(Math.random() * 300);
  }
}

const tablets = tokens.map((token, i) => new Tablet(`tablet-${i}`, token));
await Promise.all(tablets.map((tablet) => tablet.start()));
note("tablets-ready", {});
for (const tablet of tablets)
  (async () => {
    for (;;) await tablet.step();
  })().catch((error) => note("trouble", { why: `${tablet.name}: ${error}` }));
for await (const line of createInterface({ input: process.stdin })) isWorking = line === "work";
await browser.close();
process.exit();
