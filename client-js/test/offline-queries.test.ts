// Asks a replica and an offline copy the same random queries about random records.

import assert from "node:assert/strict";
import { createHash, randomInt } from "node:crypto";
import { test } from "node:test";
import type { Body, Page, Query } from "tideline-client";
import { all } from "./replica.js";
import { patiently, Railway } from "./tablets.js";

const seed = process.env.SEED ?? randomInt(1e9);
let draws = 0;
const chance = {
  below: (bound: number) => createHash("sha256").update(`${seed}/${draws++}`).digest().readUInt32BE() % bound,
  pick: <T>(choices: readonly T[]) => choices[chance.below(choices.length)]!,
};
const some = <T>(most: number, make: () => T) => Array.from({ length: chance.below(most + 1) }, make);

const TEXTS = ["", "a", "B", "ab", "a\0", "a\nb", "é", "\uff5e", "😀"];
const SCALARS = [null, true, false, 0, 1, 2, -1.5, 1e21, ...TEXTS];
const NAMES = ["a", "a", "b", "b", "0", "1", "length", "constructor", "__proto__", "_id", "a.b"];

const objectOf = (depth: number): Body => Object.fromEntries(some(4, () => [chance.pick(NAMES), valueOf(depth)]));
const valueOf = (depth: number): unknown =>
  depth === 0 || chance.below(2)
    ? chance.pick(SCALARS)
    : chance.below(2)
      ? some(3, () => valueOf(depth - 1))
      : objectOf(depth - 1);

const part = () => chance.pick([...NAMES, "a\\.b", "\\_id"]);
const path = () => [part(), ...(chance.below(2) ? some(2, part) : [])].join(".");

function operatorsOf(depth: number): Body {
  const simple = [
    () => ({ [chance.pick(["$eq", "$ne", "$gt", "$gte", "$lt", "$lte"])]: valueOf(1) }),
    () => ({ [chance.pick(["$in", "$nin", "$all"])]: some(3, () => valueOf(1)) }),
    () => ({ $exists: !chance.below(2) }),
    () => ({ $size: chance.below(3) }),
    () => ({ $regex: chance.pick(["^b", "a.b", "\\pL$", "^.$", "(?i)A"]), $options: chance.pick(["", "i", "ms"]) }),
  ];
  const nested = [
    () => ({ $not: operatorsOf(depth - 1) }),
    () => ({ $elemMatch: chance.pick([operatorsOf, selectorOf])(depth - 1) }),
    () => ({ $all: [{ $elemMatch: operatorsOf(depth - 1) }] }),
    () => ({ ...operatorsOf(depth - 1), ...operatorsOf(depth - 1) }),
  ];
  return chance.pick<() => Body>(depth ? [...simple, ...nested] : simple)();
}

function selectorOf(depth: number): Body {
  if (depth && !chance.below(4))
    return { [chance.pick(["$and", "$or", "$nor"])]: some(3, () => selectorOf(depth - 1)) };
  return { [path()]: chance.below(4) ? operatorsOf(depth) : valueOf(1) };
}

const queryOf = () =>
  ({
    selector: selectorOf(2),
    sort: some(2, () => ({ [path()]: chance.pick(["asc", "desc"]) })),
    fields: chance.below(4) ? undefined : some(3, path),
    conflicts: chance.pick(["any", undefined]),
    limit: chance.pick([40, undefined]),
  }) as Query<Body>;

/** It runs in the page too. Through JSON, since Playwright would drop a member called `__proto__`. */
async function answersOf(collection: { query(query: Query<Body>): Promise<Page<Body>> }, queries: string) {
  const answerOf = async (query: Query<Body>) => {
    const pages = [await collection.query(query)];
    for (let bookmark; (bookmark = pages.at(-1)!.bookmark);) pages.push(await collection.query({ ...query, bookmark }));
    return pages.map(({ records }) => records.map((record) => ({ ...record, pending: undefined, basis: undefined })));
  };
  const answers = [];
  for (const query of JSON.parse(queries)) answers.push(await answerOf(query).catch((error) => error.status));
  return JSON.stringify(answers);
}

test(`an offline copy answers random queries as a replica does (SEED=${seed})`, patiently, async (t) => {
  const railway = new Railway();
  t.after(() => railway.remove());
  await railway.start();
  const crew = await railway.tabletFor(t, railway.depot);
  const ids = Array.from({ length: 90 }, (_, i) => chance.pick(TEXTS.slice(1, 4).concat(TEXTS.slice(6))) + i);
  railway.radio.leadTo(undefined);
  for (const [{ client }, count] of [[railway.depot, 90] as const, [railway.train, 30] as const])
    await client.batch(ids.slice(0, count).map((id) => ({ op: "put", collection: crew.name, id, body: objectOf(3) })));
  await railway.settle();
  const [tab, replica] = [await crew.open(), crew.jobsAt(railway.depot)];

  const scanned = await tab.evaluate(async () => {
    const found = [];
    for await (const { id } of jobs.scan({ after: "a5" })) found.push(id);
    return found;
  });
  assert.deepEqual(
    scanned,
    (await all(replica.scan({ after: "a5" }))).map(({ id }) => id),
  );

  const queries = Array.from({ length: 600 }, queryOf);
  const text = JSON.stringify(queries);
  const answers = [tab.evaluate<string>(`(${answersOf})(jobs, ${JSON.stringify(text)})`), answersOf(replica, text)];
  const [mine, theirs] = (await Promise.all(answers)).map((json) => JSON.parse(json) as (400 | unknown[][])[]);
  queries.forEach((query, i) => assert.deepEqual(mine![i], theirs![i], JSON.stringify(query)));
  const selective = theirs!.filter((answer) => answer !== 400 && answer.flat().length % ids.length).length;
  assert.ok(selective > 60, `only ${selective} queries matched some records and not all`);
});
