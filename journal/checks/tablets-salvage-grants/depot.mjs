// With certificates: narrows a grant while the train has unsent writes, and replaces a depot by the runbook.
import fs from "node:fs";
import { replica, link, settle, say, check, sleep, sh, until } from "./fleet.mjs";
const a = await replica("depot-1", "depot"), b = await replica("depot-2", "depot"), c = await replica("contractor-1", "train"), radio = await link(b.listen);
await sh("tideline certs init --fleet rail && tideline certs issue --role depot depot-1 depot-2 && tideline certs issue --grant defects/D020..D039 --grant marks contractor-1 && for n in depot-1 depot-2 contractor-1; do cp -r certs/$n tls-$n; done");
const tls = (r) => ["--fleet", "rail", "--tls", "tls-" + r.name];
await Promise.all([a.start([...tls(a), "--peer", b.address, "--new-fleet"]), b.start([...tls(b), "--peer", a.address]), c.start([...tls(c), "--peer", radio.address])]);
await c.is("current");
for (const id of ["D010", "D020", "D021", "D022", "D035"]) await a.write("PUT", "defects/" + id, { a: 1, n: 10 });
await sleep(6); await c.write("POST", "defects/D021", { $inc: { n: 100 } }); await settle(a, b, c);
await c.show("GET", "defects/D010"); await c.show("PUT", "defects/D010", {}); await c.show("PUT", "/v1/scope", { scope: ["*"] });
radio.cut();
await c.write("POST", "defects/D021", { $inc: { n: 1 } }); await c.write("PATCH", "defects/D035", { a: 2 }); await c.write("PATCH", "defects/D020", { a: 2 });
await c.write("POST", "defects/D021", { $inc: { n: 2 } }); await c.write("DELETE", "defects/D022"); await c.write("POST", "defects/D035", { $inc: { n: 5 } });
await sh("tideline certs revoke contractor-1 && cp certs/revoked.pem tls-depot-1 && tideline certs issue --grant defects/D020..D029 --grant marks contractor-1 && cp certs/contractor-1/* tls-contractor-1");
await sleep(6); radio.heal();
await until("delivery", async () => (await b.read("defects/D022")) == 404, 30);
if (c.p.exitCode != null) { say("the train exited", c.p.exitCode); await c.start(); }
await c.is("current");
for (const r of [b, c]) check(r.name, await Promise.all(["D020", "D021", "D022", "D035"].map((i) => r.read("defects/" + i))), [{ a: 2, n: 10 }, { a: 1, n: 113 }, 404, r == c ? 421 : { a: 1, n: 10 }]);
await c.show("PUT", "defects/D035", {}); await c.show("GET", "defects/D035");
await sh(`tideline status --url ${c.url} --until-synced 3s`); await c.stop();
await sh(`tideline salvage contractor-1 >saved.ndjson; cat saved.ndjson; ls contractor-1/*`); await c.start();
await sh(`tideline import saved.ndjson --url ${c.url}; tideline import saved.ndjson --url ${b.url}; tideline import saved.ndjson --url ${a.url}`);
await settle(a, b, c); check("imported", await b.read("defects/D035"), { a: 2, n: 15 }); check("counter", await b.read("defects/D021"), { a: 1, n: 113 });
await sh(`rm -r contractor-1/outbox/outside-grant-*; tideline status --url ${c.url} --until-synced 15s`);

radio.cut(); await c.write("PUT", "defects/D023", { late: 1 });
await sh(`tideline status --url ${a.url} --until-synced 1m`); await a.write("POST", "defects/D010", { $inc: { n: 1 } }); await a.stop();
await sh(`grep handed depot-1.log; tideline fleet --retire depot-9 --url ${b.url}; tideline fleet --retire depot-2 --url ${b.url}; tideline fleet --retire depot-1 --url ${b.url} && tideline certs revoke depot-1 && cp certs/revoked.pem tls-depot-2 && tideline certs issue --role depot depot-1 && rm -r tls-depot-1 && cp -r certs/depot-1 tls-depot-1`);
fs.rmSync(a.data, { recursive: true }); await a.start(); await a.show("GET", "defects/D010");
await sh(`tideline status --url ${a.url} --until-synced 1m`); await a.write("POST", "defects/D010", { $inc: { n: 1 } });
radio.heal(); await settle(a, b, c);
check("replaced", [await a.read("defects/D010"), await a.read("defects/D023")], [{ a: 1, n: 12 }, { late: 1 }]);
await a.show("GET", "/v1/digest"); await b.show("GET", "/v1/digest");
await sh(`tideline fleet --url ${b.url}; grep -E 'WARN|ERROR' *.log | cut -c1-400`);
process.exit(0);
