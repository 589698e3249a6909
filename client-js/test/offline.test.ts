import "fake-indexeddb/auto";
import assert from "node:assert/strict";
import { after, before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openDB } from "idb";
import { type Connection, type Offline, Tideline } from "tideline-client";
import { Railway, until } from "./railway.js";
import { all, TOKEN } from "./replica.js";

const railway = new Railway();
before(() => railway.start());
after(() => railway.remove());
let tests = 0;

const sent = (tablet: Offline) => until(async () => (await tablet.status()).pending, 0);

/** A collection of the test's own with one record, and a tablet that is in range of only the first train. */
async function start(t: TestContext) {
  const name = `defects-${++tests}`;
  const office = railway.depot.client.collection(name);
  await office.put("D1", { severity: 2, bolts: 10, tags: ["rail"] });
  await railway.settle();
  const [first, second] = await railway.wiFis();
  second.cut();
  const open = async (token: Connection["token"] = TOKEN, scope = [name]) => {
    const tablet = await new Tideline({ url: first.url, token }).offline({ scope, otherUrls: [second.url], name });
    t.after(() => tablet.close());
    return { tablet, defects: tablet.collection(name) };
  };
  const synced = async (...options: Parameters<typeof open>) => {
    const opened = await open(...options);
    await opened.defects.liveCount({}, { within: "scope" }).next();
    return opened;
  };
  const atOffice = async (id: string) => {
    const record = await office.get(id);
    return record ? [record.body, record.conflicts] : null;
  };
  return { name, office, atOffice, first, second, open, synced };
}

test("edits are shown at once, outlive a reload, and merge with what others did meanwhile", async (t) => {
  const { office, atOffice, first, second, open, synced } = await start(t);
  const before = await synced();
  first.cut();
  await before.defects.apply("D1", { $inc: { bolts: -4 }, $addToSet: { tags: "clip" } });
  await before.defects.apply("D1", { $inc: { bolts: -1 }, $pull: { tags: "rail" }, $set: { crew: null } });
  await before.defects.put("D2", { severity: 5 });
  await before.defects.file("D2", "photo").put(new Blob(["crack"], { type: "image/png" }));
  await before.defects.put("D2", { ...(await before.defects.get("D2"))!.body, severity: 4 });
  await before.tablet.close();
  await office.apply("D1", { $inc: { bolts: 100 }, $set: { severity: 3 } });

  const { tablet, defects } = await open();
  const { body, pending } = (await defects.get("D1"))!;
  assert.deepEqual([body, pending], [{ severity: 2, bolts: 5, tags: ["clip"], crew: null }, true]);
  assert.equal(await (await defects.file("D2", "photo").get())?.text(), "crack");
  second.heal();
  await sent(tablet);

  const merged = { severity: 3, bolts: 105, tags: ["clip"], crew: null };
  assert.deepEqual(await atOffice("D1"), [merged, {}]);
  assert.equal(await (await (await office.file("D2", "photo").get())!.blob()).text(), "crack");
  await until(() => all(defects.scan()), await all(office.scan()));
});

test("an edit whose answer was lost does not undo what the office did about it", async (t) => {
  const { office, atOffice, first, second, synced } = await start(t);
  const { tablet, defects } = await synced();
  const edits = [
    [() => defects.put("D2", { severity: 5 }), () => office.delete("D2")],
    [() => defects.patch("D1", { severity: 5 }), () => office.patch("D1", { severity: 2 })],
    [() => defects.apply("D1", { $addToSet: { tags: "x" } }), () => office.apply("D1", { $pull: { tags: "x" } })],
  ] as const;
  let [here, next] = [first, second];
  for (const [edit, undo] of edits) {
    await Promise.all([here.leaveDuring(/batch/), edit()]);
    await railway.settle();
    await undo();
    await railway.settle();
    next.heal();
    await sent(tablet);
    [here, next] = [next, here];
  }

  assert.equal(await atOffice("D2"), null);
  assert.deepEqual(await atOffice("D1"), [{ severity: 2, bolts: 10, tags: ["rail"] }, {}]);
});

test("a request that arrives long after its edit was delivered changes nothing", async (t) => {
  const { office, first, synced } = await start(t);
  const { tablet, defects } = await synced();
  first.fate = () => (first.held.length ? "pass" : "hold the request");
  await defects.put("D2", { severity: 5 });
  await defects.delete("D2");
  await sent(tablet);

  assert.equal(await first.held[0]!(), 412);
  assert.equal(await office.get("D2"), undefined);
});

