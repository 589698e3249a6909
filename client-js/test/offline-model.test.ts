// Two tablets with two tabs each, and an office, edit four records at random while they move and things break.
// SEED picks the edits and the faults. How they interleave is up to the machine, and no verdict depends on that.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { Page } from "playwright-core";
import type { Body, OfflineRecord } from "tideline-client";
import { skip } from "./chromium.js";
import { Radio } from "./links.js";
import { type Act, type Deed, Oracle, PLAIN, type Screen, screenOf } from "./oracle.js";
import { Replica } from "./replica.js";
import { origin, Railway, type Tablet, untilCount } from "./tablets.js";

const SEED = Number(process.env.SEED ?? 1);
const EDITS = 300;
const WIPE_AT = 230;
const IDS = ["J1", "J2", "J3", "J4"];

const railway = new Railway();
const { depot, train } = railway;
const [otherTrain, otherRadio] = [new Replica("train-2"), new Radio()];
const replicas = [depot, train, otherTrain];
before(() => skip || railway.start());
after(() => Promise.all([railway.remove(), otherTrain.remove()]));

let state = SEED;
const below = (bound: number) =>
  Math.floor(((state = (Math.imul(state, 1664525) + 1013904223) >>> 0) / 2 ** 32) * bound);
const anyOf = <T>(choices: readonly T[]) => choices[below(choices.length)]!;

type Form = OfflineRecord<Body> | null;

interface Tab {
  page: Page;
  /** By record, what an edit with no `seen` stands on. */
  last: Map<string, Screen>;
}

/** A tablet, with what its link has overheard. */
class Crew {
  readonly tabs: Tab[] = [];
  readonly forms = new Map<string, { seen: Form; screen: Screen }>();
  /** By sequence, less one. */
  readonly edits: { acts: Act[]; sign: string; lacksBefore: number }[] = [];
  #lacks = 0;
  readonly #requests: { text: string; lacksBefore: number }[] = [];

  constructor(
    readonly name: string,
    readonly tablet: Tablet,
  ) {
    tablet.wifi.overhear = (url, text, isAnswer) => {
      if (url === "/v1/deliveries" && isAnswer && text.includes('"shown":false,"given_up":false')) this.#lacks++;
      if (url !== "/v1/deliveries" && !isAnswer) this.#requests.push({ text, lacksBefore: this.#lacks });
    };
  }

