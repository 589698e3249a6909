// Each tablet makes a chain of edits, moving between two trains in tunnels and the depot. Nobody else writes,
// except for one delete at the end in half of the cases, so the record must equal the chain applied once.
import "fake-indexeddb/auto";
import { release, replica, link, until, settle, say, check, sleep } from "./fleet.mjs";
const { Tideline } = await import(release + "/client-js/dist/index.js");
const d = await replica("depot-1", "depot"), t = await replica("train-1", "train"), u = await replica("train-2", "train"), radio = await link(d.listen), all = [t, u, d];
await Promise.all([d.start(["--new-fleet"]), t.start(["--peer", radio.address]), u.start(["--peer", radio.address, "--scope", "defects", "--scope", "marks"])]);
await t.is("current"); await u.is("current"); await sleep(3);
let seed = 1; const pick = (n) => (seed = (seed * 48271) % 2147483647) % n;
const edits = [
  ["patch", (c, id, k) => c.patch(id, { a: k }), (r, k) => ({ ...r, a: k })],
  ["put", (c, id, k) => c.put(id, { a: k, n: 0 }), (r, k) => ({ a: k, n: 0 })],
  ["inc", (c, id, k) => c.apply(id, { $inc: { n: 10 ** k } }), (r, k) => ({ ...r, n: (r?.n ?? 0) + 10 ** k })],
  ["add", (c, id) => c.apply(id, { $addToSet: { s: "y" } }), (r) => ({ ...r, s: [...new Set([...(r?.s ?? []), "y"])] })],
  ["delete", (c, id) => c.delete(id), () => undefined],
];
const base = { a: 0, n: 1, s: ["x"] };
const cases = Array.from({ length: 60 }, (_, i) => ({ id: "D" + (100 + i), deleted: i % 2, steps: [1, 2, 3, 4].map((k) => ({ k, edit: edits[pick(5)], at: pick(k < 3 ? 2 : 3) })) }));
for (const c of cases) await d.write("PUT", "defects/" + c.id, base);
await settle(d, t, u);
await Promise.all(cases.map(async (c) => {
  c.links = await Promise.all(all.map((r) => link(r.http))); const [url, ...otherUrls] = c.links.map((l) => "http://" + l.address);
  c.tablet = await new Tideline({ url }).offline({ name: c.id, scope: ["defects/" + c.id], otherUrls });
  c.c = c.tablet.collection("defects"); await until("first sync", async () => await c.c.get(c.id));
}));
radio.cut();
await Promise.all(cases.map(async (c) => {
  const reach = (at) => c.links.forEach((l, i) => (i == at ? l.heal() : l.cut())); c.want = base;
  for (const { k, edit, at } of c.steps) { reach(at); await c.c.get(c.id); await edit[1](c.c, c.id, k); c.want = edit[2](c.want, k); await sleep(7); }
  reach(2); await until("delivered " + c.id, async () => (await c.tablet.status()).pending == 0, 30);
  c.story = c.steps.map((s) => s.edit[0] + "@" + all[s.at].name).join(" ");
  check(`${c.id} at the depot: ${c.story}`, await d.read("defects/" + c.id), c.want ?? 404);
  if (c.deleted) { await d.write("DELETE", "defects/" + c.id); c.want = undefined; }
}));
say("unsent writes", (await t.status()).unsent_writes, (await u.status()).unsent_writes);
radio.heal(); await settle(d, t, u); cases.forEach((c) => c.links.forEach((l) => l.heal())); await sleep(12);
for (const c of cases) { const w = c.want ?? 404; check(`${c.id} ${c.story}${c.deleted ? ", deleted" : ""}`, [...(await Promise.all(all.map((r) => r.read("defects/" + c.id)))), (await c.c.get(c.id))?.body ?? 404, (await c.tablet.setAside()).length], [w, w, w, w, 0]); }
process.exit(0);