test("edits that were saved on both sides of a partition count once, and undo nothing that followed them", async (t) => {
  const { name, office, atOffice, first, second, synced } = await start(t);
  const { tablet, defects } = await synced();
  railway.radios[0].cut();
  for (const id of ["D2", "D3"]) await defects.put(id, { severity: 1 });
  await until(() => railway.trains[0].client.collection(name).count(), 3);
  const update = { $inc: { bolts: -4 }, $addToSet: { tags: "clip" }, $set: { severity: 3, km: 7 } };
  await Promise.all([first.leaveDuring(/batch/), defects.apply("D1", update)]);
  assert.equal((await tablet.status()).pending, 3);

  second.heal();
  await defects.apply("D1", { $pull: { tags: "clip" }, $set: { severity: 4 } });
  await defects.delete("D2");
  await sent(tablet);
  await office.delete("D3");
  await railway.settle();

  await until(() => atOffice("D1"), [{ severity: 4, km: 7, bolts: 6, tags: ["rail"] }, {}]);
  await until(() => office.count(), 1);
  await until(() => all(defects.scan()), await all(office.scan()));
});

test("a record that was deleted on the side that lost its answer does not come back from the other", async (t) => {
  const { name, atOffice, first, second, synced } = await start(t);
  const { tablet, defects } = await synced();
  railway.radios[0].cut();
  await Promise.all([first.leaveDuring(/batch/), defects.put("D2", { severity: 1 })]);
  await railway.trains[0].client.collection(name).delete("D2");
  second.heal();
  await sent(tablet);
  await railway.settle();

  await until(() => atOffice("D2"), null);
});

test("an edit that two replicas saved is one value, though its tablet never syncs again", async (t) => {
  const { name, office, atOffice, first, second, synced } = await start(t);
  const { tablet, defects } = await synced();
  const inTunnel = railway.trains[0].client.collection(name);
  railway.radios[0].cut();
  for (const id of ["kept", "deleted", "replaced", "hidden", "erased"]) await defects.put(id, { severity: 1 });
  await until(() => inTunnel.count(), 6);
  first.cut();
  await inTunnel.put("replaced", { severity: 2 });
  await inTunnel.patch("hidden", { severity: 3 }, { merge: "latest" });
  await inTunnel.delete("erased", { merge: "latest" });
  second.heal();
  await sent(tablet);
  await tablet.close();
  await office.delete("deleted");
  await railway.settle();

  assert.deepEqual(await Promise.all(["kept", "replaced", "hidden", "deleted", "erased"].map(atOffice)), [
    ...[1, 2, 3].map((severity) => [{ severity }, {}]),
    null,
    null,
  ]);
});

test("equal edits of two tablets that two replicas saved in opposite orders leave their value", async (t) => {
  const { name, atOffice, first, second, synced } = await start(t);
  const ann = await synced();
  const [bobsFirst, bobsSecond] = await railway.wiFis();
  bobsFirst.cut();
  const client = new Tideline({ url: bobsSecond.url, token: TOKEN });
  const bob = await client.offline({ scope: [name], otherUrls: [bobsFirst.url], name: `${name}-bob` });
  t.after(() => bob.close());
  await bob.collection(name).liveCount({}, { within: "scope" }).next();
  railway.radios.forEach((radio) => radio.cut());
  const update = { $set: { severity: 5 }, $addToSet: { tags: "clip" }, $inc: { bolts: 1 } };
  await Promise.all([first.leaveDuring(/batch/), ann.defects.apply("D1", update)]);
  await Promise.all([bobsSecond.leaveDuring(/batch/), bob.collection(name).apply("D1", update)]);
  second.heal();
  bobsFirst.heal();
  for (const train of railway.trains)
    await until(async () => (await train.client.collection(name).get("D1"))?.body.bolts, 12);
  await railway.settle();

  assert.deepEqual((await atOffice("D1"))?.[0], { severity: 5, bolts: 12, tags: ["clip", "rail"] });
});

test("what a train took in a tunnel is sent again after it loses its disk, and the copy is reset", async (t) => {
  const { name, office, atOffice, first, synced } = await start(t);
  const { tablet, defects } = await synced();
  const [train] = railway.trains;
  railway.radios[0].cut();
  await train.client.collection(name).put("doomed", {});
  await defects.apply("D1", { $inc: { bolts: 1 } });
  await defects.file("D2", "photo").put(new Blob(["crack"]));
  await until(async () => (await all(defects.scan())).filter(({ tag }) => tag.startsWith("train-1")).length, 3);
  await sleep(1000);
  assert.equal((await tablet.status()).pending, 2);

  first.cut();
  await train.kill();
  train.wipe();
  await railway.startTrain(0);
  await railway.settle();
  first.heal();
  await sent(tablet);

  assert.deepEqual(await atOffice("D1"), [{ severity: 2, bolts: 11, tags: ["rail"] }, {}]);
  assert.equal((await office.file("D2", "photo").get())?.size, 5);
  await until(() => all(defects.scan()), await all(office.scan()));
});

