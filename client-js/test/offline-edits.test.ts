// What a tablet's edits do to records, and what it shows meanwhile.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { skip } from "./chromium.js";
import { bodyIn, patiently, Railway, untilCount, untilQueue, untilStatus, valuesOf } from "./tablets.js";

const railway = new Railway();
const { depot, train, radio } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

test("edits outlast reloads, and one that clashes arrives as a conflict", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.put("J1", { status: "open", note: "crack", bolts: 10 });
  await office.put("J2", { status: "open" });
  await office.patch("J2", { crew: "north" });
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);

  await tab.evaluate(async () => {
    await jobs.patch("J1", { status: "worrying", note: "long crack" });
    await jobs.apply("J1", { $inc: { bolts: -4 }, $addToSet: { parts: "shim" }, $set: { status: "unsafe" } });
    await jobs.delete("J2");
  });
  await office.patch("J1", { status: "closed" });
  await office.apply("J1", { $inc: { bolts: -1 } });
  await office.patch("J2", { due: "Friday" });
  await crew.open(tab);

  assert.deepEqual(await bodyIn(tab, "J1"), { status: "unsafe", note: "long crack", bolts: 6, parts: ["shim"] });
  assert.equal(await bodyIn(tab, "J2"), undefined);
  assert.equal(await tab.evaluate(() => jobs.count({ status: "unsafe" })), 1);
  await untilStatus(tab, { state: "disconnected", pending: 3 });

  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0 });
  const merged = { status: ["closed", "unsafe"], note: ["long crack"], bolts: [5], parts: [["shim"]] };
  assert.deepEqual(await valuesOf(office, "J1"), merged);
  assert.deepEqual(await valuesOf(office, "J2"), { due: ["Friday"] });
  assert.equal((await office.get("J1"))!.written_by, crew.name);

  await untilCount(tab, { bolts: 5, $and: [{ status: "closed" }, { status: "unsafe" }] });
  await tab.evaluate(async () => jobs.resolve((await jobs.get("J1"))!, "status", "unsafe"));
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual((await valuesOf(office, "J1")).status, ["unsafe"]);
});

test("an edit replaces what its form showed, and leaves conflicts to be settled", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.put("J1", { status: "open", crew: "north" });
  const tab = await crew.open();
  const form = await tab.evaluate(() => jobs.get("J1"));
  await office.patch("J1", { status: "unsafe", crew: "south" });
  await untilCount(tab, { status: "unsafe" });

  await tab.evaluate(async (seen) => {
    await jobs.get("J1");
    await jobs.patch("J1", { status: "fixed" }, { seen });
    // The tablet shows "fixed" in front of "unsafe", which its user has therefore not replaced.
    await jobs.get("J1");
    await jobs.put("J1", { status: "closed", crew: "west" });
  }, form);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { status: ["closed", "unsafe"], crew: ["west"] });

  await untilCount(tab, { $and: [{ status: "closed" }, { status: "unsafe" }] });
  await tab.evaluate(() => jobs.get("J1").then(() => jobs.put("J1", { status: "signed" })));
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { status: ["signed", "unsafe"] });
});

test("a tablet's edits replace each other, however far the earlier ones have got", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const tab = await crew.open();
  radio.leadTo(undefined);
  const sums = await tab.evaluate(async () => {
    await jobs.put("J1", { round: 0 });
    await jobs.put("J2", { kind: "crack" });
    const sums = [];
    for (let round = 1; round <= 30; round++) {
      await jobs.apply("J1", { $set: { round }, $inc: { bolts: 1 } });
      await jobs.patch("J2", { round });
      sums.push((await jobs.get("J1"))!.body.bolts);
      if (round % 2) await jobs.get("J2");
    }
    await jobs.delete("J2");
    return sums;
  });
  await untilQueue(tab, ...Array(63).fill("saved"));
  await railway.settle();
  await untilStatus(tab, { pending: 0 });

  assert.deepEqual(
    sums,
    Array.from({ length: 30 }, (_, i) => i + 1),
  );
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { round: [30], bolts: [30] });
  assert.equal(await crew.jobsAt(depot).get("J2"), undefined);
});

