// Replaces a fleet's only depot while its full train is away, and a scoped train has unsent writes.
import fs from "node:fs";
import { replica, link, settle, check, sleep, sh } from "./fleet.mjs";
const d = await replica("depot-1", "depot"), t = await replica("train-1", "train"), s = await replica("scoped", "train"), a = await link(d.listen), b = await link(d.listen);
await Promise.all([d.start(["--new-fleet"]), t.start(["--peer", a.address]), s.start(["--peer", b.address, "--scope", "defects", "--scope", "marks"])]);
await t.is("current"); await s.is("current");
for (const id of ["defects/D1", "stock/S1"]) { await d.write("PUT", id, { a: 1, n: 1 }); await settle(d, s); await s.write("POST", id, { $inc: { n: 10 } }); }
await settle(s, d, t); a.cut(); await d.stop("SIGKILL"); fs.rmSync(d.data, { recursive: true });
for (const id of ["defects/D1", "stock/S1"]) await s.write("POST", id, { $inc: { n: 100 }, $set: { a: 2 } });
await d.start(); await sleep(15); await d.show("GET", "defects/D1");
await sh(`tideline status --url ${d.url}; tideline status --url ${s.url}`);
a.heal(); await sh(`tideline status --url ${d.url} --until-synced 1m`); await s.is("current"); await settle(s, d, t);
for (const [r, id] of [[d, "defects/D1"], [d, "stock/S1"], [t, "stock/S1"], [s, "defects/D1"]]) check(r.name + " " + id, await r.read(id), { a: 2, n: 111 });
process.exit(0);
