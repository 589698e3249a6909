import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "tideline-client";
import { Replica } from "./replica.js";

interface Defect {
  line: number;
  severity: number;
  at: { km: number };
}

const depot = await new Replica("depot-1").start();
const defects = depot.client.collection<Defect>("defects");
const ids = (page: Page<Defect> | void) => page?.records.map(({ id }) => id);
after(() => depot.remove());

for (let n = 1; n <= 5; n++) await defects.put(`D${n}`, { line: n === 4 ? 7 : 12, severity: n, at: { km: 10 * n } });

test("a query is paged by its bookmark, and counted", async () => {
  const selector = { line: 12, "at.km": { $gt: 10 } };
  const first = await defects.query({ selector, sort: [{ severity: "desc" }], limit: 2 });
  const second = await defects.query({ selector, sort: [{ severity: "desc" }], limit: 2, bookmark: first.bookmark });

  assert.deepEqual([ids(first), ids(second), second.bookmark], [["D5", "D3"], ["D2"], null]);
  assert.equal(await defects.count({ $or: [{ line: 7 }, { severity: { $in: [1, 2] } }] }), 3);
  // @ts-expect-error The compiler knows the operators, and so does the replica.
  await assert.rejects(defects.count({ severity: { $near: 3 } }), { status: 400, message: /\$near/ });
});

test("patterns, arrays and negations are typed and understood", async () => {
  const jobs = depot.client.collection<{ note: string; tags: string[]; parts: { name: string; n: number }[] }>("jobs");
  await jobs.put("J1", { note: "Cracked rail", tags: ["rail", "weld"], parts: [{ name: "bolt", n: 4 }] });
  await jobs.put("J2", { note: "Drain", tags: ["rail"], parts: [] });

  assert.equal(await jobs.count({ note: { $regex: "^crack", $options: "i" }, tags: { $all: ["weld", "rail"] } }), 1);
  assert.equal(await jobs.count({ parts: { $elemMatch: { name: "bolt", n: { $gt: 2 } } } }), 1);
  assert.equal(await jobs.count({ $nor: [{ tags: { $not: { $size: 1 } } }] }), 1);
});

test("an index is defined, used and dropped", async () => {
  await defects.putIndex("by-line", ["line", "severity"]);
  while ((await depot.client.indexes())[0]?.state !== "ready") await setTimeout(20);
  assert.equal((await defects.query({ selector: { line: 7 } })).index, "by-line");

  await defects.deleteIndex("by-line");
  assert.deepEqual(await depot.client.indexes(), []);
});

test("a live query follows writes, also after a crash", async () => {
  const live = defects.live({ selector: { line: 30 } });
  assert.deepEqual(ids((await live.next()).value), []);
  await defects.patch("L1", { line: 30 });
  assert.deepEqual(ids((await live.next()).value), ["L1"]);

  await depot.kill();
  await depot.start();
  await defects.patch("L2", { line: 30 });
  assert.deepEqual(ids((await live.next()).value), ["L1", "L2"]);
  await live.return();
});