test("a batch is saved whole, or is refused whole and handed back", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.put("stock", { bolts: 10 });
  const tab = await crew.open();
  await tab.evaluate(async () => {
    const collection = jobs.name;
    await tablet.batch([
      { op: "put", collection, id: "J1", body: { status: "open", crew: "north" } },
      { op: "update", collection, id: "stock", body: { $inc: { bolts: -4 } } },
      { op: "patch", collection, id: "J1", body: { status: "fixed", crew: null } },
      { op: "update", collection, id: "stock", body: { $inc: { bolts: -1 } } },
    ]);
    await tablet.batch([
      { op: "put", collection, id: "J2", body: { status: "open" } },
      { op: "put", collection: "notices", id: "N1", body: { text: "<b>hello</b>" } },
    ]);
    await jobs.put("J3", {});
  });
  await untilStatus(tab, { pending: 0, refused: 1 });
  await crew.open(tab);

  assert.deepEqual(await valuesOf(office, "J1"), { status: ["fixed"] });
  assert.deepEqual(await valuesOf(office, "stock"), { bolts: [5] });
  assert.equal(await office.count(), 3);
  assert.equal(await bodyIn(tab, "J2"), undefined);
  const [refused] = await tab.evaluate(() => tablet.queue());
  assert.equal(refused!.refusal!.status, 403);
  assert.deepEqual(refused!.writes[1]!.changes, [{ op: "set", field: "text", value: "<b>hello</b>" }]);

  await depot.client.users.put(crew.name, { write: [crew.name, "notices"] });
  assert.ok(await tab.evaluate((edit) => tablet.release(edit), refused!));
  await untilStatus(tab, { pending: 0, refused: 0 });
  assert.deepEqual(await valuesOf(office, "J2"), { status: ["open"] });
});

test("an edit that breaks a schema is handed back, and later ones go on", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.putRules({ schema: { properties: { severity: { type: "integer" } } }, history: true });
  const tab = await crew.open();
  await tab.evaluate(async () => {
    for (const severity of [2, "banana", 4]) await jobs.patch("J1", { severity });
  });
  await untilQueue(tab, "refused");
  assert.deepEqual(await valuesOf(office, "J1"), { severity: [4] });

  const [refused] = await tab.evaluate(() => tablet.queue());
  assert.equal(refused!.refusal!.status, 422);
  await tab.evaluate((edit) => tablet.discard(edit), refused!);
  await untilStatus(tab, { pending: 0, refused: 0 });
});

test("two tabs share a copy and a queue, and either one sends it", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const [first, second] = [await crew.open(), await crew.open()];
  const countTen = () => Promise.all(Array.from({ length: 10 }, () => jobs.apply("J1", { $inc: { bolts: 1 } })));
  crew.wifi.leadTo(undefined);
  await Promise.all([first.evaluate(countTen), second.evaluate(countTen)]);
  await Promise.all([untilCount(first, { bolts: 20 }), untilCount(second, { bolts: 20 })]);

  const lost = crew.wifi.loseNext("answer");
  crew.wifi.leadTo(train);
  await lost;
  await first.close();
  crew.wifi.leadTo(train);
  await untilStatus(second, { pending: 0 });

  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { bolts: [20] });
  assert.equal(crew.wifi.writes, 20);
});

test("bad input changes nothing, and reads keep to the scope", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const tab = await crew.open(undefined, { scope: [`${crew.name}/J`] });
  const failures = await tab.evaluate(() =>
    Promise.all(
      [
        jobs.put("J1", { km: NaN }),
        jobs.patch("J1", { $inc: { bolts: 1 } }),
        jobs.apply("J1", { $inc: { bolts: 0.5 } }),
        jobs.put("J1", {}, { ifMatch: "e" } as object),
        jobs.put("..", {}),
        jobs.put("J1", { text: "x".repeat(9 << 20) }),
        tablet.batch([{ op: "put", collection: jobs.name, id: "J1", body: {} }, { op: "put" } as never]),
        jobs.get("K1"),
        jobs.count(),
        jobs.count({}, { within: "scope" }),
      ].map(failureOf),
    ),
  );
  const [type, range] = ["TypeError", "RangeError"];
  assert.deepEqual(failures, [type, type, type, type, range, range, range, "Refused 421", "Refused 421", "none"]);
  assert.deepEqual(await tab.evaluate(() => tablet.queue()), []);
});
