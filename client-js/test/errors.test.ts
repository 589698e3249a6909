import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { choices, Tideline } from "tideline-client";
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

test("nor does a path that a proxy has spoilt", async (t) => {
  const depot = await new Replica("depot-1").start();
  t.after(() => depot.remove());
  const spoil = (request: Request) => fetch(request.url.replace("/v1/", "/v1"));
  const notes = new Tideline({ url: `http://${depot.http}`, fetch: spoil }).collection("notes");
  await assert.rejects(notes.get("N1"), { name: "Refused", message: /no such call/ });
});

test("a socket that fails and never closes, as in Node 20, is a lost connection", { timeout: 60_000 }, async (t) => {
  const real = globalThis.WebSocket;
  t.after(() => Object.assign(globalThis, { WebSocket: real }));
  class Failing {
    onerror?: () => void;
    constructor() {
      setImmediate(() => this.onerror?.());
    }
    close() {}
  }
  Object.assign(globalThis, { WebSocket: Failing });
  const fetch = async () =>
    Response.json({ ticket: "t" }, { headers: { "Tideline-State": "current", "Content-Length": "14" } });
  const leaving = new AbortController();
  t.after(() => leaving.abort());
  const notes = new Tideline({ url: "http://replica", fetch, webSockets: true }).collection("notes");
  const causes: string[] = [];
  const onDisconnect = ({ message }: Error) => {
    causes.push(message);
    leaving.abort();
  };
  await notes.live({}, { signal: leaving.signal, onDisconnect }).next();
  assert.match(causes.join(), /closed the stream/);
});

test(
  "a request that is resent unseen, as a browser does, is applied once and never reported as refused",
  { timeout: 120_000 },
  async (t) => {
    const depot = await new Replica("depot-1").start();
    t.after(() => depot.remove());
    let meanwhile: (copy: Request) => Promise<unknown> = async () => {};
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

test("a value that JSON would change is neither saved nor asked for", async () => {
  const fetch = async () => Response.json({ tags: [], count: 0 }, { headers: { "Tideline-State": "current" } });
  const notes = new Tideline({ url: "http://replica", fetch }).collection("notes");
  for (const value of [new Date("31/01/2026"), { toJSON: () => null }, new Set([1]), new Map([[1, 2]]), [undefined]])
    await assert.rejects(notes.patch("N1", { value }), TypeError);
  for (const line of [undefined, NaN, /x/, () => 1, Symbol(), { $gt: undefined }]) {
    await assert.rejects(notes.count({ line }), TypeError);
    await assert.rejects(notes.live({ selector: { line } }).next(), TypeError);
  }

  await notes.patch("N1", { at: new Date(0), gone: null, unchanged: undefined });
  await notes.query({ selector: { line: null }, bookmark: undefined });
});

test("a read whose wait is misspelt is not answered without it", async () => {
  const fetch = async () => Response.json({ records: [], next: null }, { headers: { "Tideline-State": "current" } });
  const replica = new Tideline({ url: "http://replica", fetch });
  const notes = replica.collection("notes");
  const misspelt = { wait_for: "current" } as object;

  await assert.rejects(notes.get("N1", misspelt), TypeError);
  await assert.rejects(notes.count({}, misspelt), TypeError);
  await assert.rejects(notes.scan(misspelt).next(), TypeError);
  await assert.rejects(replica.conflicts(misspelt).next(), TypeError);
  await assert.rejects(notes.live({}, misspelt).next(), TypeError);
  await assert.rejects(replica.changes({ since: "oldest" } as object).next(), TypeError);

  await notes.scan({ prefix: "N", after: "N1", waitFor: "current" }).next();
  await replica.conflicts({ collection: "notes", timeout: "1s" }).next();
});

test("an ETag that a proxy has marked as weak is given as the replica made it", async () => {
  const fetch = async () => Response.json({}, { headers: { "Tideline-State": "current", ETag: 'W/"7"' } });
  const note = await new Tideline({ url: "http://replica", fetch }).collection("notes").get("N1");
  assert.equal(note?.etag, '"7"');
});

test("an answer that a browser ends within its headers is none", async () => {
  for (const status of [200, 412]) {
    const fetch = async () => new Response("", { status, headers: { "Tideline-State": "current", ETag: '"7"' } });
    const notes = new Tideline({ url: "http://replica", fetch }).collection("notes");
    await assert.rejects(notes.get("N1"), { name: "NoAnswer" });
    await assert.rejects(notes.put("N1", {}), { name: "NoAnswer" });
  }
});

test("a URL or a collection that would lead to another path is refused, and not taken for a missing record", () => {
  for (const url of ["http://replica/v1?", "http://replica/index.html#a"])
    assert.throws(() => new Tideline({ url }), RangeError);
  for (const name of [".", ".."]) assert.throws(() => new Tideline({ url: "/" }).collection(name), RangeError);
});

test("an index call that is resent unseen does not undo a later one", async (t) => {
  const depot = await new Replica("depot-1").start();
  t.after(() => depot.remove());
  const twice = async (request: Request) => {
    await (await fetch(request.clone())).text();
    await depot.client.collection("notes").deleteIndex("by-line");
    return fetch(request);
  };
  await new Tideline({ url: `http://${depot.http}`, token: TOKEN, fetch: twice })
    .collection("notes")
    .putIndex("by-line", ["line"]);
  assert.deepEqual(await depot.client.indexes(), []);
});

test("the export of an empty replica is whole", async (t) => {
  const depot = await new Replica("depot-1").start();
  t.after(() => depot.remove());
  assert.ok((await depot.client.export().next()).done);
});

test("a stream waits for current until its first event, and not when it reconnects", async () => {
  const options = { waitFor: "current" };
  for (const open of [
    (db: Tideline) => db.changes(options),
    (db: Tideline) => db.collection("notes").live({}, options),
  ]) {
    const waits: (string | null)[] = [];
    const fetch = async ({ url }: Request) => {
      waits.push(new URL(url).searchParams.get("wait_for"));
      const event = `${url.includes("/changes") ? "id: 1\n" : ""}data: {}\n\n`;
      return new Response(waits.length === 1 ? ": still here\n\n" : event, {
        headers: { "Tideline-State": "current" },
      });
    };
    const stream = open(new Tideline({ url: "http://replica", fetch }));
    await stream.next();
    await stream.next();
    await stream.return();
    assert.deepEqual(waits, ["current", "current", null]);
  }
});

test("a live query that falls silent is opened again, and a slow one is given ever longer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const pass = async (seconds: number) => {
    for (let second = 0; second < seconds; second++) {
      await new Promise(setImmediate);
      t.mock.timers.tick(1000);
    }
  };
  let opened = 0;
  const fetch = async () => {
    const event = new TextEncoder().encode(`data: {"count":${++opened}}\n\n`);
    const { readable, writable } = new TransformStream<Uint8Array, Uint8Array>();
    const send = () =>
      void writable
        .getWriter()
        .write(event)
        .catch(() => {});
    // As a replica of an earlier release, which says nothing during a run.
    setTimeout(send, opened === 1 ? 0 : 45_000);
    return new Response(readable, { headers: { "Tideline-State": "current" } });
  };
  const seen: unknown[] = [];
  const stop = new AbortController();
  const options = { signal: stop.signal, onDisconnect: () => seen.push("lost") };
  const watching = (async () => {
    for await (const result of new Tideline({ url: "http://replica", fetch }).collection("notes").live({}, options))
      seen.push(result);
  })();

  await pass(35);
  assert.deepEqual(seen, [{ count: 1 }, "lost"]);
  await pass(85);
  assert.deepEqual(seen, [{ count: 1 }, "lost", "lost", { count: 3 }]);
  stop.abort();
  await watching;
});

