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
const REPORTS = [..."012345"];
const note = (kind, event) => console.log(JSON.stringify({ kind, ...event }));
const draw = (items) => items[Math.floor(Math.random() * items.length)];

createServer(({ url }, answer) => {
  const isScript = /\.m?js$/.test(url);
  answer.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
  answer.end(isScript ? readFileSync(client + url) : `<script type="importmap">${JSON.stringify({ imports })}</script>`);
}).listen(port, "127.0.0.1");

const browser = await chromium.launch({ executablePath });
const photos = [];
let isWorking = false;

class Tablet {
  made = 0;
  /** Which of its user's tokens it has, and whether a replica has yet taken that one. */
  issue = 0;
  isAdmitted = true;

  constructor(name, tokens) {
    Object.assign(this, { name, tokens });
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
    note("tablet-sent", { url: request.url(), body: request.method() === "PUT" ? request.url() : (request.postData() ?? "") });
    if (x > 0.15 || request.method() === "GET") return route.continue();
    if (x > 0.05 && request.postDataBuffer()?.length) await route.fetch({ timeout: 5000 }).catch(() => {});
    return route.abort();
  }

  /** Each load of the page prefers another replica. */
  async open(previousToken = this.tokens[this.issue - 1]) {
    await this.page.goto(`http://127.0.0.1:${port}/`);
    await this.page.evaluate(
      async ({ url, token, ...options }) => (window.tablet = await new (await import("client")).Tideline({ url, token }).offline(options)) && 0,
      { url: draw(urls), token: this.tokens[this.issue], previousToken: previousToken || undefined, scope, otherUrls: urls, fileCacheBytes: 300_000 },
    );
  }

  /** One batch makes a record, and adds the next power of four to a counter. */
  async count() {
    const [n, tally] = [this.made, Math.floor(this.made++ / digits)];
    const lines = [
      { op: "put", collection: "edits", id: `${this.name}.${n}.`, body: { n } },
      { op: "update", collection: "tallies", id: `${this.name}.${tally}`, body: { $inc: { sum: 4 ** (n % digits) } } },
    ];
    this.mark = lines[0].id;
    await this.page.evaluate((lines) => tablet.batch(lines), lines);
    note("tablet-count", { tablet: this.name, n, mark: lines[0].id });
  }

  async report() {
    const edit = { id: draw(REPORTS), mark: this.newMark() };
    const seen = await this.page.evaluate(async ({ id, mark }) => {
      const seen = (await tablet.collection("reports").get(id)) ?? null;
      await tablet.collection("reports").patch(id, { status: mark }, { seen });
      return seen?.body.status;
    }, edit);
    note("tablet-report", { tablet: this.name, ...edit, seen });
  }

  newMark() {
    return (this.mark = `${this.name}_${Math.random()}_`);
  }

  /** Deletes a report as it is shown. The batch's other line carries the mark. */
  async withdraw() {
    const edit = { id: draw(REPORTS), mark: this.newMark() };
    const shown = await this.page.evaluate(async ({ id, mark }) => {
      const seen = (await tablet.collection("reports").get(id)) ?? null;
      await tablet.batch([
        { op: "delete", collection: "reports", id, seen },
        { op: "put", collection: "edits", id: mark, body: { id } },
      ]);
      return { seen: seen ? [seen.body.status, ...(seen.conflicts.status ?? []).map(({ value }) => value)] : [], pending: seen?.pending };
    }, edit);
    note("tablet-delete", { tablet: this.name, ...edit, ...shown });
  }

  /** The file repeats its record's id. */
  async photograph() {
    const edit = { mark: this.newMark(), repeats: draw([1, 100, 100, 5000, 30_000]) };
    await this.page.evaluate(({ mark, repeats }) => tablet.collection("photos").file(mark, "a").put(new Blob([mark.repeat(repeats)])), edit);
    note("tablet-photo", { tablet: this.name, ...edit });
    photos.push(edit.mark);
  }

  async view(mark) {
    const got = await this.page.evaluate(async (mark) => {
      const pending = (await tablet.collection("photos").get(mark))?.pending;
      try {
        const blob = await tablet.collection("photos").file(mark, "a").get();
        const hash = blob && new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer()));
        return { pending, sha256: hash && [...hash].map((byte) => byte.toString(16).padStart(2, "0")).join("") };
      } catch (error) {
        return { pending, error: String(error) };
      }
    }, mark);
    note("tablet-view", { tablet: this.name, mark, ...got });
  }

  /** Its user fetches the next token, and tries it first without the old one. */
  async signInAgain() {
    note("tablet-locked", { tablet: this.name, issue: this.issue });
    await this.profile.setOffline(false).then(() => sleep(Math.random() * 3000));
    [this.issue, this.isAdmitted] = [this.issue + 1, false];
    note("tablet-stranger", { tablet: this.name, got: await this.open("").then(() => "opened", String) });
    await this.open();
  }

  async look(kind) {
    const state = await this.page.evaluate(async (scope) => {
      const records = [];
      for (const collection of scope)
        for await (const { id, body, conflicts } of tablet.collection(collection).scan()) records.push({ collection, id, body, conflicts });
      return { records, queue: await tablet.queue(), status: await tablet.status() };
    }, scope);
    note(kind, { tablet: this.name, made: this.made, issue: this.issue, ...state });
  }

  async step() {
    const x = Math.random();
    if (!isWorking) await this.profile.setOffline(false).then(() => sleep(1000));
    if (!isWorking || x < 0.1) await this.look(isWorking ? "tablet-look" : "tablet-rest");
    else if (x < 0.13) await this.profile.setOffline(false).then(() => this.open());
    else if (x < 0.2) await this.profile.setOffline(x < 0.15);
    else if (x < 0.55) await this.count();
    else if (x < 0.78) await this.report();
    else if (x < 0.85) await this.withdraw();
    else if (x < 0.92 || !photos.length) await this.photograph();
    else await this.view(draw(photos.slice(-draw([3, 1000]))));
  }

  async work() {
    try {
      this.mark = undefined;
      if (!this.isAdmitted) await this.profile.setOffline(false).then(() => this.page.evaluate(() => tablet.queue()));
      if (!this.isAdmitted) note("tablet-admitted", { tablet: this.name, issue: this.issue });
      this.isAdmitted = true;
      await this.step();
    } catch (error) {
      if (!String(error).includes("has refused the token")) throw error;
      if (this.mark) note("tablet-unsaved", { tablet: this.name, mark: this.mark });
      if (this.isAdmitted) await this.signInAgain();
    }
    await sleep(Math.random() * 300);
  }
}

const tablets = tokens.map((own, i) => new Tablet(`tablet-${i}`, own));
await Promise.all(tablets.map((tablet) => tablet.start()));
note("tablets-ready", {});
for (const tablet of tablets)
  (async () => {
    for (;;) await tablet.work();
  })().catch((error) => note("trouble", { why: `${tablet.name}: ${error}` }));
for await (const line of createInterface({ input: process.stdin })) isWorking = line === "work";
await browser.close();
process.exit();
