// Tablets edit at random while answers are lost, requests come late, radios are cut, trains are killed and pages reload.
// `SEED` repeats the choices, though not the timing of real processes.

import "fake-indexeddb/auto";
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { type Body, type Offline, type Stored, Tideline } from "tideline-client";
import type { Fate, WiFi } from "./radio.js";
import { Chance, Railway, until } from "./railway.js";
import { all, TOKEN } from "./replica.js";

const STEPS = Number(process.env.STEPS ?? 500);
const FATES: Fate[] = ["lose the request", "lose the answer", "lose the answer", "hold the request"];
const chance = new Chance();

const valuesOf = (record: Stored<Body> | undefined, field: string) => [
  record?.body[field],
  ...(record?.conflicts[field] ?? []).map(({ value }) => value),
];

/** All tablets change these. */
const shared = { bolts: 0, tags: new Set<string>(), ratings: [] as string[], seenRatings: new Set<unknown>() };

class Crew {
  tablet!: Offline;
  /** The records that only this tablet changes. So it knows exactly what they must hold. */
  readonly own = new Map<string, { note?: number; count?: number; parts?: number[] } | undefined>();
  readonly photos = new Map<string, string>();

  constructor(
    readonly name: string,
    readonly wiFis: [WiFi, WiFi],
  ) {}

  get records() {
    return this.tablet.collection("things");
  }

  async open() {
    const client = new Tideline({ url: this.wiFis[0].url, token: TOKEN });
    this.tablet = await client.offline({ scope: ["things"], otherUrls: [this.wiFis[1].url], name: this.name });
  }

  async editOwn(step: number) {
    const id = `${this.name}-${chance.below(4)}`;
    const body = this.own.get(id);
    const part = chance.below(3);
    const others = body?.parts?.filter((each) => each !== part);
    const edits = [
      [() => this.records.put(id, { note: step }), { note: step }],
      [() => this.records.patch(id, { note: part }), { ...body, note: part }],
      [() => this.records.patch(id, { note: null }), { ...body, note: undefined }],
      [() => this.records.delete(id), undefined],
      [() => this.records.apply(id, { $inc: { count: step } }), { ...body, count: (body?.count ?? 0) + step }],
      [
        () => this.records.apply(id, { $addToSet: { parts: part } }),
        { ...body, parts: [...(others ?? []), part].sort() },
      ],
      [() => this.records.apply(id, { $pull: { parts: part } }), { ...body, parts: others }],
    ] as const;
    const [edit, after] = chance.pick(edits);
    await edit();
    this.own.set(id, after && JSON.parse(JSON.stringify(after)));
  }

  async editShared(step: number) {
    const tag = `${this.name}-${chance.below(3)}`;
    const isPulled = shared.tags.delete(tag);
    if (!isPulled) shared.tags.add(tag);
    shared.bolts += step;
    await this.records.apply("stock", { $inc: { bolts: step }, [isPulled ? "$pull" : "$addToSet"]: { tags: tag } });
  }

  async rate(step: number) {
    const id = `crack-${chance.below(3)}`;
    valuesOf(await this.records.get(id), "rating").forEach((seen) => shared.seenRatings.add(seen));
    shared.ratings.push(`${this.name}-${step}`);
    await this.records.patch(id, { rating: shared.ratings.at(-1) });
  }

  async photograph(step: number) {
    const id = `${this.name}-photo-${chance.below(3)}`;
    this.photos.set(id, `photo ${step}`.repeat(1000));
    await this.records.file(id, "photo").put(new Blob([this.photos.get(id)!]));
  }
}

test(`no edit is lost, applied twice or replaced unseen under random faults (SEED=${chance.seed})`, async (t) => {
  const railway = await new Railway((name) => (name === "train-2" ? ["--scope=things", "--scope=marks"] : [])).start();
  t.after(() => railway.remove());
  const crews: Crew[] = [];
  t.after(() => Promise.all(crews.map(({ tablet }) => tablet.close())));
  const weather = new Chance();
  let lostAnswers = 0;
  for (const name of ["ann", "bob", "cat"]) {
    const crew = new Crew(name, await railway.wiFis());
    await crew.open();
    crews.push(crew);
    await crew.records.liveCount().next();
    for (const wiFi of crew.wiFis) {
      wiFi.fate = () => (weather.below(8) ? "pass" : weather.pick(FATES));
      wiFi.onLostAnswer = () => ++lostAnswers % 2 && wiFi.cut();
    }
  }

  let restarting: Promise<unknown> = Promise.resolve();
  for (let step = 1; step <= STEPS; step++) {
    const crew = chance.pick(crews);
    await crew[chance.pick(["editOwn", "editOwn", "editOwn", "editShared", "rate", "photograph"] as const)](step);
    const wiFi = chance.pick(crew.wiFis);
    const train = chance.pick([0, 1] as const);
    if (!chance.below(4)) wiFi[chance.below(4) ? "heal" : "cut"]();
    if (!chance.below(20)) railway.radios[train][chance.below(2) ? "heal" : "cut"]();
    if (!chance.below(10)) await wiFi.held.shift()?.();
    if (!chance.below(40)) await crew.tablet.close().then(() => crew.open());
    if (!chance.below(150))
      restarting = restarting.then(() => railway.trains[train].kill()).then(() => railway.startTrain(train));
    await sleep(chance.below(240));
  }
  await restarting;
  for (const wiFi of crews.flatMap(({ wiFis }) => wiFis)) Object.assign(wiFi, { fate: () => "pass" }).heal();
  await railway.settle();
  for (const { tablet } of crews) await until(async () => (await tablet.status()).pending, 0);
  for (const deliver of crews.flatMap(({ wiFis }) => wiFis.flatMap(({ held }) => held))) await deliver();
  await railway.settle();

  const office = railway.depot.client.collection("things");
  const setAside = (await Promise.all(crews.map(({ tablet }) => tablet.setAside()))).flat();
  t.diagnostic(`${lostAnswers} answers were lost, and ${setAside.length} of ${shared.ratings.length} ratings clashed`);
  assert.ok(lostAnswers > 0);
  assert.deepEqual(
    setAside.filter(({ id }) => !id.startsWith("crack")),
    [],
  );
  const contentOf = async (id: string) => office.get(id).then((record) => [id, record?.body, record?.conflicts ?? {}]);
  await until(() => contentOf("stock"), ["stock", { bolts: shared.bolts, tags: [...shared.tags].sort() }, {}]);
  for (const { own, photos } of crews) {
    for (const [id, body] of own) await until(() => contentOf(id), [id, body, {}]);
    for (const [id, text] of photos) {
      await until(async () => (await office.get(id))?.conflicts, {});
      assert.equal(await (await (await office.file(id, "photo").get())!.blob()).text(), text);
    }
  }
  const standing = (await all(office.scan({ prefix: "crack" }))).flatMap((record) => valuesOf(record, "rating"));
  const accounted = [...standing, ...shared.seenRatings, ...setAside.map(({ clashes }) => clashes[0]?.mine)];
  assert.deepEqual(
    shared.ratings.filter((rating) => !accounted.includes(rating)),
    [],
  );
  for (const { records } of crews)
    await until(async () => isDeepStrictEqual(await all(records.scan()), await all(office.scan())));
});
