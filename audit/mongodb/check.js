// Holds a real replica's queries against a real MongoDB, on random records and queries, with and without indexes.
// With `mongod` on the PATH, run `npm install && npm test [-- SEED [QUERIES]]` in this folder.
// `npm test -- --record` writes MongoDB's answers for MongoDbAnswersTest instead, which needs no MongoDB.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { MongoClient } from "mongodb";
import * as generate from "./generate.js";

const { values: flags, positionals } = parseArgs({ options: { record: { type: "boolean" } }, allowPositionals: true });
const seed = Number(positionals[0] ?? Math.floor(Math.random() * 2 ** 31));
const queries = Number(positionals[1] ?? 5000);
const home = process.env.TIDELINE_HOME ?? fileURLToPath(new URL("../..", import.meta.url));
const folder = mkdtempSync(join(tmpdir(), "tideline-mongodb-"));
const running = [];

function start(command, words, output) {
  running.push(spawn(command, words, { stdio: ["ignore", output, "inherit"] }));
  return running.at(-1);
}

async function startMongoDb() {
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const { port } = probe.address();
  await once(probe.close(), "close");
  mkdirSync(join(folder, "mongodb"));
  const where = ["--bind_ip", "127.0.0.1", "--port", port, "--nounixsocket"];
  start("mongod", ["--dbpath", join(folder, "mongodb"), ...where], "ignore");
  return MongoClient.connect(`mongodb://127.0.0.1:${port}`, { directConnection: true });
}

/** Returns a function that makes one call to it. */
async function startReplica() {
  const words = ["--name", "depot", "--role", "depot", "--http", "127.0.0.1:0", "--isolated", "--new-fleet"];
  const replica = start(join(home, "bin/tideline"), ["serve", "--data", join(folder, "replica"), ...words], "pipe");
  const url = "http://" + /http=(\S+)/.exec(await once(replica.stdout, "data"))[1];
  return async (method, path, json) => {
    const answer = await fetch(url + path, { method, body: JSON.stringify(json) });
    if (!answer.ok) throw new Error(`${path} ${JSON.stringify(json)}: ${await answer.text()}`);
    return answer.json();
  };
}

/** Every page's ids, and whether an index gave them. */
async function allPages(call, query) {
  const ids = [];
  for (let bookmark; ; ) {
    const page = await call("POST", "/v1/query", { ...query, fields: [], bookmark });
    ids.push(...page.records.map((record) => record.id));
    if ((bookmark = page.bookmark) === null) return { ids, byIndex: page.index !== null };
  }
}

/** Tideline sorts a missing field before null, where MongoDB has them tie. So MongoDB is told which fields there are. */
const marked = (record) => ({
  ...record,
  has: { a: "a" in record, b: "b" in record, c: "c" in record, site: { x: record.site?.x !== undefined } },
});

async function idsFrom(collection, { selector, sort = [] }) {
  const steps = sort.flatMap(Object.entries).flatMap(([path, way]) => [`has.${path}`, path].map((key) => [key, way]));
  const order = steps.some(([path]) => path === "_id") ? steps : [...steps, ["_id", "asc"]];
  return (await collection.find(selector).sort(order).project({ _id: 1 }).toArray()).map(({ _id }) => _id);
}

async function compare(collection) {
  const call = await startReplica();
  const records = Array.from({ length: 400 }, (_, i) => ({ _id: String(1000 + i), ...generate.body() }));
  await collection.insertMany(records.map(marked));
  for (const [i, fields] of generate.INDEXES.entries()) await call("PUT", `/v1/indexes/indexed/i${i}`, { fields });
  for (const name of ["plain", "indexed"]) {
    const lines = records.map(({ _id, ...body }) => ({ op: "put", collection: name, id: _id, body }));
    await call("POST", "/v1/batch", lines);
  }

  let failed = 0;
  let byIndex = 0;
  for (let i = 0; i < queries; i++) {
    const query = generate.query();
    const expected = await idsFrom(collection, query);
    for (const name of ["plain", "indexed"]) {
      const found = await allPages(call, { collection: name, ...query });
      const { count } = await call("POST", "/v1/query", { collection: name, ...query, count: true });
      byIndex += found.byIndex ? 1 : 0;
      if (found.ids.join() !== expected.join() || count !== expected.length) {
        const odd = records.find(({ _id }) => found.ids.includes(_id) !== expected.includes(_id));
        const wanted = odd && `MongoDB ${expected.includes(odd._id) ? "finds" : "leaves out"} ${JSON.stringify(odd)}`;
        console.log(name, JSON.stringify(query), wanted ?? "differs in order or count");
        failed++;
      }
    }
  }
  console.log(`seed ${seed}, ${byIndex} answers by an index\n${2 * queries - failed} passed, ${failed} failed`);
  process.exitCode = failed ? 1 : 0;
}

async function record(collection, version) {
  const records = Array.from({ length: 60 }, (_, i) => ({ _id: i, t: generate.body().t }));
  await collection.insertMany(records, { ignoreUndefined: true });
  const lines = [
    `# Written by audit/mongodb with MongoDB ${version} and seed ${seed}. First comes each record's field t.`,
    "# Then come selectors, each after a 1 for each record that MongoDB found and a 0 for each other.",
    ...records.map(({ t }) => `record ${JSON.stringify(t) ?? ""}`.trim()),
  ];
  for (const seen = new Set(); seen.size < 500; ) {
    const selector = generate.treeSelector();
    const ids = await idsFrom(collection, { selector });
    const found = records.map(({ _id }) => Number(ids.includes(_id))).join("");
    if (!seen.has(found)) lines.push(`${found} ${JSON.stringify(selector)}`);
    seen.add(found);
  }
  writeFileSync(join(home, "query/src/test/resources/mongodb-answers.txt"), lines.join("\n") + "\n");
}

generate.seedWith(seed);
let mongodb;
try {
  mongodb = await startMongoDb();
  const collection = mongodb.db("check").collection("records");
  await (flags.record ? record(collection, (await mongodb.db().admin().serverInfo()).version) : compare(collection));
} finally {
  await mongodb?.close();
  await Promise.all(running.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  rmSync(folder, { recursive: true });
}