test("resolving writes back no integer that was rounded when it was read", async () => {
  const record = `{"id":"N1","tag":"a:1:1","body":{"serial":9007199254740993,"note":"\\" 9007199254740997"},
    "conflicts":{"serial":[{"value":9007199254740992,"tag":"b:1:1"}]}}`;
  let writes = 0;
  const fetch = async ({ method }: Request) =>
    new Response(method === "GET" ? record : `{"tags":["a:1:${++writes}"]}`, {
      headers: { "Tideline-State": "current", ETag: "e" },
    });
  const notes = new Tideline({ url: "http://replica", fetch }).collection<{ serial: number }>("notes");
  const seen = (await notes.get("N1"))!;

  await assert.rejects(notes.resolve(seen, "serial", seen.body.serial!), {
    name: "TypeError",
    message: /9007199254740993/,
  });
  assert.equal(writes, 0);
  assert.equal(choices(seen).get("serial")?.length, 2);
  await notes.resolve(seen, "serial", 9007199254740996);
  assert.equal(writes, 1);
});

test("the status page sends each write under a key of its own", async () => {
  const source = readFileSync(
    new URL("../../server/src/main/resources/tideline/server/page/api.js", import.meta.url),
    "utf8",
  );
  const keys: (string | null)[] = [];
  const fetch = async (_: string, request: RequestInit) => {
    keys.push(new Headers(request.headers).get("Idempotency-Key"));
    return Response.json({}, { headers: { "Tideline-State": "current" } });
  };
  const browser = {
    fetch,
    crypto,
    AbortSignal,
    sessionStorage: { getItem: () => null },
    JSON: { stringify: JSON.stringify, rawJSON: String },
  };
  await runInNewContext(`${source.replace(/^(import .*|export )/gm, "")}; write({}).then(() => write({}))`, browser);
  assert.equal(new Set(keys).size, 2);
});

test("an export or a backup that ends before its body, or breaks in it, is no answer", async () => {
  const answering = (body: () => ReadableStream) =>
    new Tideline({
      url: "http://replica",
      fetch: async () => new Response(body(), { headers: { "Tideline-State": "current" } }),
    });
  const broken = () => new ReadableStream({ pull: (controller) => controller.error(new TypeError("network error")) });

  for (const client of [answering(() => new Blob().stream()), answering(broken)]) {
    await assert.rejects(client.export().next(), { name: "NoAnswer" });
    await assert.rejects((await client.backup()).getReader().read(), { name: "NoAnswer" });
  }
});

