// Holds a real replica's queries against mingo, an implementation of MongoDB's, on random records and queries, with
// and without indexes. Run `npm install && npm test [-- SEED [QUERIES]]` in this folder.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Query } from "mingo";

const seed = Number(process.argv[2] ?? Math.floor(Math.random() * 2 ** 31));
const queries = Number(process.argv[3] ?? 5000);

let state = seed;
function below(bound) {
  state = (Math.imul(state, 1664525) + 1013904223) >>> 0;
  return Math.floor((state / 2 ** 32) * bound);
}
const pick = (items) => items[below(items.length)];
const some = (most, make) => Array.from({ length: below(most + 1) }, make);

// mingo compares strings by UTF-16 and numbers as doubles, so the values are those on which that makes no difference.
const scalar = () => pick([0, 1, 2, 3, -1, 2.5, 1e21, "", "a", "ab", "b", "é", "A\nb", "1", true, false, null]);
const fields = (names, make) => Object.fromEntries(names.filter(() => below(5) > 0).map((name) => [name, make(name)]));
const body = () =>
  fields(["a", "b", "c", "tags", "site", "parts"], (name) => {
    if (name === "tags") return below(4) ? some(3, scalar) : scalar();
    if (name === "site") return below(4) ? fields(["x", "y"], scalar) : scalar();
    return name === "parts" ? some(3, () => ({ n: scalar(), m: scalar() })) : scalar();
  });

const SORTABLE = ["a", "b", "c", "site.x"];
const PATHS = [...SORTABLE, "a", "b", "tags", "tags.0", "site", "site.y", "parts.n", "tags", "parts"];

function condition(path) {
  // Left out, since mingo and MongoDB themselves differ on them: null as an inclusive bound, or through an array.
  // As a strict bound it is refused.
  const operand = (operator) => {
    const value = scalar();
    return value === null && (/gt|lt/.test(operator) || path === "parts.n") ? 1 : value;
  };
  if (below(3) === 0) return onTextOrArray(path, operand);
  const operator = pick(["", "", "$eq", "$ne", "$gt", "$gte", "$lt", "$lte", "$in", "$nin", "$exists", "range", "whole"]);
  if (operator === "") return operand(operator);
  if (operator === "range") return { $gte: operand("$gte"), $lt: operand("$lt") };
  if (operator === "whole") return path === "tags" ? some(2, scalar) : { x: scalar(), y: scalar() };
  if (operator === "$exists") return { $exists: below(2) === 0 };
  return { [operator]: operator.endsWith("in") ? some(3, () => operand(operator)) : operand(operator) };
}

function onTextOrArray(path, operand) {
  const compare = () => ((operator) => ({ [operator]: operand(operator) }))(pick(["$eq", "$ne", "$gt", "$lte"]));
  const regex = () => ({ $regex: pick(["^a", "b$", "^b", "a.b", "É|1", "^$", "[^a]{2}"]), $options: pick(["", "i", "m", "is"]) });
  const element = () => ({ $elemMatch: path === "parts" ? { n: compare(), ...pick([{}, { m: compare() }]) } : { ...compare(), ...compare() } });
  const onArray = [element, () => ({ $size: below(4) }), () => ({ $all: some(2, path === "parts" ? element : () => operand("$all")) })];
  const chosen = pick(path === "parts" ? onArray : path === "tags" ? [regex, compare, ...onArray] : [regex, compare])();
  return below(3) === 0 ? { $not: chosen } : chosen;
}

function idCondition() {
  const id = () => (below(10) ? String(990 + below(420)) : scalar() ?? 1);
  return pick([id(), { $in: some(9, id) }, { $ne: id() }, { $regex: "^11.[05]" }, { $gt: id() }, { $lte: id() }, { $gte: id(), $lt: id() }]);
}

function selector(depth) {
  const members = some(3, () => pick(PATHS)).map((path) => [path, condition(path)]);
  if (below(5) === 0) members.push(["_id", idCondition()]);
  if (depth < 2 && below(4) === 0) {
    members.push([pick(["$and", "$or", "$nor"]), [selector(depth + 1), ...some(2, () => selector(depth + 1))]]);
  }
  return Object.fromEntries(members);
}

