// Nothing that is stuck holds up the rest, be it an edit, a file or a tab.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { skip } from "./chromium.js";
import { patiently, Railway, untilCount, untilQueue, untilStatus, valuesOf } from "./tablets.js";

const railway = new Railway();
const { depot } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

test("a file or a batch that a proxy refuses holds up no others", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  crew.wifi.mostBytes = 10_000;
  await tab.evaluate(async () => {
    await jobs.file("J1", "video").put(new Uint8Array(20_000));
    await jobs.put("J2", { note: "x".repeat(20_000) });
    for (let i = 0; i < 10; i++) await jobs.file(`P${i}`, "photo").put(new Blob([`crack ${i}`]));
    await jobs.put("J3", {});
  });
  crew.wifi.leadTo(depot);
  await untilQueue(tab, "sent", "sent");
  assert.equal(await crew.jobsAt(depot).count(), 11);
});

test("a photo replaces the one before it in a record with hundreds of tags", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.file("J1", "photo").put(new Blob(["first"]));
  const addition = (parts: number) => ({ collection: crew.name, id: "J1", body: { $addToSet: { parts } } });
  await depot.client.batch(Array.from({ length: 600 }, (_, part) => ({ op: "update", ...addition(part) })));
  const tab = await crew.open();
  await tab.evaluate(async () => {
    for (const field of ["photo", "sketch"]) await jobs.file("J1", field).put(new Blob([field]));
  });
  await untilStatus(tab, { pending: 0, refused: 0 });
  assert.deepEqual((await office.get("J1"))!.conflicts, {});
  assert.equal(await (await (await office.file("J1", "photo").get())!.blob()).text(), "photo");
});

test("a large batch that waits holds up no other record", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const lines = Array.from({ length: 2100 }, (_, i) => ({
    op: "patch" as const,
    collection: crew.name,
    id: `K${i}`,
    body: { km: i },
  }));
  await depot.client.batch(lines);
  await railway.settle();
  const tab = await crew.open();
  await Promise.all([crew.wifi.loseNext("request"), tab.evaluate(() => jobs.patch("K0", { km: -1 }))]);
  await tab.evaluate((lines) => tablet.batch(lines), lines);
  crew.wifi.leadTo(depot);
  for (const status of ["open", "fixed"]) {
    await tab.evaluate((status) => jobs.patch("J1", { status }), status);
    await untilQueue(tab, "uncertain", "queued");
  }
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { status: ["fixed"] });

  crew.wifi.leadTo(railway.train);
  await untilStatus(tab, { pending: 0 });
});

test("a tab takes over from a leader that answers no more, as a frozen one does", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const [tab, frozen] = [await crew.open(), await crew.newTab()];
  for (const reloads of [false, true]) {
    await frozen.evaluate(async () => {
      const [{ name } = {}] = await indexedDB.databases();
      await new Promise((held) => {
        const holdForEver = () => new Promise(() => held(true));
        navigator.locks.request(`${name}/leading`, { steal: true }, holdForEver).catch(() => {});
      });
    });
    if (reloads) await crew.open(tab);
    await tab.evaluate((id) => jobs.put(id, {}), `J-${reloads}`);
    await untilStatus(tab, { pending: 0 });
  }
  assert.equal(await crew.jobsAt(depot).count(), 2);
});

test("a tab goes on after the browser has closed its connection to the store", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  await crew.profile.addInitScript(`
    const { transaction } = IDBDatabase.prototype;
    IDBDatabase.prototype.transaction = function (...args) { return transaction.apply(window.connection = this, args); };`);
  const tab = await crew.open();
  await tab.evaluate("connection.close()");
  await tab.evaluate(() => jobs.put("J1", {}));
  await untilStatus(tab, { pending: 0 });
  assert.equal(await crew.jobsAt(depot).count(), 1);
});

test("a tab whose copy was erased gives way to the new copy", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  await crew.jobsAt(depot).put("J1", {});
  const [old, tab] = [await crew.open(), await crew.newTab()];
  await tab.evaluate((token) => new Tideline({ url: "http://127.0.0.1:1", token }).eraseOffline(), crew.token);
  await crew.open(tab);
  await untilCount(tab, { _id: "J1" });
  assert.equal(await old.evaluate(() => failureOf(jobs.put("J2", {}))), "NotStored");
});
