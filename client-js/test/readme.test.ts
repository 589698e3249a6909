import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { Replica, TOKEN } from "./replica.js";

const README = readFileSync(new URL("../../README.md", import.meta.url), "utf8");

test("the README's example saves in a tunnel, and then follows a depot's write", { timeout: 120_000 }, async (t) => {
  const depot = await new Replica("depot-1").start();
  t.after(() => depot.remove());
  const train = await new Replica("train-1").start(`--peer=${depot.listen}`);
  t.after(() => train.remove());
  await train.client.collection("defects").query({ selector: {} }, { waitFor: "current", timeout: "60s" });
  await depot.kill();

  const connection = `url: "http://${train.http}", token: "${TOKEN}"`;
  const [before, after] = /```js\n(.*?)```/s.exec(README)![1]!.split('url: "http://localhost:7401"');
  assert.ok(after, "the example must name the tour's train");
  const example = spawn(process.execPath, ["--input-type=module", "--eval", before + connection + after], {
    cwd: new URL("..", import.meta.url),
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(() => example.kill());
  const printed = createInterface(example.stdout)[Symbol.asyncIterator]();
  assert.equal((await printed.next()).value, "[ 'D1' ]");

  await depot.start();
  await depot.client.collection("defects").put("D2", { line: 12, severity: 5 });
  assert.equal((await printed.next()).value, "[ 'D1', 'D2' ]");
});
