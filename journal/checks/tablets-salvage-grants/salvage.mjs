// A fleet's only depot loses its log and outbox, and cannot open its store. The operator follows the runbook.
import { replica, link, settle, say, check, sleep, sh } from "./fleet.mjs";
const d = await replica("depot-1", "depot"), t = await replica("train-1", "train"), radio = await link(d.listen);
await Promise.all([d.start(["--new-fleet"]), t.start(["--peer", radio.address])]);
await t.is("current"); await sleep(8);
const cli = (line) => sh(`export TIDELINE_URL=${d.url}; ` + line);
const base = { a: 1, n: 10, s: ["x", "y"], text: 'é "\n😀', none: null };
const want = { kept: base, deleted: 404, patched: { ...base, a: 2 }, counted: { ...base, n: 111 }, reset: { ...base, n: 0 }, pulled: { ...base, s: ["x"] }, deletedHere: 404, resetHere: { ...base, n: 0 }, only: base };
const make = async (id) => { await d.write("PUT", "defects/" + id, { ...base, n: 3, s: ["x"] }); await d.write("POST", "defects/" + id, { $inc: { n: 7 }, $addToSet: { s: "y" } }); };
for (const id in want) if (id != "only") await make(id);
await settle(d, t); radio.cut(); await make("only");
await t.write("DELETE", "defects/deleted"); await t.write("PATCH", "defects/patched", { a: 2 }); await t.write("POST", "defects/counted", { $inc: { n: 1 } });
await t.write("PATCH", "defects/reset", { n: 0 }); await t.write("POST", "defects/pulled", { $pull: { s: "y" } });
await cli("tideline accept-loss; tideline salvage depot-1; tideline salvage nowhere; tideline salvage .; tideline accept-loss --trust nobody");
await d.stop(); await cli("tideline salvage depot-1; rm -r depot-1/log depot-1/outbox depot-1/store/CURRENT"); await d.start();
await d.show("GET", "defects/kept"); await cli("tideline status; tideline accept-loss"); await d.stop();
await cli("tideline salvage depot-1 >saved.ndjson; grep '\"kept\"' saved.ndjson"); await d.start();
// With the argument "wait", the train returns before the loss is accepted. Without it, the operator forces.
const waits = process.argv[2] == "wait";
if (waits) { radio.heal(); await sleep(12); }
await cli(waits ? "tideline accept-loss" : "tideline accept-loss; tideline fleet --retire train-1; tideline accept-loss --force");
await cli(`head -1 saved.ndjson | cut -c1-80 | tideline import; head -1 saved.ndjson | sed 's/salvaged-//' | tideline import; head -1 saved.ndjson | sed 's/depot-1:[0-9a-f]*/junk/' | tideline import`);
await cli("tideline import saved.ndjson; tideline import saved.ndjson; tideline status --until-synced 2s");
for (const id in want) check("imported " + id, await d.read("defects/" + id), waits && !/Here|counted/.test(id) ? want[id] : waits && id == "counted" ? { ...base, n: 11 } : base);
await d.write("DELETE", "defects/deletedHere"); await d.write("PATCH", "defects/resetHere", { n: 0 }); await d.write("POST", "defects/counted", { $inc: { n: 100 } });
await cli("tideline import saved.ndjson");
await d.stop(); await cli("mv depot-1/salvage away"); await d.start(); radio.heal(); await settle(d, t);
for (const id in want) check(id, [await d.read("defects/" + id), await t.read("defects/" + id)], [want[id], want[id]]);
await cli("tideline status --until-synced 30s; tideline fleet; grep -E 'WARN|ERROR' *.log | cut -c1-400");
process.exit(0);
