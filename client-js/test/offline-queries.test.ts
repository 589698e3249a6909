// Asks a replica and an offline copy the same random queries about random records.

import "fake-indexeddb/auto";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Body, Page, Query } from "tideline-client";
import { Chance, Railway } from "./railway.js";
import { all } from "./replica.js";

const chance = new Chance();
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

async function answerOf(collection: { query(query: Query<Body>): Promise<Page<Body>> }, query: Query<Body>) {
  const pages = [await collection.query(query)];
  for (let bookmark; (bookmark = pages.at(-1)!.bookmark);) pages.push(await collection.query({ ...query, bookmark }));
  return pages.map(({ records }) => records);
}

test(`an offline copy answers random queries as a replica does (SEED=${chance.seed})`, async (t) => {
  const railway = await new Railway().start();
  t.after(() => railway.remove());
  const ids = Array.from({ length: 90 }, (_, i) => chance.pick(TEXTS.slice(1, 4).concat(TEXTS.slice(6))) + i);
  railway.radios[0].cut();
  for (const [{ client }, count] of [
    [railway.depot, 90],
    [railway.trains[0], 30],
  ] as const)
    await client.batch(ids.slice(0, count).map((id) => ({ op: "put", collection: "things", id, body: objectOf(3) })));
  await railway.settle();
  const tablet = await railway.depot.client.offline({ scope: ["things"] });
  t.after(() => tablet.close());
  const [copy, replica] = [tablet.collection("things"), railway.depot.client.collection("things")];
  await copy.liveCount().next();

  assert.deepEqual(await all(copy.scan({ after: "a5" })), await all(replica.scan({ after: "a5" })));
  let selective = 0;
  for (let i = 0; i < 3000; i++) {
    const query = queryOf();
    const [mine, theirs] = await Promise.all(
      [copy, replica].map((each) => answerOf(each, query).catch((error) => error.status ?? error)),
    );
    assert.deepEqual(mine, theirs, JSON.stringify(query));
    if (theirs !== 400 && theirs.flat().length % ids.length) selective++;
  }
  assert.ok(selective > 500, `only ${selective} queries matched some records and not all`);
});
