// Who can open what a tablet stores, and what happens when there is no room for more.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { skip } from "./chromium.js";
import { bodyIn, origin, patiently, Railway, untilCount, untilStatus, valuesOf } from "./tablets.js";

const railway = new Railway();
const { depot } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

/** Every name, key and value in the site's databases, with bytes as Latin-1. */
async function allThatIsStored() {
  const result = <T>(request: IDBRequest<T>) =>
    new Promise<T>((done) => (request.onsuccess = () => done(request.result)));
  const textOf = async (value: unknown): Promise<string> => {
    if (value instanceof Blob) return textOf(await value.arrayBuffer());
    if (value instanceof ArrayBuffer || value instanceof Uint8Array) return new TextDecoder("latin1").decode(value);
    return value instanceof Object ? (await Promise.all(Object.values(value).map(textOf))).join() : String(value);
  };
  const found: unknown[] = await indexedDB.databases();
  for (const { name } of await indexedDB.databases()) {
    const db = await result(indexedDB.open(name!));
    for (const store of Array.from(db.objectStoreNames))
      for (const read of ["getAll", "getAllKeys"] as const)
        found.push(await result<unknown[]>(db.transaction(store).objectStore(store)[read]() as IDBRequest<unknown[]>));
    db.close();
  }
  return textOf(found);
}

const sizeOfPhoto = (tab: Page, id: string) =>
  tab.evaluate(
    (id) =>
      jobs
        .file(id, "photo")
        .get()
        .then(
          (blob) => blob!.size,
          ({ name }) => name,
        ),
    id,
  );

test("only its token and its key open a copy, and nothing in it is readable", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  await crew.jobsAt(depot).put("secret-id", { note: "secret note" });
  const other = await railway.issueToken(crew.name);
  const tab = await crew.open(undefined, { keyByte: 7 });
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.put("J1", { note: "secret edit" });
    await jobs.file("J1", "photo").put(new Blob(["secret photo"]));
  });

  const stored = await tab.evaluate(allThatIsStored);
  assert.ok(stored.length > 500_000);
  for (const text of ["secret", crew.name, crew.token, "sha256:", "127.0.0.1"]) assert.ok(!stored.includes(text), text);
  for (const opening of [{ keyByte: 8 }, {}, { keyByte: 7, token: other.token }])
    await assert.rejects(crew.open(tab, opening), /Locked/);
  await crew.open(tab, { keyByte: 7 });
  assert.deepEqual(await bodyIn(tab, "secret-id"), { note: "secret note" });
  assert.equal(await sizeOfPhoto(tab, "J1"), 12);

  await tab.evaluate((token) => new Tideline({ url: "http://127.0.0.1:1", token }).eraseOffline(), other.token);
  assert.equal(await tab.evaluate(allThatIsStored), "");
});

test("a revoked token locks the copy, and the user's next token sends its queue", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(() => jobs.apply("J1", { $inc: { bolts: 1 } }));
  await depot.client.users.revokeToken(crew.name, crew.tokenId);
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { state: "locked", pending: 1 });

  crew.wifi.leadTo(undefined);
  await crew.open(tab);
  const calls = () => [
    jobs.get("J1"),
    jobs.live({}).next(),
    jobs.put("J2", {}),
    jobs.file("J1", "f").get(),
    tablet.queue(),
  ];
  assert.deepEqual(await tab.evaluate(`Promise.all((${calls})().map(failureOf))`), Array(5).fill("Locked"));

  // The first tab stays open, with its dead token.
  const { token } = await railway.issueToken(crew.name);
  crew.wifi.leadTo(depot);
  const second = await crew.open(undefined, { token, previousToken: crew.token });
  await untilStatus(second, { state: "current", pending: 0 });
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { bolts: [1] });
  await assert.rejects(crew.open(tab), /Locked/);
});

test("photos that were taken or viewed stay viewable, within the budget", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  for (const id of ["A", "B", "C"]) await office.file(id, "photo").put(randomBytes(40_000), { type: "text/html" });
  const tab = await crew.open(undefined, { fileCacheBytes: 100_000 });
  for (const id of ["A", "B", "A", "C"]) assert.equal(await sizeOfPhoto(tab, id), 40_000);
  assert.equal(await tab.evaluate(async () => (await jobs.file("A", "photo").get())!.type), "application/octet-stream");

  crew.wifi.leadTo(undefined);
  const sizes = [0, 1, 5000, 30_000, 1_300_000];
  await tab.evaluate(async (sizes) => {
    for (const size of sizes) await jobs.file(`T${size}`, "photo").put(new Uint8Array(size).map((_, i) => i % 251));
  }, sizes);
  await crew.open(tab, { fileCacheBytes: 100_000 });
  const ids = ["A", "B", "C", ...sizes.map((size) => `T${size}`)];
  assert.deepEqual(await Promise.all(ids.map((id) => sizeOfPhoto(tab, id))), [40_000, "NoAnswer", 40_000, ...sizes]);

  const queued = await Promise.all(sizes.map((size) => bodyIn(tab, `T${size}`)));
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await Promise.all(sizes.map(async (size) => (await office.get(`T${size}`))!.body)), queued);
});

test("a full store refuses new edits, and still sends those that it has", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const tab = await crew.newTab();
  const tools = await crew.profile.newCDPSession(tab);
  await tools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize: 3 << 20 });
  await crew.open(tab);
  crew.wifi.leadTo(undefined);

  const saved = await tab.evaluate(async () => {
    let saved = 0;
    const piece = () => crypto.getRandomValues(new Uint8Array(1 << 16));
    const photo = (id: string) => jobs.file(id, "photo").put(new Blob(Array.from({ length: 8 }, piece)));
    const notes = [50_000, 5000, 0].map((length) => (id: string) => jobs.put(id, { note: "x".repeat(length) }));
    for (const edit of [photo, ...notes]) {
      try {
        for (; ; saved++) await edit(`J${saved}`);
      } catch (failure) {
        if (!(failure as { isFull?: boolean }).isFull) throw failure;
      }
    }
    return saved;
  });
  assert.ok(saved > 2);
  await untilStatus(tab, { pending: saved });
  assert.equal(await bodyIn(tab, `J${saved}`), undefined);

  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0 });
  assert.equal(await crew.jobsAt(depot).count(), saved);
  await crew.jobsAt(depot).put("later", {});
  await untilCount(tab, { _id: "later" });
  await tab.evaluate(() => jobs.file("last", "photo").put(new Uint8Array(500_000)));
  await untilStatus(tab, { pending: 0 });
});
