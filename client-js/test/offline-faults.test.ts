// No edit is lost or applied twice. Each test counts bolts, since a second save would show in the sum.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Page } from "playwright-core";
import { skip } from "./chromium.js";
import { bodyIn, patiently, Railway, untilCount, untilQueue, untilStatus, valuesOf } from "./tablets.js";

const railway = new Railway();
const { depot, train, radio } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

const takeBolt = (tab: Page, id = "J1") => tab.evaluate((id) => jobs.apply(id, { $inc: { bolts: 1 } }), id);

test("a request or an answer that is lost is settled by its train, even after a crash", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const tab = await crew.open();
  for (const [what, bolts] of [["answer", 1] as const, ["request", 2] as const]) {
    await Promise.all([crew.wifi.loseNext(what), takeBolt(tab)]);
    await train.kill();
    await Promise.all([railway.startTrain(), crew.open(tab)]);
    assert.deepEqual(await bodyIn(tab, "J1"), { bolts });

    crew.wifi.leadTo(train);
    await untilStatus(tab, { pending: 0 });
    assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { bolts: [bolts] });
  }
});

test("an unanswered edit goes through no other replica, and holds up only its own record", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const tab = await crew.open();
  await Promise.all([crew.wifi.loseNext("answer"), takeBolt(tab)]);
  await takeBolt(tab);
  await takeBolt(tab, "J2");
  await railway.settle();

  crew.wifi.leadTo(depot);
  await untilQueue(tab, "uncertain", "queued");
  await crew.jobsAt(depot).put("J3", {});
  await untilCount(tab, { _id: "J3" });
  assert.deepEqual(await bodyIn(tab, "J1"), { bolts: 2 });
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { bolts: [1] });
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J2"), { bolts: [1] });

  crew.wifi.leadTo(train);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(crew.jobsAt(depot), "J1"), { bolts: [2] });
});

test("a delete removes the tablet's own earlier values, though it spares one that was hidden", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const office = crew.jobsAt(depot);
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.put("J1", { kind: "crack" });
    await jobs.patch("J1", { status: "fixed" });
  });
  const lost = crew.wifi.loseNext("request", 1);
  crew.wifi.leadTo(train);
  await lost;
  await railway.settle();
  await office.patch("J1", { status: "unsafe" });
  await office.put("J2", {});
  crew.wifi.leadTo(depot);
  await untilCount(tab, { _id: "J2" });
  await untilQueue(tab, "uncertain");
  // Once this is delivered, the tablet has also asked whether its copy shows the put.
  await takeBolt(tab, "J3");
  await untilQueue(tab, "uncertain");

  await tab.evaluate(() => jobs.get("J1").then(() => jobs.delete("J1")));
  await railway.settle();
  crew.wifi.leadTo(train);
  await untilStatus(tab, { pending: 0 });
  assert.deepEqual(await valuesOf(office, "J1"), { status: ["unsafe"] });
});

test("a tablet that leaves its train in a tunnel goes on at the depot", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const office = crew.jobsAt(depot);
  const tab = await crew.open(undefined, { otherUrls: [`http://${depot.http}`] });
  radio.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.apply("J1", { $inc: { bolts: 1 }, $set: { status: "open" } });
    await jobs.file("J1", "photo").put(new Blob(["rust"]));
  });
  await untilQueue(tab, "saved", "saved");

  crew.wifi.leadTo(undefined);
  await tab.evaluate(() => jobs.patch("J1", { status: "unsafe" }));
  await takeBolt(tab, "J2");
  await untilQueue(tab, "saved", "saved", "queued");
  assert.equal(await office.get("J1"), undefined);
  assert.deepEqual(await valuesOf(office, "J2"), { bolts: [1] });

  await railway.settle();
  await untilStatus(tab, { pending: 0, url: `http://${depot.http}` });
  const { bolts, status } = await valuesOf(office, "J1");
  assert.deepEqual([bolts, status], [[1], ["unsafe"]]);
  await train.kill();
  assert.equal(await (await (await office.file("J1", "photo").get())!.blob()).text(), "rust");
  await railway.startTrain();
});

test("edits that a wiped train had are uncertain until the application decides", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const office = crew.jobsAt(depot);
  const tab = await crew.open();
  radio.leadTo(undefined);
  await takeBolt(tab);
  await tab.evaluate(() => jobs.file("J2", "photo").put(new Blob(["rust"])));
  await untilQueue(tab, "saved", "saved");
  await Promise.all([crew.wifi.loseNext("answer"), takeBolt(tab, "J3")]);

  await train.kill();
  train.wipe();
  await railway.startTrain();
  await railway.settle();
  crew.wifi.leadTo(train);
  await crew.open(tab);
  await untilStatus(tab, { pending: 3, uncertain: 3 });
  await office.put("J4", {});
  await untilCount(tab, { _id: "J4" });
  assert.equal(await office.count(), 1);
  assert.equal(await tab.evaluate(() => jobs.count()), 4);

  await tab.evaluate(async () => Promise.all((await tablet.queue()).map((edit) => tablet.release(edit))));
  await untilStatus(tab, { pending: 0 });
  for (const id of ["J1", "J3"]) assert.deepEqual(await valuesOf(office, id), { bolts: [1] });
  assert.equal(await (await (await office.file("J2", "photo").get())!.blob()).text(), "rust");
});
