// The crews' page as a tablet runs it, in Chromium.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import { Railway, until } from "./railway.js";
import { all } from "./replica.js";

const TYPES: Record<string, string> = { ".js": "text/javascript", ".css": "text/css", ".html": "text/html" };
const PHOTO = readFileSync(new URL("../../docs/crew.png", import.meta.url));
const executablePath = execSync("command -v chromium || true", { encoding: "utf8" }).trim();
const skip = !executablePath && !process.env.CI && "chromium is not installed";

/** Ann is signed in on a tablet that lists one defect, and is in range of only the first train. */
async function start(t: TestContext) {
  let settings = {};
  const site = createServer(({ url = "" }, answer) => {
    const file = url.startsWith("/client/")
      ? url.replace("/client", "../dist")
      : `../../examples/crew${url.replace(/\/$/, "/index.html")}`;
    answer.setHeader("Content-Type", TYPES[extname(file)] ?? "application/json").setHeader("Cache-Control", "no-store");
    answer.end(url === "/replica.json" ? JSON.stringify(settings) : readFileSync(new URL(file, import.meta.url)));
  });
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const origin = `http://127.0.0.1:${(site.address() as AddressInfo).port}`;
  const railway = new Railway(() => [`--allow-origin=${origin}`]);
  t.after(() => railway.remove());
  await railway.start();
  const office = railway.depot.client.collection("line-defects");
  await office.put("L012.crack", { line: 12, status: "open", note: "Crack", severity: 3 });
  const [first, second] = await railway.wiFis();
  second.cut();
  settings = {
    url: first.url,
    offline: { scope: ["line-defects/L007", "line-defects/L012"], otherUrls: [second.url] },
  };

  const folder = mkdtempSync(join(tmpdir(), "tideline-tablet-"));
  let browser: BrowserContext | undefined;
  t.after(async () => {
    await browser?.close();
    rmSync(folder, { recursive: true, maxRetries: 5 });
  });
  const openTab = async () => {
    const tab = await browser!.newPage();
    tab.setDefaultTimeout(90_000);
    await tab.goto(origin);
    return tab;
  };
  const restart = async () => {
    await browser?.close();
    browser = await chromium.launchPersistentContext(folder, { executablePath });
    return openTab();
  };
  const signIn = async (tab: Page, user: string) => {
    await tab.fill("#sign-in input", await railway.tokenOf(user, { write: ["line-defects"] }));
    await tab.click("#sign-in button");
    await shows(tab, "#who", `Sign out ${user}`);
    await shows(tab, "#defects", "Crack");
  };
  const page = await restart();
  await signIn(page, "ann");
  await page.evaluate(() => navigator.serviceWorker.ready);
  const leaveNetwork = () => {
    site.close().closeAllConnections();
    first.cut();
  };
  return { origin, railway, office, first, second, page, openTab, restart, signIn, leaveNetwork };
}

const shows = (page: Page, selector: string, text: string) =>
  until(async () => {
    const found = await page.innerText(selector);
    return found.includes(text) ? text : found;
  }, text);

const hasSentAll = (page: Page) =>
  until(async () => /to send|Connecting/.exec(await page.innerText("#sync"))?.input ?? "", "");

async function log(page: Page, note: string, photo?: Buffer) {
  await page.fill("#log [name=note]", note);
  await page.fill("#log [name=km]", "41.5");
  if (photo) await page.setInputFiles("#log [name=photo]", { name: "photo.png", mimeType: "image/png", buffer: photo });
  await page.click("#log button");
}

