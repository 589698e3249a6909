// The compiler is half of this test: it must accept what the replica understands, and reject the marked lines.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Selector } from "tideline-client";
import { Replica } from "./replica.js";

interface Defect {
  status: "open" | "fixed";
  tags: string[];
  assignee?: string;
  readings?: number[];
}

const depot = await new Replica("depot-1").start();
const defects = depot.client.collection<Defect>("defects");
after(() => depot.remove());

const urgent: Defect = { status: "open", tags: ["rail", "urgent"], readings: [1, 9] };
const taken: Defect = { status: "fixed", tags: ["rail"], assignee: "Kim" };
await depot.client.batch([
  { op: "put", collection: "defects", id: "urgent", body: urgent },
  { op: "put", collection: "defects", id: "taken", body: taken },
]);

const find = async (selector: Selector<Defect>) => (await defects.query({ selector })).records.map(({ id }) => id);

test("an array is matched by an element, or as a whole", async () => {
  assert.deepEqual(await find({ tags: "urgent" }), ["urgent"]);
  assert.deepEqual(await find({ tags: { $in: ["urgent", "late"] } }), ["urgent"]);
  assert.deepEqual(await find({ readings: { $gt: 5 } }), ["urgent"]);
  assert.deepEqual(await find({ tags: ["rail"] }), ["taken"]);
});

test("null matches a missing field", async () => {
  assert.deepEqual(await find({ assignee: null }), ["urgent"]);
  assert.deepEqual(await find({ assignee: { $ne: null } }), ["taken"]);
  assert.deepEqual(await find({ assignee: { $in: [null, "Sam"] } }), ["urgent"]);
});

test("a query may be a constant", async () => {
  const query = {
    selector: { $or: [{ status: { $in: ["open"] } }, { tags: ["rail"] }], _id: { $nin: ["other"] } },
    sort: [{ status: "desc" }],
    fields: ["status"],
  } as const;
  assert.deepEqual(
    (await defects.query(query)).records.map(({ body }) => body),
    [{ status: "open" }, { status: "fixed" }],
  );
});

test("a collection without a type takes any selector", async () => {
  assert.equal(await depot.client.collection("defects").count({ tags: { $in: ["urgent"] }, assignee: null }), 1);
});

[
  // @ts-expect-error An element of the wrong type.
  { tags: 3 },
  // @ts-expect-error The same, in a list.
  { tags: { $in: [3] } },
  // @ts-expect-error Not one of the field's values.
  { status: "closed" },
  // @ts-expect-error No such field.
  { asignee: null },
  // @ts-expect-error The replica refuses this.
  { assignee: { $gt: null } },
] satisfies Selector<Defect>[];
