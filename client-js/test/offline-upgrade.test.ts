// A tablet and its replicas are upgraded from release 0.5.0 in any order.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, test } from "node:test";
import type { BatchLine, Body, OfflineRecord } from "tideline-client";
import { skip } from "./chromium.js";
import { TOKEN } from "./replica.js";
import { bodyIn, patiently, Railway, untilStatus, valuesOf } from "./tablets.js";

/** What that release's client stored, in the clear, after a depot had saved the lines of `setup` under `tags`. */
interface Fixture {
  setup: BatchLine[];
  tags: string[];
  form: OfflineRecord<Body>;
  database: object;
}

const railway = new Railway();
const { depot } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

/** Runs in the page. It is a text, since it uses the client's own modules. */
const RESTORE = `async ({ name, wrap, header, pages, edits, files }, token) => {
  const [{ openDB }, { Vault }] = await Promise.all([import("idb"), import("/dist/offline/vault.js")]);
  const bytes = (text) => Uint8Array.from(atob(text), (char) => char.charCodeAt(0)).buffer;
  const vault = await Vault.unwrap(bytes(wrap), token);
  const seal = (value) => vault.sealText(JSON.stringify(value));
  const db = await openDB(name, 1, { upgrade(db) {
    db.createObjectStore("wraps", { autoIncrement: true });
    db.createObjectStore("edits").createIndex("revision", "revision");
    db.createObjectStore("files", { keyPath: "name" });
    for (const store of ["header", "pages", "reserve"]) db.createObjectStore(store);
  } });
  await db.add("wraps", bytes(wrap));
  await db.put("header", { revision: header.revision, sealed: await seal({ ...header.value, checkpoint: undefined }) }, 0);
  for (const { key, value } of pages) await db.put("pages", await seal(value), key);
  for (const { revision, value } of edits) await db.put("edits", { revision, sealed: await seal(value) }, value.sequence);
  for (const file of files) await db.put("files", { ...file, sealed: new Blob([bytes(file.sealed)]) });
  db.close();
}`;

test("a queue and a form that release 0.5.0 stored are delivered rightly", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = depot.client.collection("stored");
  const text = readFileSync(new URL("../test/fixtures/tablet-0.5.0.json", import.meta.url), "utf8");
  const { setup, tags } = JSON.parse(text) as Fixture;
  const tagsHere = new Map<string, string>();
  for (const [i, line] of setup.entries()) tagsHere.set(tags[i]!, (await depot.client.batch([line])).tags[0]!);
  const asking = { method: "POST", body: "{}", headers: { Authorization: `Bearer ${TOKEN}` } };
  const { mark } = (await (await fetch(`http://${depot.http}/v1/deliveries`, asking)).json()) as { mark: string };
  const { form, database } = JSON.parse(text, (name, value: string) =>
    name === "mark" ? mark : (tagsHere.get(value) ?? value),
  ) as Fixture;
  await office.patch("J2", { due: "Friday" });

  crew.wifi.leadTo(undefined);
  const tab = await crew.newTab();
  await tab.evaluate(`(${RESTORE})(${JSON.stringify(database)}, "${TOKEN}")`);
  await crew.open(tab, { token: TOKEN, collection: "stored" });
  assert.deepEqual(await bodyIn(tab, "J1"), { status: "unsafe", bolts: 2 });
  await tab.evaluate(async (seen) => {
    await jobs.patch("J3", { status: "signed" }, { seen });
    await jobs.patch("J5", { status: "closed" });
  }, form);
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0, refused: 0 });

  const ids = ["J1", "J2", "J3", "J4", "J5", "J8", "J9"];
  assert.deepEqual(await Promise.all(ids.map((id) => valuesOf(office, id))), [
    { status: ["unsafe"], bolts: [2] },
    { due: ["Friday"] },
    { status: ["signed", "unsafe"] },
    { parts: [["clip", "pad"]] },
    { status: ["closed"], bolts: [1] },
    { bolts: [6] },
    { parts: [["pad"]] },
  ]);
  assert.equal(await office.get("J7"), undefined);
  assert.equal(await (await (await office.file("J6", "photo").get())!.blob()).text(), "rust");
});

test("a replica that answers as release 0.5.0 gets only lines that it understands", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await crew.profile.addInitScript(`
    Response.prototype.json = function () { return this.text().then(JSON.parse); };
    const { parse } = JSON, added = ["takes_replaces_in", "shown", "given_up", "tags_in"];
    JSON.parse = (text) => parse(text, (name, value) =>
      added.includes(name) ? undefined : value?.fate === "saved" ? { ...value, tags: ["an entry's", ...value.tags] } : value);`);
  const lines: BatchLine[] = [];
  crew.wifi.overhear = (url, text) => url === "/v1/batch" && lines.push(...(JSON.parse(text) as BatchLine[]));
  await office.put("J1", { km: 4, status: "unsafe" });
  await office.patch("J1", { status: "open" }, { replaces: [] });
  const tab = await crew.open();
  await Promise.all([crew.wifi.loseNext("answer"), tab.evaluate(() => jobs.put("J2", { status: "open" }))]);
  await tab.evaluate(async () => {
    await jobs.apply("J1", { $set: { status: "fixed" }, $inc: { bolts: 2 }, $addToSet: { parts: "nut" } });
    await jobs.apply("J1", { $unset: { km: "" }, $set: { bolts: 7 }, $pull: { parts: "nut" } });
    await jobs.delete("J2");
  });
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0, refused: 0 });

  assert.deepEqual(await valuesOf(office, "J1"), { status: ["fixed", "unsafe"], bolts: [7], parts: [[]] });
  assert.equal(await office.get("J2"), undefined);
  const isNew = (line: BatchLine) => line.replaces_in ?? line.if_shown ?? (line.op === "update" && line.replaces);
  assert.deepEqual(lines.filter(isNew), []);
});

test(
  "a line that reaches a replica of release 0.5.0 after a move is sent again, and not refused",
  patiently,
  async (t) => {
    const crew = await railway.tabletFor(t, depot);
    await crew.profile.addInitScript(`
    const real = fetch, detail = "Nothing was saved, because of element 1. Leave out 'replaces_in': a line has each of [op] once at most.";
    let hasMoved = false;
    window.fetch = async (request, init) => {
      if (hasMoved || !request.url.endsWith("/v1/batch")) return real(request, init);
      hasMoved = true;
      return Response.json({ detail }, { status: 400, headers: { "Tideline-State": "current" } });
    };`);
    const tab = await crew.open();
    await tab.evaluate(() => jobs.put("J1", { status: "unsafe" }));
    await untilStatus(tab, { pending: 0 });
    assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { status: ["unsafe"] });
  },
);