test("resolving replaces no member that a query left out", async () => {
  const disputed = (shown: object, other: object) => ({
    id: "A1",
    tag: "a:1:1",
    body: { site: shown },
    winners: { site: { tag: "a:1:1" } },
    conflicts: { site: [{ value: other, tag: "b:1:1" }] },
  });
  const resolveAgainst = async (whole: object) => {
    const fetch = async ({ method, url }: Request) => {
      const listed = { records: [disputed({ km: 1 }, { km: 2 })] };
      const answer = url.includes("/query") ? listed : method === "GET" ? whole : { tags: ["a:1:2"] };
      return Response.json(answer, { headers: { "Tideline-State": "current", ETag: "e" } });
    };
    const assets = new Tideline({ url: "http://replica", fetch }).collection<{ site: { km: number } }>("assets");
    const seen = (await assets.query({})).records[0]!;
    seen.body.site!.km = 3;
    return assets.resolve(seen, "site", seen.body.site!);
  };

  const refusal = { status: 412, message: /only part/ };
  await assert.rejects(resolveAgainst(disputed({ km: 1, hazard: "rail" }, { km: 2 })), refusal);
  await assert.rejects(resolveAgainst(disputed({ km: 1 }, { km: 2, hazard: "slip" })), refusal);
  assert.equal((await resolveAgainst(disputed({ km: 1 }, { km: 2 }))).tag, "a:1:2");
});

test("resolving replaces no change to a counter or a set that came late, under the same tag", async () => {
  const disputed = (shown: unknown, other: unknown) => ({
    id: "S1",
    tag: "a:1:1",
    body: { left: shown },
    winners: { left: { tag: "a:1:1" } },
    conflicts: { left: [{ value: other, tag: "b:1:1" }] },
  });
  const resolveAgainst = async (first: object, later: object) => {
    const fetch = async ({ method, url }: Request) => {
      const answer = url.includes("/query") ? { records: [first] } : method === "GET" ? later : { tags: ["a:1:2"] };
      return Response.json(answer, { headers: { "Tideline-State": "current", ETag: "e" } });
    };
    const stock = new Tideline({ url: "http://replica", fetch }).collection<{ left: unknown }>("stock");
    const seen = (await stock.query({})).records[0]!;
    if (Array.isArray(seen.body.left)) seen.body.left[0] = "edited in place";
    return stock.resolve(seen, "left", seen.body.left);
  };

  const refusal = { status: 412 };
  await assert.rejects(resolveAgainst(disputed(100, 90), disputed(70, 90)), refusal);
  await assert.rejects(resolveAgainst(disputed(null, 40), disputed(null, 10)), refusal);
  await assert.rejects(resolveAgainst(disputed(["bolt"], 1), disputed(["unsafe"], 1)), refusal);
  assert.equal((await resolveAgainst(disputed(["bolt"], 1), disputed(["bolt"], 1))).tag, "a:1:2");
});

test("no part of a backup that a proxy has ended properly passes for the whole", async () => {
  const empty = "\0\0\0\0sum.";
  const backupOf = (header: string, sections: number) =>
    `tideline backup\n\0\0\0${String.fromCharCode(header.length)}sum.${header}\0\0\0\x08sum.${empty.repeat(1 + sections)}`;
  const scoped = "\x05\x01t\x07\x02md\x01clock id\x09\x0b\x02\x0c\x01";
  const backups = [backupOf("\x03h", 2), backupOf("\x04h", 3), backupOf(scoped, 2), backupOf(`${scoped}\x0c\x01`, 3)];
  const download = async (...pieces: string[]) => {
    const body = new ReadableStream({
      start(controller) {
        pieces.forEach((piece) => controller.enqueue(Buffer.from(piece)));
        controller.close();
      },
    });
    const fetch = async () => new Response(body, { headers: { "Tideline-State": "current" } });
    return new Response(await new Tideline({ url: "http://replica", fetch }).backup()).text();
  };

  for (const backup of backups) {
    for (let length = 1; length < backup.length; length++) {
      await assert.rejects(download(backup.slice(0, length)), { name: "NoAnswer" });
      assert.equal(await download(backup.slice(0, length), backup.slice(length)), backup);
    }
  }
});

test("the refusal of a retry is no answer unless the replica's keys reach back to its first attempt", async () => {
  const retryAfter = (ageMillis: number) => {
    const headers = { "Tideline-State": "current", "Tideline-Keys-Kept-Millis": "3600000" };
    const fetch = async () => Response.json({ detail: "it exists" }, { status: 412, headers });
    const key = { idempotencyKey: `aged-${ageMillis}`, keyCreated: new Date(Date.now() - ageMillis) };
    return new Tideline({ url: "http://replica", fetch }).collection("stock").put("S1", {}, key);
  };
  await assert.rejects(retryAfter(7_200_000), { name: "NoAnswer" });
  await assert.rejects(retryAfter(1_000), { name: "Refused", status: 412 });
});
