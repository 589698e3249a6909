import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Replica } from "./replica.js";

interface Stock {
  bolts: number;
  tags?: string[];
  note: string;
}

const depot = await new Replica("depot-1").start();
const stock = depot.client.collection<Stock>("stock");
after(() => depot.remove());

test("operators change a counter and a set, and a retry counts once", async () => {
  await stock.put("M12", { bolts: 100, note: "old" });
  await stock.apply("M12", {
    $inc: { bolts: -4 },
    $addToSet: { tags: { $each: ["b", "a", "c"] } },
    $unset: { note: "" },
  });
  const again = { $inc: { bolts: -6 }, $pull: { tags: "c" } };
  await stock.apply("M12", again, { idempotencyKey: "k1" });
  await stock.apply("M12", again, { idempotencyKey: "k1" });
  assert.deepEqual((await stock.get("M12"))?.body, { bolts: 90, tags: ["a", "b"] });
});

test("the compiler and the replica both refuse to count in a string", async () => {
  await stock.patch("M16", { note: "text" });
  // @ts-expect-error Only a number can be counted in.
  await assert.rejects(stock.apply("M16", { $inc: { note: 1 } }), { status: 409 });
});
