// A tablet's edit is saved by a train in a tunnel, which loses the answer, and again by the depot.
import "fake-indexeddb/auto";
import { release, replica, link, until, settle, say, check, sleep, sh } from "./fleet.mjs";
const { Tideline } = await import(release + "/client-js/dist/index.js");
const d = await replica("depot-1", "depot"), t = await replica("train-1", "train"), radio = await link(d.listen);
await Promise.all([d.start(["--new-fleet"]), t.start(["--peer", radio.address])]);
await until("receipts", async () => (await t.call("POST", "/v1/batch?receipt=x:1", { op: "patch", collection: "x", id: "1", body: { a: 1 }, if_none_match: "*" })).code == 200);
const edits = {
  patch: (c, id) => c.patch(id, { a: 2 }), put: (c, id) => c.put(id, { a: 2 }), create: (c, id) => c.put(id, { a: 2 }),
  inc: (c, id) => c.apply(id, { $inc: { n: 5 } }), add: (c, id) => c.apply(id, { $addToSet: { s: "y" } }),
  del: (c, id) => c.delete(id), file: (c, id) => c.file(id, "photo").put(new Blob(["hello"])),
};
const between = { nothing: async () => {}, trainDeletes: (id) => t.write("DELETE", id), depotDeletes: (id) => d.write("DELETE", id),
  trainPuts: (id) => t.write("PUT", id, { a: 9, n: 0 }), depotPuts: (id) => d.write("PUT", id, { a: 9, n: 0 }) };
const base = { a: 1, n: 10, s: ["x"] }, cases = [];
const once = { patch: { ...base, a: 2 }, put: { a: 2 }, create: { a: 2 }, inc: { ...base, n: 15 }, add: { ...base, s: ["x", "y"] }, del: 404 };
for (const e in edits) for (const b in between) { const id = `${e}-${b}`; if (e != "create") await d.write("PUT", "defects/" + id, base); cases.push({ e, b, id, path: "defects/" + id }); }
await settle(d, t);
await Promise.all(cases.map(async (c) => {
  c.t = await link(t.http); c.d = await link(d.http); c.d.cut();
  c.tablet = await new Tideline({ url: "http://" + c.t.address }).offline({ name: c.id, scope: [c.path], otherUrls: ["http://" + c.d.address] });
  c.c = c.tablet.collection("defects"); await until("first sync", async () => (await c.c.get(c.id), true));
}));
radio.cut();
await Promise.all(cases.map(async (c) => {
  c.t.deaf = /receipt=[^ &]*(:|%3A)[1-9]/; await edits[c.e](c.c, c.id);
  await until("answer lost " + c.id, async () => !c.t.up, 20);
  c.saved = await t.read(c.path);
  if (c.b.startsWith("train")) await between[c.b](c.path);
  c.d.heal(); await until("delivered " + c.id, async () => (await c.tablet.status()).pending == 0, 40);
  if (c.b.startsWith("depot")) await between[c.b](c.path);
}));
radio.heal(); await settle(d, t); cases.forEach((c) => c.t.heal()); await sleep(6);
for (const c of cases) {
  const want = c.b == "nothing" ? (once[c.e] ?? c.saved) : c.b.endsWith("Deletes") ? 404 : { a: 9, n: 0 };
  check(c.id, [await d.read(c.path), await t.read(c.path), (await c.c.get(c.id))?.body ?? 404, (await c.tablet.setAside()).length], [want, want, want, 0]);
}
const line = { op: "patch", collection: "x", id: "2", body: { a: 1 }, if_none_match: "*" };
for (const q of ["", "x", "x:", ":1", "x:-1", "x:0", "x:1.5", "x:99999999999999999999", "%00:1", "y".repeat(100) + ":1", "x:1&keeps=junk", "x:1&merge=latest", "x:1"]) await d.show("POST", "/v1/batch?receipt=" + q, line);
await d.show("POST", "/v1/batch?receipt=x:2", [line, line]); await d.show("POST", "/v1/batch?receipt=x:2", { ...line, if_none_match: undefined });
await sh(`tideline conflicts --url ${d.url}; grep -hE 'WARN|ERROR' *.log`);
process.exit(0);