/** MongoDB's manual defines `$all` as each equality in turn, so one value matches a scalar too. mingo wants an array. */
const forMingo = (selector) =>
  JSON.parse(JSON.stringify(selector), (_, value) =>
    new Set(value?.$all).size === 1 && !value.$all[0]?.$elemMatch ? { $eq: value.$all[0] } : value,
  );

async function call(method, path, json) {
  const answer = await fetch(url + path, { method, body: json });
  if (!answer.ok) throw new Error(`${path} ${json}: ${await answer.text()}`);
  return answer.json();
}

/** Every page's ids, and whether an index gave them. */
async function allPages(query) {
  const ids = [];
  for (let bookmark; ; ) {
    const page = await call("POST", "/v1/query", JSON.stringify({ ...query, fields: [], bookmark }));
    ids.push(...page.records.map((record) => record.id));
    if ((bookmark = page.bookmark) === null) return { ids, byIndex: page.index !== null };
  }
}

const folder = mkdtempSync(join(tmpdir(), "tideline-mingo-"));
const launcher = fileURLToPath(new URL("../../bin/tideline", import.meta.url));
const flags = ["--name", "depot", "--role", "depot", "--data", folder, "--http", "127.0.0.1:0", "--isolated", "--new-fleet"];
const replica = spawn(launcher, ["serve", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
const url = "http://" + /http=(\S+)/.exec(await once(replica.stdout, "data"))[1];

let failed = 0;
let byIndex = 0;
try {
  const records = Array.from({ length: 400 }, (_, i) => ({ _id: String(1000 + i), ...body() }));
  for (const [name, paths] of Object.entries({ abc: ["a", "b", "c"], b: ["b"], tags: ["tags", "a"], x: ["site.x", "parts.n"] })) {
    await call("PUT", `/v1/indexes/indexed/${name}`, JSON.stringify({ fields: paths }));
  }
  for (const collection of ["plain", "indexed"]) {
    const lines = records.map(({ _id, ...body }) => JSON.stringify({ op: "put", collection, id: _id, body }));
    await call("POST", "/v1/batch", lines.join("\n"));
  }

  // Tideline sorts a missing field before null, where MongoDB has them tie. So mingo is first told which fields there are.
  const marked = records.map((record) => ({
    ...record,
    has: { a: "a" in record, b: "b" in record, c: "c" in record, site: { x: record.site?.x !== undefined } },
  }));
  for (let i = 0; i < queries; i++) {
    const sort = [...new Set(some(2, () => pick([...SORTABLE, "_id"])))].map((path) => [path, pick(["asc", "desc"])]);
    const query = { selector: selector(0), sort: sort.map(([path, way]) => ({ [path]: way })), limit: pick([40, 1000]) };
    const steps = sort.flatMap(([path, way]) => [`has.${path}`, path].map((key) => [key, way === "asc" ? 1 : -1]));
    const order = Object.fromEntries(sort.some(([path]) => path === "_id") ? steps : [...steps, ["_id", 1]]);
    const expected = new Query(forMingo(query.selector)).find(marked).sort(order).all().map((record) => record._id);
    for (const collection of ["plain", "indexed"]) {
      const found = await allPages({ collection, ...query });
      const { count } = await call("POST", "/v1/query", JSON.stringify({ collection, ...query, count: true }));
      byIndex += found.byIndex ? 1 : 0;
      if (found.ids.join() !== expected.join() || count !== expected.length) {
        const odd = records.find(({ _id }) => found.ids.includes(_id) !== expected.includes(_id));
        console.log(collection, JSON.stringify(query), odd ? `differs on ${JSON.stringify(odd)}` : "differs in order");
        failed++;
      }
    }
  }
} finally {
  replica.kill("SIGKILL");
  await once(replica, "exit");
  rmSync(folder, { recursive: true });
}
console.log(`seed ${seed}, ${byIndex} answers by an index\n${2 * queries - failed} passed, ${failed} failed`);
process.exitCode = failed ? 1 : 0;
