// An edit replaces all that its user saw, and nothing else. Each test is one way in which that once went wrong.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { skip } from "./chromium.js";
import { bodyIn, patiently, Railway, untilCount, untilQueue, untilStatus, valuesOf } from "./tablets.js";

const railway = new Railway();
const { depot, train, radio } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

test("a pull or a reset leaves the additions and increments that it never saw", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.apply("J1", { $addToSet: { parts: { $each: ["nut", "shim"] } }, $inc: { bolts: 1, clips: 1 } });
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.apply("J1", { $pull: { parts: { $in: ["nut", "shim"] } }, $inc: { bolts: 2, clips: 2 } });
    await jobs.patch("J1", { bolts: 100, clips: 100 });
  });
  await office.apply("J1", { $addToSet: { parts: "nut" }, $inc: { bolts: 10 } });
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { parts: [["nut"]], bolts: [100, 113], clips: [100] });
});

test("an edit leaves a conflict that its list did not show, and another tab's hidden value", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.put("J1", { km: 4, status: "unsafe" });
  await office.patch("J1", { status: "open" }, { replaces: [] });
  const [first, second] = [await crew.open(), await crew.open()];
  crew.wifi.leadTo(undefined);
  await first.evaluate(async () => {
    const [seen] = (await jobs.query({ fields: ["km"] })).records;
    await jobs.patch("J1", { status: "fixed" }, { seen });
    await jobs.patch("J2", { status: "unsafe" }, { seen: null });
  });
  await second.evaluate(async () => {
    await jobs.patch("J2", { status: "open" }, { seen: null });
    await jobs.patch("J2", { status: "fixed" }, { seen: await jobs.get("J2") });
  });
  crew.wifi.leadTo(depot);
  await untilStatus(first, { pending: 0 });
  for (const id of ["J1", "J2"]) assert.deepEqual((await valuesOf(office, id)).status, ["fixed", "unsafe"]);
});

test("an edit leaves a hidden value that equals the one which it replaced", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const office = crew.jobsAt(depot);
  await office.put("J1", { status: "unsafe" });
  await railway.settle();
  const tab = await crew.open();
  await Promise.all([crew.wifi.loseNext("request"), tab.evaluate(() => jobs.patch("J1", { status: "fixed" }))]);
  await office.patch("J1", { status: "unsafe" });
  await office.put("J2", {});
  crew.wifi.leadTo(depot);
  await untilCount(tab, { _id: "J2" });
  await tab.evaluate(async () => jobs.patch("J1", { status: "closed" }, { seen: await jobs.get("J1") }));
  crew.wifi.leadTo(train);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { status: ["closed", "unsafe"] });
});

test("a delete takes all the tablet's additions, and what a discarded edit had hidden", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.put("J2", { status: "open" });
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.patch("J2", { status: "fixed" });
    await jobs.delete("J2");
    await tablet.discard((await tablet.queue())[0]!);
    for (let part = 0; part < 110; part++) await jobs.apply("J1", { $addToSet: { parts: part } });
    await jobs.delete("J1");
  });
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { pending: 0 });
  assert.equal(await office.count(), 0);
});

test("a batch's pull takes what the batch itself has set or added", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  const tab = await crew.open();
  await tab.evaluate(async () => {
    const where = { collection: jobs.name, id: "J1" };
    await tablet.batch([
      { ...where, op: "patch", body: { parts: ["nut", "pad"] } },
      { ...where, op: "update", body: { $addToSet: { parts: "shim" } } },
      { ...where, op: "update", body: { $pull: { parts: { $in: ["nut", "shim"] } } } },
    ]);
  });
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual((await office.get("J1"))?.body, { parts: ["pad"] });
});

test("one edit is one line, which an append-only collection takes", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.putRules({ append_only: true });
  const tab = await crew.open();
  await tab.evaluate(() => jobs.apply("J1", { $set: { status: "open" }, $inc: { bolts: 1 } }));
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual((await office.get("J1"))?.body, { status: "open", bolts: 1 });
});

test(
  "a delete of a record that the tablet has never fetched is refused, unless it is its own",
  patiently,
  async (t) => {
    const crew = await railway.tabletFor(t, depot);
    await crew.jobsAt(depot).put("K1", { status: "open" });
    const tab = await crew.open(undefined, { scope: [`${crew.name}/J`] });
    assert.equal(await tab.evaluate(() => failureOf(jobs.delete("K1"))), "Refused 421");
    await tab.evaluate(() => Promise.all([jobs.put("K2", { status: "open" }), jobs.delete("K2")]));
    await untilStatus(tab, { pending: 0 });
    assert.equal(await crew.jobsAt(depot).count(), 1);

    crew.wifi.leadTo(undefined);
    await crew.open(tab);
    assert.equal(await tab.evaluate(() => failureOf(jobs.delete("K1"))), "Refused 503");
  },
);

