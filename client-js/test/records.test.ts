import assert from "node:assert/strict";
import { after, test } from "node:test";
import { choices, NoAnswer, Tideline } from "tideline-client";
import { all, Replica, TOKEN } from "./replica.js";

interface Defect {
  kind: string;
  severity: number;
}

const depot = await new Replica("depot-1").start();
const defects = depot.client.collection<Defect>("defects");
after(() => depot.remove());

test("a record is put, patched, read and deleted under any id", async () => {
  const id = "Gleis 3/ü?#%";
  await defects.put(id, { kind: "crack", severity: 2 });
  const { tag, onPeer } = await defects.patch(id, { kind: null, severity: 4 }, { waitFor: "peer", timeout: "1ms" });

  const record = await defects.get(id);
  assert.deepEqual([record?.body, record?.tag, onPeer], [{ severity: 4 }, tag, false]);
  await defects.delete(id);
  assert.equal(await defects.get(id), undefined);
  // @ts-expect-error The compiler holds a write to the collection's type.
  await defects.patch(id, { severity: "high" });
});

test("a batch is scanned back over several pages", async () => {
  const ids = Array.from({ length: 2500 }, (_, i) => `A${1000 + i}`);
  const { tags } = await depot.client.batch(
    [...ids, ".."].map((id) => ({ op: "put", collection: "assets", id, body: {} })),
  );

  const assets = depot.client.collection("assets");
  assert.deepEqual(
    (await all(assets.scan({ prefix: "A", waitFor: tags.at(-1) }))).map(({ id }) => id),
    ids,
  );
  await assert.rejects(assets.get(".."), RangeError);
});

test("concurrent updates lose no increment, and a stale condition is refused", async () => {
  const stock = depot.client.collection<{ count: number }>("stock");
  await Promise.all(
    Array.from({ length: 20 }, () => stock.update("rails", (body) => ({ count: (body?.count ?? 0) + 1 }))),
  );

  const record = await stock.get("rails");
  assert.equal(record?.body.count, 20);
  await stock.patch("rails", { count: 0 }, { ifMatch: record.etag });
  await assert.rejects(stock.delete("rails", { ifMatch: record.etag }), { name: "Refused", status: 412 });
});

test("a write that would lose its condition or a value on the way is not sent", async () => {
  const line = { op: "put", collection: "defects", id: "D9", body: {} } as const;
  await assert.rejects(defects.patch("D9", {}, { ifMatch: undefined }), TypeError);
  await assert.rejects(defects.patch("D9", {}, { if_match: "*" } as object), TypeError);
  await assert.rejects(depot.client.batch([{ ...line, if_match: undefined }]), TypeError);
  await assert.rejects(depot.client.batch([line], { ifMatch: "*" } as object), TypeError);
  await assert.rejects(defects.patch("D9", { severity: NaN }), TypeError);
  assert.equal(await defects.get("D9"), undefined);
});

test("a replica with a new disk lists its records only if a partial list will do", async (t) => {
  const train = await new Replica("train-1").start("--peer=127.0.0.1:2");
  t.after(() => train.remove());
  const notes = train.client.collection("notes");
  await assert.rejects(notes.count(), { status: 503, state: "restoring" });
  // Not first: a refusal that takes longer on its way than the replica had been up is rightly a NoAnswer.
  await assert.rejects(notes.put("N1", {}, { ifNoneMatch: "*" }), { status: 503, state: "restoring" });

  await notes.put("N1", {}, { ifNoneMatch: "*", allowPartial: true });
  assert.equal(await notes.count({}, { allowPartial: true }), 1);
  for await (const page of notes.live({}, { allowPartial: true })) return assert.equal(page.records.length, 1);
});

test("a write that is repeated under its own key replaces no later value", async () => {
  const once = { idempotencyKey: crypto.randomUUID() };
  const first = await defects.put("D7", { kind: "crack", severity: 1 }, once);
  await defects.patch("D7", { severity: 5 });

  assert.deepEqual(await defects.put("D7", { kind: "crack", severity: 1 }, once), first);
  assert.equal((await defects.get("D7"))?.body.severity, 5);
  await assert.rejects(defects.delete("D7", { idempotencyKey: "" }), TypeError);
  await assert.rejects(
    defects.update("D7", () => ({}), once as object),
    TypeError,
  );
});

test("an export has every record that the digest counts, and throws if it is cut short", async () => {
  const { records } = await depot.client.digest();
  const exported = await all(depot.client.export());
  assert.equal(exported.length, records);
  assert.deepEqual([...new Set(exported.map(({ collection }) => collection))], await depot.client.collections());

  const fetch = async () => new Response('{"id":"1"}\n{"id', { headers: { "Tideline-State": "current" } });
  await assert.rejects(all(new Tideline({ url: "http://127.0.0.1:2", fetch }).export()), NoAnswer);
});

