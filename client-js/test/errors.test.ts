import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Tideline } from "tideline-client";
import { Replica } from "./replica.js";

const write = (url: string) => new Tideline({ url }).collection("notes").put("N1", {});

test("a write that met an unknown certificate, or no replica, is known not to be saved", async (t) => {
  const depot = new Replica("depot-1");
  t.after(() => depot.remove());
  await depot.start(...depot.certify());
  await assert.rejects(write(`https://${depot.http}`), { name: "NotSent", message: /certificate.*ca\.pem/ });

  await depot.kill();
  await assert.rejects(write(`https://${depot.http}`), { name: "NotSent", message: /ECONNREFUSED/ });
});

test("a write whose connection broke may have been saved", async (t) => {
  const server = createServer((socket) => socket.once("data", () => socket.resetAndDestroy()));
  t.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");

  await assert.rejects(write(`http://127.0.0.1:${(server.address() as AddressInfo).port}`), { name: "NoAnswer" });
});