test("an edit of a field that has changed is handed back with both values, and holds up no other", async (t) => {
  const { office, atOffice, first, synced } = await start(t);
  const { tablet, defects } = await synced();
  first.cut();
  await defects.patch("D1", { severity: 1 });
  await defects.patch("D1", { tags: null });
  await office.patch("D1", { severity: 5 });
  await railway.settle();
  first.heal();
  await sent(tablet);

  const [edit] = await tablet.setAside();
  assert.deepEqual([edit?.status, edit?.clashes], [412, [{ field: "severity", mine: 1, theirs: [5] }]]);
  assert.deepEqual(await atOffice("D1"), [{ severity: 5, bolts: 10 }, {}]);
  await Promise.all([tablet.retry(edit!), tablet.retry(edit!)]);
  await sent(tablet);
  assert.deepEqual(await atOffice("D1"), [{ severity: 1, bolts: 10 }, {}]);
  assert.deepEqual(await tablet.setAside(), []);
});

test("a value that reached the copy after the application read it is not replaced or deleted", async (t) => {
  const { office, synced } = await start(t);
  const { tablet, defects } = await synced();
  await defects.get("D1");
  await office.patch("D1", { severity: 5, km: 3 });
  await until(() => defects.count({ severity: 5 }), 1);
  await defects.patch("D1", { severity: 1 });
  await defects.delete("D1");
  await sent(tablet);

  const edits = await tablet.setAside();
  assert.deepEqual(
    edits.map(({ clashes }) => clashes.map(({ field }) => field)),
    [["severity"], ["km", "severity"]],
  );
  for (const edit of edits) await tablet.discard(edit);
  assert.equal((await tablet.status()).setAside, 0);
  assert.equal((await defects.get("D1"))?.body.severity, 5);
});

test("refused edits are kept with their files, hold up no other, and can be sent again", async (t) => {
  const { name, office, open, synced } = await start(t);
  const token = await railway.tokenOf("ann", { read: [name], write: [`${name}/D1`] });
  const before = await synced(token);
  await before.defects.apply("D1", { $inc: { bolts: 100, tags: 1 } });
  await before.defects.apply("D1", { $inc: { "a.b": 1 } });
  await before.defects.patch("D1", { note: "x".repeat(2 << 20) });
  await before.defects.file("D2", "photo").put(new Blob(["crack"]));
  await before.defects.apply("D1", { $inc: { bolts: 1 } });
  await sent(before.tablet);
  await before.tablet.close();

  const { tablet } = await open(token);
  const edits = await tablet.setAside();
  assert.deepEqual(
    edits.map(({ status }) => status),
    [409, 400, 413, 403],
  );
  assert.equal((await office.get("D1"))?.body.bolts, 11);
  await railway.tokenOf("ann", { write: [name] });
  await tablet.retry(edits[3]!);
  await sent(tablet);
  assert.equal((await office.file("D2", "photo").get())?.size, 5);
});

test("another user neither sees nor sends the first one's queue, which goes on with a new token", async (t) => {
  const { name, office, first, open, synced } = await start(t);
  let token = await railway.tokenOf("cat", { write: [name] });
  const cat = await synced(() => token);
  first.cut();
  await cat.defects.put("D2", { severity: 5 });
  token = await railway.tokenOf("dan", { write: [name] });
  first.heal();

  const dan = await synced(token);
  assert.equal(await dan.defects.get("D2"), undefined);
  await until(async () => /no longer that of the user/.test((await cat.tablet.status()).trouble?.message ?? ""));
  await cat.tablet.close();
  assert.equal(await office.get("D2"), undefined);

  await sent((await open(await railway.tokenOf("cat", { write: [name] }))).tablet);
  assert.equal((await office.get("D2"))?.written_by, "cat");
});