test("an export that a proxy ends properly between two lines is no answer", async () => {
  const cutting: typeof fetch = async (request) => {
    const whole = await fetch(request);
    const [first] = (await whole.text()).split("\n");
    const headers = {
      "Tideline-State": "current",
      "Content-Type": `${whole.headers.get("Content-Type")}; charset=utf-8`,
    };
    return new Response(`${first}\n`, { headers });
  };
  await assert.rejects(
    all(new Tideline({ url: `http://${depot.http}`, token: async () => TOKEN, fetch: cutting }).export()),
    NoAnswer,
  );
});

test("a refusal, no answer and an abort can be told apart", async () => {
  const stranger = new Tideline({ url: `http://${depot.http}` });
  await assert.rejects(stranger.status(), { name: "Refused", status: 401, state: "current", message: /token/ });
  await assert.rejects(new Tideline({ url: "http://127.0.0.1:2" }).status(), NoAnswer);
  const never = { waitFor: "nobody:0123456789abcdef:1", signal: AbortSignal.timeout(50) };
  await assert.rejects(defects.get("D1", never), { name: "TimeoutError" });
});

test("a null that is chosen in a conflict stays a value, and any other removes the field", async (t) => {
  type Job = { crew: string | null; tool: string | null };
  const train = await new Replica("train-2").start("--peer=127.0.0.1:2");
  t.after(() => train.remove());
  const jobs = depot.client.collection<Job>("jobs");
  const { tag } = await train.client.collection<Job>("jobs").put("J1", { crew: null, tool: "saw" });
  await jobs.put("J1", { crew: "north", tool: "drill" });
  await train.kill();
  await train.start(`--peer=${depot.listen}`);
  const record = (await jobs.get("J1", { waitFor: tag, timeout: "60s" }))!;

  await jobs.resolve(record, "crew", null);
  await jobs.resolve(record, "tool", null);

  const { body, conflicts } = (await jobs.get("J1"))!;
  assert.deepEqual([body, conflicts], [{ crew: null }, {}]);
});

test("edits made in a tunnel give a choice where they differ, and it is resolved", async (t) => {
  const train = await new Replica("train-1").start("--peer=127.0.0.1:2");
  t.after(() => train.remove());
  const { tag } = await train.client.collection<Defect>("defects").put("D1", { kind: "crack", severity: 5 });
  await defects.put("D1", { kind: "crack", severity: 3 });
  await train.kill();
  await train.start(`--peer=${depot.listen}`);

  const listed = await all(depot.client.conflicts({ collection: "defects", waitFor: tag, timeout: "60s" }));
  assert.deepEqual(
    listed.map(({ id }) => id),
    ["D1"],
  );
  const ratedFive = { _id: "D1", severity: 5 };
  assert.deepEqual([await defects.count(ratedFive), await defects.count(ratedFive, { conflicts: "any" })], [0, 1]);
  const counts = defects.liveCount(ratedFive, { conflicts: "any", waitFor: tag });
  assert.equal((await counts.next()).value, 1);
  await counts.return();
  const record = (await defects.get("D1"))!;
  assert.deepEqual(choices(record), new Map([["severity", [3, 5]]]));
  const [shown, lost] = [record.winners!.severity!, record.conflicts.severity![0]!];
  assert.deepEqual([shown.tag, lost.tag], [record.tag, tag]);
  assert.ok(0 < lost.written_at_millis && lost.written_at_millis <= shown.written_at_millis);

  const beforeTheLoserCame = { ...record, conflicts: {}, winners: {} };
  await assert.rejects(defects.resolve(beforeTheLoserCame, "severity", 3), { name: "Refused", status: 412 });

  const [removing, raising] = [() => ({ severity: null }), () => ({ severity: 4 })];
  await assert.rejects(defects.update("D1", removing), { name: "Refused", status: 409 });
  await assert.rejects(defects.update("D1", raising, { merge: "latest" }), { name: "Refused", status: 409 });

  await defects.patch("D1", { severity: 4 });
  await assert.rejects(defects.resolve(record, "severity", 5), { name: "Refused", status: 412 });
  const [again] = (await defects.query({ selector: { _id: "D1" } })).records;
  assert.deepEqual(choices(again!), new Map([["severity", [4, 5]]]));

  assert.ok((await defects.resolve(again!, "severity", 5, { waitFor: "peer", timeout: "60s" })).onPeer);
  // A new train can have the write while it is still restoring, and then refuses the read.
  await train.client.collection("defects").query({ selector: {} }, { waitFor: "current", timeout: "60s" });
  const settled = (await train.client
    .collection<Defect>("defects")
    .get("D1", { waitFor: (await defects.get("D1"))!.tag }))!;
  assert.deepEqual([settled.body.severity, settled.conflicts.severity], [5, undefined]);
});