test("a removal waits for a replica that shows its value, also after a resync", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  const tab = await crew.open();
  radio.leadTo(undefined);
  await office.put("J2", { status: "open" });
  await untilCount(tab, { _id: "J2" });
  await tab.evaluate(() => jobs.apply("J1", { $addToSet: { parts: "nut" } }));
  await untilStatus(tab, { pending: 0 });
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.apply("J1", { $pull: { parts: "nut" } });
    await jobs.delete("J2");
    await tablet.resync();
    await jobs.put("J3", {});
  });
  crew.wifi.leadTo(train);
  await untilQueue(tab, "queued", "queued", "saved");
  await railway.settle();
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual([(await office.get("J1"))?.body, await office.get("J2")], [{ parts: [] }, undefined]);
});

test("a choice between conflicts waits for a train that lacks them, while a new value goes", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  radio.leadTo(undefined);
  for (const status of ["open", "unsafe"]) await office.patch("J1", { status }, { replaces: [] });
  await office.put("J2", { status: "open" });
  const tab = await crew.open();
  crew.wifi.leadTo(train);
  await tab.evaluate(async () => {
    await jobs.resolve((await jobs.get("J1"))!, "status", "fixed");
    await jobs.patch("J2", { status: "unsafe" });
  });
  await untilQueue(tab, "queued", "saved");
  await railway.settle();
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { status: ["fixed"] });
});

test("a patch that a train refuses for lack of its record waits until the train has it", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.putRules({ schema: { required: ["km"] } });
  await railway.settle();
  radio.leadTo(undefined);
  await office.put("J1", { km: 4 });
  const tab = await crew.open();
  crew.wifi.leadTo(train);
  await tab.evaluate(() => jobs.patch("J1", { status: "unsafe" }));
  while (!crew.wifi.writes) await tab.waitForTimeout(100);
  await untilQueue(tab, "queued");
  await railway.settle();
  await untilStatus(tab, { pending: 0, refused: 0 });
  assert.deepEqual((await office.get("J1"))?.body, { km: 4, status: "unsafe" });
});

test(
  "edits that a train has lost are uncertain at the depot, and keep their effect when released",
  patiently,
  async (t) => {
    const crew = await railway.tabletFor(t);
    const office = crew.jobsAt(depot);
    const tab = await crew.open();
    radio.leadTo(undefined);
    await tab.evaluate(async () => {
      await jobs.put("J1", { status: "open" });
      for (const bolts of [1, 2]) await jobs.apply("J1", { $inc: { bolts } });
    });
    await untilQueue(tab, "saved", "saved", "saved");
    await crew.jobsAt(train).put("J2", {});
    await untilCount(tab, { _id: "J2" });
    // Once this is saved, the tablet has also asked whether its copy shows the others.
    await tab.evaluate(() => jobs.put("J3", {}));
    await untilQueue(tab, ...Array(4).fill("saved"));
    assert.deepEqual(await bodyIn(tab, "J1"), { status: "open", bolts: 3 });
    await tab.evaluate(() => jobs.delete("J1"));
    await untilQueue(tab, ...Array(5).fill("saved"));

    crew.wifi.leadTo(depot);
    await train.kill();
    train.wipe();
    await railway.startTrain();
    await railway.settle();
    await untilStatus(tab, { uncertain: 5 });
    await tab.evaluate(async () => {
      for (const edit of await tablet.queue()) await tablet.release(edit);
    });
    await untilStatus(tab, { pending: 0 });
    assert.equal(await office.get("J1"), undefined);
  },
);

test(
  "a tab can delete what it wrote thousands of edits ago, and a form that it cannot trace is refused",
  { ...patiently, timeout: 900_000 },
  async (t) => {
    const crew = await railway.tabletFor(t, depot);
    const tab = await crew.open();
    crew.wifi.leadTo(undefined);
    const form = await tab.evaluate(async () => {
      await jobs.put("J1", { status: "open" });
      await jobs.put("J2", { status: "open" });
      return jobs.get("J2");
    });
    crew.wifi.leadTo(depot);
    await untilStatus(tab, { pending: 0 });
    await tab.evaluate(async () => {
      for (let i = 0; i < 2100; i++) await jobs.put(`K${i}`, {});
    });
    await untilStatus(tab, { pending: 0 });
    await tab.evaluate(() => jobs.delete("J1"));
    await untilStatus(tab, { pending: 0 });
    assert.equal(await crew.jobsAt(depot).get("J1"), undefined);
    await crew.open(tab);
    assert.equal(await tab.evaluate((seen) => failureOf(jobs.delete("J2", { seen })), form), "RangeError");
  },
);
