import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { SyncLine } from "tideline-client";
import { all, Replica } from "./replica.js";

const depot = await new Replica("depot-1").start();
after(() => depot.remove());

const summary = (line: SyncLine) =>
  "record" in line ? `+${line.record.id}` : "removed" in line ? `-${line.removed.id}` : Object.keys(line)[0];

test("a sync resumes from a live sync's later checkpoint, with only what has changed since", async () => {
  const defects = depot.client.collection("defects");
  const scope = ["defects/D1"];
  await defects.put("D10", {});
  const seen = [];
  let checkpoint;
  for await (const line of depot.client.sync({ scope, live: true })) {
    seen.push(summary(line));
    if (!("checkpoint" in line)) continue;
    checkpoint = line.checkpoint;
    if (seen.includes("+D11")) break;
    await defects.put("D11", {});
  }
  assert.deepEqual(seen, ["+D10", "checkpoint", "+D11", "checkpoint"]);

  await defects.delete("D10");
  await defects.put("D20", {});
  assert.deepEqual((await all(depot.client.sync({ scope, checkpoint }))).map(summary), ["-D10", "checkpoint"]);
  const wider = await all(depot.client.sync({ scope: ["defects"], checkpoint }));
  assert.deepEqual(wider.map(summary), ["reset", "+D11", "+D20", "checkpoint"]);
});

test("a live sync throws when its replica dies", async () => {
  const lines = depot.client.sync({ scope: ["alerts"], live: true });
  await lines.next();
  await depot.kill();
  await assert.rejects(all(lines), { name: "NoAnswer" });
});