  /** @param sign a text that only this edit's request has */
  willEdit(acts: Act[], sign: string) {
    this.edits.push({ acts, sign, lacksBefore: this.#lacks });
  }

  noteEarlyEdits() {
    for (const { acts, sign, lacksBefore } of this.edits) {
      const mayBeEarly = this.#requests.some((sent) => sent.text.includes(sign) && sent.lacksBefore > lacksBefore);
      acts.forEach((act) => (act.mayBeEarly = mayBeEarly));
    }
  }
}

const made = new Map<string, number>();
const next = (kind: string) => made.set(kind, (made.get(kind) ?? 0) + 1).get(kind)!;

function anyDeed(id: string, screen: Screen): Deed {
  const [field, value] = [anyOf(["a", "b"]), `<${next("value")}>`];
  const increment = () => ((made.get(id) ?? 0) < 21 ? { n: 4 ** next(id) } : { s: `<${next("value")}>` });
  const member = screen.get("s")?.shown[below(screen.get("s")?.shown.length ?? 0)];
  return anyOf<() => Deed>([
    () => ({ sets: { [field]: value } }),
    () => ({ sets: { [field]: value } }),
    () => ({ sets: { a: value, b: value } }),
    () => ({ sets: { [field]: value }, settles: true }),
    () => ({ sets: { [field]: value }, isWhole: true }),
    () => ({ sets: { [field]: value }, adds: increment() }),
    () => ({ sets: { [field]: value, n: next("plain") * PLAIN } }),
    () => ({ sets: { photo: { type: `text/plain; v=${value}` } } }),
    () => ({ unsets: [anyOf(["a", "b", "n", "s"])] }),
    () => ({ isWhole: true }),
    () => ({ adds: increment() }),
    () => ({ adds: { s: value } }),
    () => ({ adds: { s: value } }),
    () => (member ? { pulls: { s: member } } : { adds: increment() }),
  ])();
}

/** As a line of a batch. */
function lineOf({ isWhole, sets, unsets = [], adds = {}, pulls }: Deed) {
  if (isWhole) return sets ? { op: "put" as const, body: sets } : { op: "delete" as const };
  const { n, s } = adds;
  const $unset = unsets.length ? Object.fromEntries(unsets.map((field) => [field, ""])) : undefined;
  const body = { $set: sets, $unset, $inc: n && { n }, $addToSet: s && { s }, $pull: pulls };
  return { op: "update" as const, body: JSON.parse(JSON.stringify(body)) as object };
}

/** A list shows only one field, and its edits are held to what the whole record was at that instant. */
const read = (page: Page, id: string, isListed: boolean) =>
  page.evaluate(
    async ({ id, isListed }): Promise<{ seen: Form; whole: Form }> => {
      for (;;) {
        const whole = (await jobs.get(id)) ?? null;
        if (!isListed) return { seen: whole, whole };
        const [seen = null] = (await jobs.query({ selector: { _id: id }, fields: ["a"] })).records;
        const again = (await jobs.get(id)) ?? null;
        const isSame = (one: unknown, other: unknown) => JSON.stringify(one) === JSON.stringify(other);
        if (isSame(again, whole) && seen?.tag === whole?.tag) return { seen, whole };
      }
    },
    { id, isListed },
  );

async function editOnTablet(crew: Crew, oracle: Oracle) {
  const [tab, id, source] = [anyOf(crew.tabs), anyOf(IDS), anyOf(["fresh", "fresh", "stale", "listed", "last"])];
  let form: { seen?: Form; screen: Screen } | undefined;
  if (source === "stale") form = crew.forms.get(id);
  if (source === "last" && tab.last.has(id)) form = { screen: tab.last.get(id)! };
  if (!form) {
    const { seen, whole } = await read(tab.page, id, source === "listed");
    form = { seen, screen: screenOf(whole) };
    if (source !== "listed") crew.forms.set(id, { seen, screen: form.screen });
  }
  const deed = anyDeed(id, form.screen);
  if (!form.seen || source === "listed") deed.settles = false;
  if (source === "listed" && deed.sets) deed.isWhole = false;
  const acts: Act[] = [{ who: crew.name, id, deed }];
  const { photo } = (deed.sets ?? {}) as { photo?: { type: string } };
  const lines = [{ id, seen: form.seen, ...lineOf(deed) }];
  tab.last.set(id, oracle.note(acts[0]!, form.screen));
  if (below(6) === 0 && !photo && !deed.settles) {
    const other = {
      who: crew.name,
      id: anyOf(IDS.filter((each) => each !== id)),
      deed: { sets: { b: `<${next("value")}>` } },
    };
    acts.push(other);
    lines.push({ id: other.id, seen: null, ...lineOf(other.deed) });
    tab.last.set(other.id, oracle.note(other, new Map()));
  }
  crew.willEdit(acts, /<\d+>/.exec(JSON.stringify(deed))?.[0] ?? "no value");
  await tab.page.evaluate(async (text) => {
    const { lines, deed, photo } = JSON.parse(text) as {
      lines: { id: string; seen?: Form }[];
      deed: Deed;
      photo?: { type: string };
    };
    const { id, seen } = lines[0]!;
    if (photo) await jobs.file(id, "photo").put(new Blob([photo.type]), { seen, type: photo.type });
    else if (deed.settles) await jobs.resolveAll(seen!, deed.sets!);
    else await tablet.batch(lines.map((line) => ({ ...line, collection: jobs.name })) as never);
  }, JSON.stringify({ lines, deed, photo }));
}

/** With a condition, so that it replaces just what it has read. */
async function editInOffice(collection: string, oracle: Oracle) {
  const id = anyOf(IDS);
  const record = await depot.client.collection(collection).get(id);
  const deed = { ...anyDeed(id, screenOf(record)), settles: false };
  if (deed.sets?.photo) return;
  const condition = record ? { if_match: record.etag } : { if_none_match: "*" as const };
  const failure = await depot.client.batch([{ collection, id, ...lineOf(deed), ...condition }]).then(
    () => undefined,
    (error: { status?: number }) => error,
  );
  if (failure) assert.equal(failure.status, 412);
  else oracle.note({ who: "the office", id, deed }, screenOf(record));
}

async function breakSomething({ tablet: crew, tabs }: Crew) {
  const [tab, radio] = [anyOf(tabs), anyOf([railway.radio, otherRadio])];
  await anyOf<() => unknown>([
    () => crew.wifi.leadTo(anyOf(replicas)),
    () => crew.wifi.leadTo(anyOf(replicas)),
    () => crew.wifi.leadTo(depot),
    () => crew.wifi.leadTo(undefined),
    () => void crew.wifi.loseNext(anyOf(["request", "answer"])),
    () => radio.leadTo(undefined),
    () => radio.leadTo(depot),
    () => radio.leadTo(depot),
    () => crew.open(tab.page).then(() => tab.last.clear()),
    () => tab.page.evaluate(() => tablet.resync()),
  ])();
}

/** Carries the tablet to whichever replica its oldest unsettled edit waits for. */
async function catchUp(crew: Crew, turn: number, madeBeforeWipe: number) {
  const { page } = crew.tabs[0]!;
  const queue = await page.evaluate(() =>
    tablet.queue().then((all) => all.map((edit) => ({ ...edit, file: undefined }))),
  );
  assert.deepEqual(
    queue.filter(({ state }) => state === "refused"),
    [],
  );
  const awaited = queue.find(({ state }) => state === "uncertain" || state === "sent")?.replica;
  const near = replicas.find(({ name }) => name === awaited) ?? replicas[Math.floor(turn / 3) % replicas.length]!;
  const hasAskedTheTrain = crew.tablet.wifi.near === train && turn % 3 === 2;
  if (crew.tablet.wifi.near !== near) crew.tablet.wifi.leadTo(near);
  for (const edit of hasAskedTheTrain ? queue : []) {
    const { acts } = crew.edits[edit.sequence - 1]!;
    const mayBeLost = edit.state === "uncertain" && edit.replica === train.name && edit.sequence <= madeBeforeWipe;
    if (mayBeLost && !acts[0]!.wasReleased && (await page.evaluate((edit) => tablet.release(edit), edit)))
      acts.forEach((act) => (act.wasReleased = true));
  }
  return queue.length;
}

test(`every edit does what its user saw it do, and arrives (SEED=${SEED})`, { skip, timeout: 600_000 }, async (t) => {
  const first = await railway.tabletFor(t);
  const crews = [new Crew("north", first), new Crew("south", await railway.secondTabletFor(t, first))];
  await otherRadio.open(depot);
  await otherTrain.start(`--allow-origin=${origin}`, `--peer=${otherRadio.address}`);
  await otherTrain.client.status({ waitFor: "current", timeout: "2m" });
  for (const crew of [...crews, ...crews]) crew.tabs.push({ page: await crew.tablet.open(), last: new Map() });
  const oracle = new Oracle();
  const madeBeforeWipe = new Map<Crew, number>();

  for (let edits = 0; edits < EDITS; edits++) {
    if (edits === WIPE_AT - 20) railway.radio.leadTo(undefined);
    if (edits === WIPE_AT) {
      await train.kill();
      train.wipe();
      crews.forEach((crew) => madeBeforeWipe.set(crew, crew.edits.length));
      await railway.startTrain();
      await railway.settle();
    }
    if (below(4) === 0) await breakSomething(anyOf(crews));
    // Or else one lost request would hold up its record for the rest of the run.
    if (below(8) === 0) await catchUp(anyOf(crews), 0, 0).then(() => sleep(700));
    if (below(5) === 0) await editInOffice(first.name, oracle);
    await editOnTablet(anyOf(crews), oracle);
    await sleep(below(40));
  }

  otherRadio.leadTo(depot);
  await railway.settle();
  for (let turn = 0, left = 1; left; turn++) {
    const queues = await Promise.all(crews.map((crew) => catchUp(crew, turn, madeBeforeWipe.get(crew)!)));
    left = Math.max(...queues);
    await sleep(1000, undefined, { signal: t.signal });
  }
  const { tag } = await first.jobsAt(depot).put("end", {});
  await Promise.all(replicas.map(({ client }) => client.status({ waitFor: tag, timeout: "2m" })));
  crews.forEach((crew) => crew.noteEarlyEdits());
  const records = await Promise.all(IDS.map((id) => first.jobsAt(depot).get(id)));
  for (const [i, id] of IDS.entries()) {
    const story = [...oracle.story.filter(({ act }) => act.id === id), records[i]].map((each) => JSON.stringify(each));
    const faults = oracle.faultsIn(id, records[i]);
    assert.ok(!faults.length, [...faults, ...story].join("\n"));
  }

  const contentOf = (record?: Pick<OfflineRecord<Body>, "body" | "conflicts"> | null) => [
    record?.body,
    record?.conflicts,
  ];
  for (const crew of crews) crew.tablet.wifi.leadTo(train);
  for (const { page } of crews.flatMap(({ tabs }) => tabs)) {
    await untilCount(page, { _id: "end" });
    for (const [i, id] of IDS.entries()) await untilShown(page, id, contentOf(records[i]));
  }
  for (const replica of replicas)
    for (const [i, id] of IDS.entries())
      assert.deepEqual(contentOf(await first.jobsAt(replica).get(id)), contentOf(records[i]));

  /** A tab shows a delivered edit over its copy until it has asked whether the copy has it. */
  async function untilShown(page: Page, id: string, content: unknown) {
    while (!isDeepStrictEqual(contentOf((await read(page, id, false)).whole), content))
      await sleep(200, undefined, { signal: t.signal });
  }
});