test(
  "the page loads with no network, and its edits arrive once after a lost answer and a partition",
  { skip },
  async (t) => {
    const { railway, office, first, second, page: before, restart, leaveNetwork } = await start(t);
    leaveNetwork();
    await before.reload();
    await shows(before, "#defects", "Crack");
    await before.selectOption(".defect select", "5");
    await shows(before, "#defects", "not yet sent");
    await before.click(".bolts");
    await log(before, "Landslip", PHOTO);
    await shows(before, "#sync", "No signal. Carry on as usual · 4 to send");

    const page = await restart();
    await shows(page, "#defects [data-severity='5']", "1 so far");
    await page.click(".photo");
    await page.waitForSelector(".photos img");

    railway.radios[0].cut();
    first.heal();
    await first.leaveDuring(/files/);
    await page.reload();
    await shows(page, "#sync", "4 to send");
    second.heal();
    await hasSentAll(page);

    const summary = async () =>
      (await office.query({ sort: [{ note: "asc" }] })).records.map(({ body, conflicts, written_by }) => [
        body.note,
        body.severity,
        body.bolts_used,
        conflicts,
        written_by,
      ]);
    const wanted = [
      ["Crack", 5, 1, {}, "ann"],
      ["Landslip", 3, undefined, {}, "ann"],
    ];
    assert.deepEqual(await summary(), wanted);
    const { id, body } = (await office.query({ selector: { note: "Landslip" } })).records[0]!;
    const file = await office
      .file(
        id,
        Object.keys(body).find((field) => field.startsWith("photo:"))!,
      )
      .get();
    assert.ok(PHOTO.equals(Buffer.from(await (await file!.blob()).arrayBuffer())));

    await railway.settle();
    await until(summary, wanted);
    await shows(page, "#sync", "Up to date");
  },
);

test("the crew is shown both ratings if the office has changed a defect meanwhile", { skip }, async (t) => {
  const { railway, office, first, page } = await start(t);
  first.cut();
  await page.selectOption(".defect select", "1");
  await office.patch("L012.crack", { severity: 5 });
  await railway.settle();
  first.heal();

  await shows(page, "#set-aside", "You set its severity to 1, but it is now 5.");
  await shows(page, "#defects [data-severity='5']", "Crack");
  await page.click("text=Save my change");
  await until(async () => (await office.get("L012.crack"))?.body.severity, 1);
});

test(
  "tabs show each other's edits, and the second takes over the sending when the first is closed",
  { skip },
  async (t) => {
    const { office, first, page, openTab } = await start(t);
    const other = await openTab();
    await shows(other, "#sync", "Up to date");
    first.cut();
    await page.click(".bolts");
    await shows(other, "#defects", "1 so far");
    await other.click(".bolts");
    await shows(page, "#defects", "2 so far");
    await page.close();
    first.heal();

    await hasSentAll(other);
    assert.equal((await office.get("L012.crack"))?.body.bolts_used, 2);
  },
);

test("a queue waits for its own user while somebody else is signed in", { skip }, async (t) => {
  const { office, first, page, signIn } = await start(t);
  const writers = async () => (await all(office.scan())).flatMap(({ written_by }) => written_by ?? []).sort();
  first.fate = () => "lose the request";
  await log(page, "Landslip");
  await shows(page, "#sync", "1 to send");
  await page.click("#who");
  await signIn(page, "bob");
  first.fate = () => "pass";
  await log(page, "Weeds");
  await until(writers, ["bob"]);
  assert.doesNotMatch(await page.innerText("#defects"), /Landslip/);

  await page.click("#who");
  await signIn(page, "ann");
  await until(writers, ["ann", "bob"]);
});

test("a full tablet refuses an edit aloud, and still delivers what it has queued", { skip }, async (t) => {
  const { origin, office, first, page: before, restart } = await start(t);
  first.cut();
  await log(before, "Landslip", PHOTO);
  await shows(before, "#sync", "2 to send");
  // Chromium goes by the quota that it found at a database's first write.
  const page = await restart();
  await shows(page, "#sync", "2 to send");
  const { usage } = await page.evaluate(() => navigator.storage.estimate());
  const devTools = await page.context().newCDPSession(page);
  await devTools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage });

  await log(page, "Weeds");
  await shows(page, "#problem", "That was not saved. The browser has no room left");
  assert.equal(await page.inputValue("#log [name=note]"), "Weeds");
  first.heal();
  await hasSentAll(page);
  assert.equal(await office.count(), 2);
});

test("a browser that refuses IndexedDB gets no page that seems to save", { skip }, async (t) => {
  const { page } = await start(t);
  await page.addInitScript(() => {
    IDBFactory.prototype.open = () => {
      throw new DOMException("The user denied permission.", "SecurityError");
    };
  });
  await page.reload();

  await shows(page, "#problem", "IndexedDB cannot be used: The user denied permission.");
  assert.ok(await page.isDisabled("#log button"));
});
