import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { executablePath, serve, skip } from "./chromium.js";
import { Wifi } from "./links.js";
import { Replica, TOKEN } from "./replica.js";

const TOUR = readFileSync(new URL("../../docs/tour.md", import.meta.url), "utf8");

test("the tour's tablet saves with no replica, and delivers once it has one", { skip, timeout: 180_000 }, async (t) => {
  const wifi = await new Wifi().open();
  const [before, after] = /```js\n(.*?)```/s.exec(TOUR)![1]!.split('url: "http://localhost:7401"');
  assert.ok(after, "the example must name the tour's train");
  const origin = await serve(`${before}url: "http://${wifi.address}", token: "${TOKEN}"${after}`);
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  const tab = await browser.newPage();
  const printed = (text: string) =>
    tab.waitForEvent("console", { predicate: (line) => line.text() === text, timeout: 0 });
  const lines = ["a depot has it", "D1,D2"].map(printed);
  await tab.goto(origin);

  const depot = await new Replica("depot-1").start(`--allow-origin=${origin}`);
  t.after(() => depot.remove());
  const defects = depot.client.collection("defects");
  await defects.put("D1", { kind: "crack", severity: 4 });
  wifi.leadTo(depot);

  await Promise.all(lines);
  assert.deepEqual((await defects.get("D2"))?.body, { kind: "loose bolt", severity: 3 });
});
