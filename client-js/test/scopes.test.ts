import assert from "node:assert/strict";
import { after, test } from "node:test";
import { all, Replica } from "./replica.js";

const depot = await new Replica("depot-1").start();
const train = await new Replica("train-1").start(`--peer=${depot.listen}`, "--scope=alerts,defects/D020..D039");
after(() => Promise.all([train.remove(), depot.remove()]));

test("a scoped train refuses what it does not hold, and agrees with its depot on the rest", async () => {
  const defects = train.client.collection("defects");
  await train.client.status({ waitFor: "current", timeout: "60s" });
  assert.equal((await defects.put("D020", {})).outsideScope, undefined);
  assert.equal((await defects.put("D040", {}, { waitFor: "peer", timeout: "60s" })).outsideScope, true);

  await assert.rejects(defects.get("D040"), { status: 421 });
  await assert.rejects(defects.count(), { status: 421 });
  assert.equal(await defects.count({}, { within: "scope" }), 1);
  assert.deepEqual((await train.client.status()).scope.held, ["alerts", "defects/D020..D039"]);
  assert.deepEqual(
    await depot.client.digest({ scope: ["alerts", "defects/D020..D039"], waitFor: (await defects.get("D020"))!.tag }),
    await train.client.digest({ within: "scope" }),
  );
  assert.equal((await all(depot.client.export({ scope: ["defects/D020"] }))).length, 1);
});
