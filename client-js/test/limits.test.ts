import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Tideline } from "tideline-client";

test("Node's own time limits do not cut a call short", async (t) => {
  const server = createServer(async (request, response) => {
    const pause = (part: string) => setTimeout(request.url!.includes(part) ? 2500 : 0);
    await pause("late-headers");
    response.writeHead(200, { "Tideline-State": "current", Connection: "close" }).write("{");
    await pause("late-body");
    response.end('"body":{}}');
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;

  // This shortens the limits, which are five minutes. The first call makes Node load its dispatcher.
  await (await fetch(url)).text();
  const globals = globalThis as unknown as Record<symbol, { constructor: new (limits: object) => never }>;
  const name = Symbol.for("undici.globalDispatcher.1");
  globals[name] = new globals[name]!.constructor({ headersTimeout: 1, bodyTimeout: 1 });

  const notes = new Tideline({ url }).collection("notes");
  const ids = ["late-headers", "late-body"];
  const records = await Promise.all(ids.map((id) => notes.get(id)));
  assert.equal(records.filter(Boolean).length, 2);
});
