import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Tideline } from "tideline-client";
import { Replica, TOKEN } from "./replica.js";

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

test("a proxy's error says nothing of a write or a record", async () => {
  for (const status of [200, 404, 502, 504]) {
    const fetch = async () => new Response("{}", { status });
    const notes = new Tideline({ url: "http://proxy", fetch }).collection("notes");
    await assert.rejects(notes.put("N1", {}), { name: "NoAnswer" });
    await assert.rejects(notes.get("N1"), { name: "NoAnswer" });
  }
});

test(
  "a request that is resent unseen, as a browser does, is applied once and never reported as refused",
  { timeout: 120_000 },
  async (t) => {
    const depot = await new Replica("depot-1").start();
    t.after(() => depot.remove());
    let meanwhile = async (_copy: Request) => {};
    const twice = async (request: Request) => {
      await (await fetch(request.clone())).text();
      if (request.method === "POST") await meanwhile(request);
      return fetch(request);
    };
    const url = `http://${depot.http}`;
    const stock = new Tideline({ url, token: TOKEN, fetch: twice }).collection<{ taken: number }>("stock");
    const take = () => stock.update("rails", (rails) => ({ taken: (rails?.taken ?? 0) + 4 }), { signal: t.signal });

    await take();
    meanwhile = async () => void (await depot.kill(), await depot.start());
    await take();
    assert.equal((await stock.get("rails"))?.body.taken, 8);

    meanwhile = async (copy) => copy.headers.set("Authorization", "Bearer withdrawn");
    await assert.rejects(take(), { name: "NoAnswer", message: /cannot tell/ });
    assert.equal((await stock.get("rails"))?.body.taken, 12);
  },
);

test("no read is answered from a browser's cache, whatever an older replica allows", async () => {
  let mode;
  const fetch = async (request: Request) => {
    mode = request.cache;
    return new Response("{}", { status: 404, headers: { "Tideline-State": "current" } });
  };
  await new Tideline({ url: "http://replica", fetch }).collection("notes").get("N1");
  assert.equal(mode, "no-store");
});
