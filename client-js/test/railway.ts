import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import type { Rights } from "tideline-client";
import { Radio, WiFi } from "./radio.js";
import { Replica } from "./replica.js";

/** A depot and two trains, each of which can be cut off. */
export class Railway {
  readonly depot = new Replica("depot-1");
  readonly trains = [new Replica("train-1"), new Replica("train-2")] as const;
  radios!: [Radio, Radio];

  /** @param flagsOf gives each replica's further flags, by its name */
  constructor(private readonly flagsOf: (name: string) => string[] = () => []) {}

  async start() {
    await this.depot.start(...this.flagsOf(this.depot.name));
    this.radios = [await new Radio(this.depot.listen).start(), await new Radio(this.depot.listen).start()];
    await Promise.all([this.startTrain(0), this.startTrain(1)]);
    await this.settle();
    return this;
  }

  startTrain(number: 0 | 1, ...flags: string[]) {
    const train = this.trains[number];
    return train.start(`--peer=${this.radios[number].address}`, ...this.flagsOf(train.name), ...flags);
  }

  /** One tablet's ways to the two trains. */
  async wiFis(): Promise<[WiFi, WiFi]> {
    return [await new WiFi(this.trains[0].http).start(), await new WiFi(this.trains[1].http).start()];
  }

  /** Heals the radios, and waits until every replica has all that any has now. */
  async settle() {
    this.radios.forEach((radio) => radio.heal());
    const clients = [this.depot, ...this.trains].map(({ client }) => client);
    for (const writer of clients) {
      const { tag } = await writer.collection("marks").put("last", {}, { merge: "latest" });
      for (const waitFor of [tag, "current"])
        await Promise.all(clients.map((reader) => reader.me({ waitFor, timeout: "120s" })));
    }
  }

  async tokenOf(user: string, rights: Rights) {
    await this.depot.client.users.put(user, rights);
    const { token } = await this.depot.client.users.issueToken(user);
    await this.settle();
    return token;
  }

  async remove() {
    await Promise.all([this.depot, ...this.trains].map((replica) => replica.remove()));
  }
}

/** Waits until a read gives this value. */
export async function until(read: () => unknown, wanted: unknown = true) {
  const deadline = Date.now() + 90_000;
  let found = await read();
  for (; !isDeepStrictEqual(found, wanted) && Date.now() < deadline; found = await read()) await sleep(50);
  assert.deepEqual(found, wanted);
}

/** Seeded by `SEED`, or else afresh. */
export class Chance {
  readonly seed = Number(process.env.SEED ?? 1 + (Date.now() % 1e9));
  #state = this.seed;

  below(count: number) {
    this.#state = (this.#state * 48271) % 0x7fffffff;
    return this.#state % count;
  }

  pick<T>(choices: readonly T[]) {
    return choices[this.below(choices.length)] as T;
  }
}
