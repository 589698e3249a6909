import assert from "node:assert/strict";
import { after, test } from "node:test";
import { all, Replica } from "./replica.js";

const depot = await new Replica("depot-1").start();
after(() => depot.remove());

test("a collection's rules refuse a write, and its history is read across pages and erased", async () => {
  const defects = depot.client.collection("defects");
  const rules = { schema: { properties: { severity: { type: "integer" } } }, append_only: false, history: true };
  await defects.putRules(rules);
  assert.deepEqual(await defects.rules(), rules);
  await assert.rejects(defects.put("D1", { severity: "banana" }), { status: 422 });

  const { tags } = await depot.client.batch(
    Array.from({ length: 1001 }, (_, severity) => ({ op: "put", collection: "defects", id: "D1", body: { severity } })),
  );
  const history = await all(defects.history("D1"));
  assert.deepEqual(
    history.map(({ tag, body }) => [tag, body?.severity]),
    tags.map((tag, severity) => [tag, severity]),
  );

  await defects.eraseHistory("D1");
  assert.deepEqual(await all(defects.history("D1")), []);
});
