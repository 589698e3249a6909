// Writes outside a scope, before and after one write from a clock that is a year ahead.
import { replica, link, settle, say, check, sleep, sh } from "./fleet.mjs";
const d = await replica("depot-1", "depot"), t = await replica("train-1", "train"), fast = await replica("fast", "train"), radio = await link(d.listen), other = await link(d.listen);
other.cut();
await Promise.all([d.start(["--new-fleet"]), t.start(["--peer", radio.address, "--scope", "defects/D020..D039", "--scope", "marks"]), fast.start(["--peer", other.address], ["faketime", "-m", "-f", "+365d"])]);
const base = { a: 1, n: 10, s: ["x"] }, L = "?merge=latest";
const cases = {
  patch: [[[t, "PATCH", "", { a: 2 }]], { ...base, a: 2 }], put: [[[t, "PUT", "", { b: 2 }]], { b: 2 }], del: [[[t, "DELETE", ""]], 404],
  inc: [[[t, "POST", "", { $inc: { n: 1 } }], [d, "POST", "", { $inc: { n: 100 } }], [t, "POST", "", { $inc: { n: 2 } }]], { ...base, n: 113 }],
  reset: [[[t, "POST", "", { $inc: { n: 1 } }], [t, "PATCH", "", { n: 0 }], [t, "POST", "", { $inc: { n: 2 } }]], { ...base, n: 2 }],
  resetBesideInc: [[[t, "PATCH", "", { n: 0 }], [d, "POST", "", { $inc: { n: 100 } }]], { ...base, n: 100 }],
  deleteBesideInc: [[[t, "DELETE", ""], [d, "POST", "", { $inc: { n: 100 } }]], { n: 100 }],
  set: [[[t, "POST", "", { $pull: { s: "x" } }], [t, "POST", "", { $addToSet: { s: "y" } }]], { ...base, s: ["y"] }],
  otherField: [[[t, "PATCH", "", { a: 2 }], [d, "PATCH", "", { b: 3 }]], { ...base, a: 2, b: 3 }],
  sameField: [[[t, "PATCH", "", { a: 2 }], [d, "PATCH", "", { a: 3 }]], { ...base, a: 3, conflicts: [["a", 2]] }],
  latestOlder: [[[t, "PATCH", L, { a: 2 }], [d, "PATCH", L, { a: 3 }]], { ...base, a: 3 }],
  latestNewer: [[[d, "PATCH", L, { a: 3 }], [t, "PATCH", L, { a: 2 }]], { ...base, a: 2 }],
  latestDelete: [[[t, "DELETE", L], [d, "PUT", "", { a: 3 }]], { a: 3 }],
};
for (const id of [process.argv[2] ?? "defects/D020", "far/keep", "far/latest", "far/del", "far/latestDel", "far/inc"]) await fast.write("PUT", id + L, { a: 1 });
async function round(c, more = async () => {}) {
  for (const id in cases) { await d.write("PUT", `${c}/${id}`, { ...base, n: 3 }); await d.write("POST", `${c}/${id}`, { $inc: { n: 7 } }); }
  await settle(d, t); radio.cut(); await more();
  for (const id in cases) for (const [r, m, q, b] of cases[id][0]) { await r.write(m, `${c}/${id}${q}`, b); await sleep(0.1); }
  radio.heal(); await settle(d, t);
  for (const id in cases) check(`${c}/${id}`, await d.read(`${c}/${id}`), cases[id][1]);
}
await t.is("current"); await sleep(8); await round("before");
other.heal(); await settle(fast, d, t); await t.show("GET", "defects/D020"); await fast.stop("SIGKILL");
await round("after", async () => { await t.write("PATCH", "defects/D020", { a: 2 }); await t.write("PATCH", "far/keep", { a: 2 }); await t.write("PATCH", "far/latest" + L, { a: 2 }); await t.write("DELETE", "far/del"); await t.write("DELETE", "far/latestDel" + L); await t.write("POST", "far/inc", { $inc: { a: 1 } }); });
for (const [id, want] of [["keep", { a: 2 }], ["latest", { a: 2 }], ["del", 404], ["latestDel", 404], ["inc", { a: 2 }]]) check("far/" + id, await d.read("far/" + id), want);
await d.show("GET", "after/patch");
await t.stop(); await t.start(); await round("restarted");
await t.show("GET", "far/keep"); await t.show("PUT", "far/x", {}, { "If-None-Match": "*" }); await t.show("GET", "far");
await t.show("POST", "before/patch", { $inc: { s: 1 } }); await t.show("POST", "before/put", { $inc: { b: 1.5 } });
for (let i = 0; i < 2; i++) await t.show("POST", "before/put", { $inc: { b: { $by: "tab", $seq: 1, $total: 5 } } });
await settle(t, d); say(await d.read("before/patch"), await d.read("before/put"));
await sh(`export TIDELINE_URL=${t.url}; tideline status; tideline get far keep; tideline put far z '{"a":1}'; tideline scope defects/D9..D1; tideline scope 'Bad Name'; tideline scope; tideline fleet --url ${d.url}; grep -hE 'WARN|ERROR' *.log`);
process.exit(0);
