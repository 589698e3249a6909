// Writes with an idempotency key, at a train whose disk is replaced in a tunnel.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Replica } from "./replica.js";

test("a new disk takes every new write, and no retry of what its old disk may have saved", async (t) => {
  const train = await new Replica("train-1").start("--peer=127.0.0.1:1");
  t.after(() => train.remove());
  const put = (options: object) => train.client.collection("notes").put("1", {}, options);
  const [sent, unsent] = [{ idempotencyKey: "sent" }, { idempotencyKey: "unsent" }];
  const created = new Date();
  await put(sent);

  await train.kill();
  train.wipe();
  // The first of these may still find a connection in the pool.
  await assert.rejects(put({}));
  await assert.rejects(put(unsent), { name: "NotSent" });
  await train.start("--peer=127.0.0.1:1");

  const cannotTell = { name: "NoAnswer", message: /cannot tell/ };
  await assert.rejects(put(sent), cannotTell);
  await assert.rejects(put({ ...sent, allowPartial: true }), cannotTell);
  await assert.rejects(put({ idempotencyKey: "queued", keyCreated: created }), cannotTell);
  assert.equal(await train.client.collection("notes").count({}, { allowPartial: true }), 0);

  await put({});
  await put(unsent);
  await put({ idempotencyKey: "just-queued", keyCreated: new Date() });
});
