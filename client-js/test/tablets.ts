// A small fleet, and tablets in Chromium that reach it through links which a test controls.

import { randomUUID } from "node:crypto";
import { after, type TestContext } from "node:test";
import { type BrowserContext, chromium, type Page } from "playwright-core";
import type * as Client from "tideline-client";
import { executablePath, serve, skip } from "./chromium.js";
import { Radio, Wifi } from "./links.js";
import { Replica } from "./replica.js";

type Wanted = Partial<Client.OfflineStatus>;

/** What the page gives to the functions that run in it. */
declare global {
  const Tideline: typeof Client.Tideline;
  const tablet: Client.Offline;
  /** The test's own collection. */
  const jobs: Client.OfflineCollection;
  /** Resolves to the name of the error, and its status if it has one. */
  function failureOf(call: Promise<unknown>): Promise<string>;
}

export const origin = await serve(`
  import { Tideline } from "tideline-client";
  window.Tideline = Tideline;
  window.failureOf = (call) => call.then(() => "none", ({ name, status }) => [name, status].join(" ").trim());`);

const browser = skip ? undefined : await chromium.launch({ executablePath });
after(() => browser?.close());

/** For a test that hangs to end, and for nothing else. */
export const patiently = { skip, timeout: 180_000 };

async function profileFor(t: TestContext) {
  const profile = await browser!.newContext();
  t.after(() => profile.close());
  return profile;
}

export class Railway {
  readonly depot = new Replica("depot-1");
  readonly train = new Replica("train-1");
  readonly radio = new Radio();

  async start() {
    await this.radio.open(await this.depot.start(`--allow-origin=${origin}`));
    await this.startTrain();
    await this.settle();
  }

  startTrain() {
    return this.train.start(`--allow-origin=${origin}`, `--peer=${this.radio.address}`);
  }

  /** Returns once the train is out of any tunnel, and the two have exchanged their writes. */
  async settle() {
    this.radio.leadTo(this.depot);
    for (const [from, to] of [
      [this.depot, this.train],
      [this.train, this.depot],
    ] as const) {
      const { tag } = await from.client.collection("marks").put(from.name, {});
      await to.client.status({ waitFor: tag, timeout: "2m" });
    }
    await this.train.client.status({ waitFor: "current", timeout: "2m" });
  }

  async remove() {
    await Promise.all([this.depot.remove(), this.train.remove()]);
  }

  /** With a user and a collection of its own. */
  async tabletFor(t: TestContext, near: Replica = this.train): Promise<Tablet> {
    const name = `jobs-${randomUUID().slice(0, 8)}`;
    await this.depot.client.users.put(name, { write: [name], read: ["notices"] });
    const { id, token } = await this.issueToken(name);
    return new Tablet(await profileFor(t), await new Wifi().open(near), name, id, token);
  }

  /** Of the same user. */
  async secondTabletFor(t: TestContext, { name, tokenId, token }: Tablet): Promise<Tablet> {
    return new Tablet(await profileFor(t), await new Wifi().open(this.train), name, tokenId, token);
  }

  /** That the train knows of. */
  async issueToken(user: string) {
    const issued = await this.depot.client.users.issueToken(user);
    await this.settle();
    return issued;
  }
}

export interface Opening extends Partial<Omit<Client.OfflineOptions, "key">> {
  token?: string;
  collection?: string;
  /** Each byte of the key. */
  keyByte?: number;
}

export class Tablet {
  constructor(
    readonly profile: BrowserContext,
    readonly wifi: Wifi,
    /** Of its user, and of its collection. */
    readonly name: string,
    readonly tokenId: string,
    readonly token: string,
  ) {}

  jobsAt({ client }: Replica) {
    return client.collection(this.name);
  }

  async newTab(): Promise<Page> {
    const tab = await this.profile.newPage();
    await tab.goto(origin);
    return tab;
  }

  /** In a new tab, or else after a reload. It returns once the copy has been filled. */
  async open(tab?: Page, opening: Opening = {}): Promise<Page> {
    await tab?.reload();
    tab ??= await this.newTab();
    await tab.evaluate(
      async ({ url, collection, token, keyByte, ...options }) => {
        const key = keyByte === undefined ? undefined : new Uint8Array(32).fill(keyByte);
        const tablet = await new Tideline({ url, token }).offline({ scope: [collection], key, ...options });
        Object.assign(window, { tablet, jobs: tablet.collection(collection) });
        for await (const { syncedAtMillis } of tablet.liveStatus()) if (syncedAtMillis) break;
      },
      { url: `http://${this.wifi.address}`, collection: this.name, token: this.token, ...opening },
    );
    return tab;
  }
}

export const untilStatus = (tab: Page, wanted: Wanted) =>
  tab.evaluate(async (members) => {
    for await (const status of tablet.liveStatus())
      if (members.every(([name, value]) => status[name as keyof Wanted] === value)) return;
  }, Object.entries(wanted));

export const untilQueue = (tab: Page, ...states: Client.QueuedEdit["state"][]) =>
  tab.evaluate(async (wanted) => {
    for await (const edits of tablet.liveQueue()) if (edits.map(({ state }) => state).join() === wanted) return;
  }, states.join());

/** Until so many of the tablet's records match. */
export const untilCount = (tab: Page, selector: object, wanted = 1) =>
  tab.evaluate(
    async ({ selector, wanted }) => {
      for await (const count of jobs.liveCount(selector, { conflicts: "any" })) if (count === wanted) return;
    },
    { selector: selector as never, wanted },
  );

export const bodyIn = (tab: Page, id: string) => tab.evaluate(async (id) => (await jobs.get(id))?.body, id);

/** Each field's values, shown or conflicting, in order. */
export async function valuesOf(records: Client.Collection, id: string) {
  const { body = {}, conflicts = {} } = (await records.get(id)) ?? {};
  const all = (field: string) => [body[field], ...(conflicts[field] ?? []).map(({ value }) => value)].sort();
  return Object.fromEntries(Object.keys(body).map((field) => [field, all(field)]));
}