test("a first sync that is cut leaves no part of a copy to be read", async (t) => {
  const { name, first, open } = await start(t);
  const ids = Array.from({ length: 2000 }, (_, i) => `N${i}`);
  await railway.depot.client.batch(ids.map((id) => ({ op: "put", collection: name, id, body: {} })));
  await railway.settle();
  first.syncBytes = 50_000;
  const { tablet, defects } = await open();
  const firstCount = defects.liveCount().next();
  await defects.put("D2", {});
  await until(async () => (await tablet.status()).trouble?.name, "NoAnswer");

  await assert.rejects(defects.count(), { status: 503 });
  assert.equal(await defects.count({}, { allowPartial: true }), 1);
  first.syncBytes = Infinity;
  assert.equal((await firstCount).value, 2002);
});

test("a read beyond the scope is refused, and so is one of a new range until it has been fetched", async (t) => {
  const { name, office, first, open, synced } = await start(t);
  await office.put("E1", {});
  await railway.settle();
  const narrow = await synced(TOKEN, [`${name}/C..D`]);
  await assert.rejects(narrow.defects.get("E1"), { status: 421 });
  await assert.rejects(narrow.defects.count(), { status: 421 });
  assert.equal(await narrow.defects.count({ _id: { $gte: "D", $lt: "D9" } }), 1);
  await narrow.tablet.close();
  first.cut();

  const { defects } = await open();
  await assert.rejects(defects.get("E1"), { status: 503 });
  assert.equal((await defects.get("D1"))?.body.severity, 2);
  first.heal();
  assert.equal((await defects.liveCount().next()).value, 2);
});

test("a read that lies wholly outside the scope is refused even if it asks to be narrowed", async (t) => {
  const { name, synced } = await start(t);
  const { tablet, defects } = await synced(TOKEN, [`${name}/C..D1`]);
  const within = "scope";

  await assert.rejects(defects.get("E1", { within }), { status: 421 });
  await assert.rejects(all(defects.scan({ prefix: "E", within })), { status: 421 });
  await assert.rejects(tablet.collection("assets").count({}, { within }), { status: 421 });
  assert.equal((await all(defects.scan({ prefix: "D", within }))).length, 1);
});

test("an operator in a patch is refused, and not queued", async (t) => {
  const { first, synced } = await start(t);
  const { tablet, defects } = await synced();
  first.cut();

  await assert.rejects(defects.patch("D1", { $inc: { bolts: 1 } }), /Give \$inc to `apply`/);
  assert.equal((await tablet.status()).pending, 0);
});

test("a copy follows no replica that is behind it until it is told to start afresh", async (t) => {
  const { name, first, second, synced } = await start(t);
  const { tablet, defects } = await synced();
  railway.radios[0].cut();
  await railway.trains[0].client.collection(name).put("D2", { severity: 5 });
  await until(() => defects.count(), 2);
  first.cut();
  second.heal();
  await until(async () => (await tablet.status()).trouble?.status, 503);
  assert.equal(await defects.count(), 2);

  await tablet.resync();
  await until(() => defects.count(), 1);
});

test("two tabs without locks share one queue, and a long log of changes is compacted", async (t) => {
  const { name, office, synced } = await start(t);
  const tabs = [await synced(), await synced()];
  for (let round = 0; round < 6; round++) {
    await Promise.all(tabs.map(({ defects }) => defects.apply("D1", { $inc: { bolts: 1 } })));
    const lines = Array.from(
      { length: 500 },
      (_, i) => ({ op: "put", collection: name, id: `N${i}`, body: { round } }) as const,
    );
    await railway.depot.client.batch(lines);
    for (const { defects } of tabs) await until(() => defects.count({ round }), 500);
  }
  await sent(tabs[0]!.tablet);

  assert.equal((await office.get("D1"))?.body.bolts, 22);
  for (const { defects } of [...tabs, await synced()]) await until(() => all(defects.scan()), await all(office.scan()));
  const database = await openDB(`tideline//${name}`);
  assert.ok((await database.getAll("pages")).flatMap((page) => JSON.parse(page)).length < 2600);
});

test("an edit stays queued while only a neighbour has it, and not once that neighbour has delivered it", async (t) => {
  const { name, office, synced } = await start(t);
  const [one, other] = railway.trains;
  await Promise.all([one.kill(), other.kill()]);
  await Promise.all([
    railway.startTrain(0, `--neighbour=${other.listen}`),
    railway.startTrain(1, `--neighbour=${one.listen}`),
  ]);
  await railway.settle();
  const { tablet, defects } = await synced();
  railway.radios.forEach((radio) => radio.cut());
  await defects.put("D2", { severity: 5 });
  await until(() => other.client.collection(name).count(), 2);
  await sleep(2000);
  assert.equal((await tablet.status()).pending, 1);

  railway.radios[1].heal();
  await sent(tablet);
  assert.equal(await office.count(), 2);
});
