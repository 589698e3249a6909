// Starts replicas of an unpacked release on loopback, with links that can be cut. RELEASE names its folder.
import { spawn, execFile } from "node:child_process";
import fs from "node:fs";
import net from "node:net";
import { once } from "node:events";
import { isDeepStrictEqual } from "node:util";
export const release = process.env.RELEASE, bin = release + "/bin/tideline";
export const dir = fs.mkdtempSync(process.cwd() + "/run-");
export const sleep = (s) => new Promise((r) => setTimeout(r, s * 1000));
const began = Date.now();
export const say = (...a) => console.log(((Date.now() - began) / 1000).toFixed(0), ...a.map((x) => (typeof x == "string" ? x : JSON.stringify(x))));
export const check = (what, got, want) => say(isDeepStrictEqual(got, want) ? "ok" : "WRONG, wanted " + JSON.stringify(want), what, got);
say(dir);
const running = new Set();
process.on("exit", () => running.forEach((p) => { try { process.kill(-p.pid, "SIGKILL"); } catch {} }));
process.on("SIGTERM", () => process.exit(1));
export async function port() {
  const s = net.createServer().listen(0, "127.0.0.1"); await once(s, "listening");
  const p = s.address().port; s.close(); return p;
}
export async function until(what, f, seconds = 60) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(0.2)) if (await f().catch(() => false)) return true;
  say("TIMED OUT", what);
}
export const sh = (line) => new Promise((r) => execFile("bash", ["-c", line], { cwd: dir, env: { ...process.env, PATH: release + "/bin:" + process.env.PATH } },
  (e, out, err) => { say("$", line, "\n" + out + err + "[exit " + (e?.code ?? 0) + "]"); r(out); }));
export async function link(to) {
  const open = new Set(), l = { up: true, cut() { l.up = false; open.forEach((s) => s.destroy()); }, heal() { l.up = true; l.deaf = null; } };
  const s = net.createServer((a) => {
    if (!l.up) return a.destroy();
    const b = net.connect(to, "127.0.0.1"); let lose = false;
    for (const x of [a, b]) { open.add(x); x.on("error", () => {}).on("close", () => { open.delete(x); a.end(); b.end(); }); }
    a.on("data", (d) => { if (l.deaf?.test(d.toString("latin1"))) lose = true; b.write(d); });
    b.on("data", (d) => (lose ? l.cut() : a.write(d)));
  }).listen(0, "127.0.0.1");
  await once(s, "listening"); l.address = "127.0.0.1:" + s.address().port; return l;
}
export async function replica(name, role) {
  const r = { name, http: await port(), listen: await port(), data: `${dir}/${name}` };
  r.url = "http://127.0.0.1:" + r.http; r.address = "127.0.0.1:" + r.listen;
  r.start = async (args = r.args, before = []) => {
    r.args = args.filter((a) => a != "--new-fleet");
    const log = fs.openSync(r.data + ".log", "a");
    const [c, ...a] = [...before, bin, "serve", "--name", name, "--role", role, "--data", r.data, "--http", "127.0.0.1:" + r.http, ...(role == "depot" ? ["--listen", r.address] : []), ...args];
    running.add((r.p = spawn(c, a, { stdio: ["ignore", log, log], detached: true, cwd: dir, env: { ...process.env, FAKETIME_DONT_FAKE_MONOTONIC: "1", FAKETIME_FORCE_MONOTONIC_FIX: "0" } })));
    await until(name + " starts", async () => r.p.exitCode != null || (await r.status()));
  };
  r.stop = async (signal = "SIGTERM") => { const gone = once(r.p, "exit"); process.kill(-r.p.pid, signal); await gone; running.delete(r.p); };
  r.call = async (method, path, body, headers) => {
    const a = await fetch(r.url + (path[0] == "/" ? "" : "/v1/records/") + path, { method, headers, body: typeof body == "object" ? JSON.stringify(body) : body });
    const text = await a.text(); let json; try { json = JSON.parse(text); } catch { json = { text }; }
    return { ...json, code: a.status };
  };
  r.show = async (...a) => { const x = await r.call(...a); say(name, ...a, "=>", x.detail ? [x.code, x.detail] : x); return x; };
  r.write = async (...a) => { const x = await r.call(...a); if (x.code != 200) say("REFUSED", name, ...a, x); return x; };
  r.status = () => r.call("GET", "/v1/status");
  r.is = (state) => until(name + " is " + state, async () => (await r.status()).state == state);
  r.read = async (id) => { const x = await r.call("GET", id); return x.code != 200 ? x.code : Object.keys(x.conflicts ?? {}).length ? { ...x.body, conflicts: Object.entries(x.conflicts).map(([f, v]) => [f, ...v.map((c) => c.value)]) } : x.body; };
  return r;
}
export async function settle(...all) {
  for (const a of all) { const { tag } = await a.write("PUT", "marks/" + a.name, {}); for (const b of all) if ((await b.call("GET", "/v1/status?timeout=60s&wait_for=" + tag)).code != 200) say("TIMED OUT", tag, "at", b.name); }
}
