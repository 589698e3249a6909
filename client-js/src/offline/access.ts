// Which tokens open a copy.

import { Locked } from "../errors.js";
import type { Connection } from "../http.js";
import type { Database } from "./database.js";
import type { OfflineOptions } from "./types.js";
import { hex, sha256, utf8, Vault } from "./vault.js";

export const tokenOf = async ({ token }: Connection) => (typeof token === "function" ? await token() : token) ?? "";

/** A user's token ends with their name, so it is known with no replica in reach. */
export function userOf(token: string): string | undefined {
  const name = /^tlu_[\w-]{43}((?:[\w-]{4})*(?:[\w-]{2,3})?)$/.exec(token)?.[1];
  return name ? atob(name.replaceAll("-", "+").replaceAll("_", "/")) : undefined;
}

/** By user and not by token, since a new token would otherwise start an empty copy, and leave the queue behind unseen. */
export async function databaseNameOf(token: string, name = ""): Promise<string> {
  if (!globalThis.navigator?.locks || !globalThis.indexedDB)
    throw new TypeError("An offline copy needs a browser, and a page that came over HTTPS or from localhost.");
  return `tideline/${hex(await sha256(utf8(`${userOf(token) ?? ""}/${name}`)))}`;
}

/** The application's token function may itself need the network. */
const NOTICE_MILLIS = 2_000;

export class Access {
  #noticedAtMillis = -Infinity;

  private constructor(
    private readonly database: Database,
    private readonly connection: Connection,
    readonly vault: Vault,
    private current: string,
  ) {}

  /** While no other tab writes. */
  static async open(database: Database, connection: Connection, token: string, options: OfflineOptions) {
    const { key, previousToken } = options;
    const wraps = await (await database.read()).objectStore("wraps").getAll();
    const openWith = async (secret: string) =>
      (await Promise.all(wraps.map((wrap) => Vault.unwrap(wrap, secret, key)))).find(Boolean);
    const vault = wraps.length
      ? ((await openWith(token)) ?? (previousToken === undefined ? undefined : await openWith(previousToken)))
      : await Vault.create(key);
    if (!vault)
      throw new Locked(
        "This tablet's copy was made with another token or key. Give that token as `previousToken`, or erase the copy.",
      );
    const access = new Access(database, connection, vault, token);
    await access.#admit(token);
    return access;
  }

  get user(): string | undefined {
    return userOf(this.current);
  }

  /** For the next call. If the application has rotated it, the new one opens the copy too from now on. */
  async token(): Promise<string> {
    const token = await tokenOf(this.connection);
    if (userOf(token) !== this.user) throw new Locked("The token is no longer that of the user whose copy this is.");
    if (token !== this.current) await this.#admit(token);
    return (this.current = token);
  }

  /** Between calls, since a live sync is one call for hours, and the page may forget its old token meanwhile. */
  noticeRotation() {
    if (performance.now() - this.#noticedAtMillis < NOTICE_MILLIS) return;
    this.#noticedAtMillis = performance.now();
    // The next call to a replica meets the same failure, and reports it.
    this.token().catch(() => {});
  }

  /** Once a replica has accepted a token. Until then it may be a mistake, and must not be the only way in. */
  async forgetTokensBefore(token: string) {
    const key = await this.#keyOfWrapFor(token);
    const earlier = key && IDBKeyRange.upperBound(key, true);
    if (earlier && (await (await this.database.read()).objectStore("wraps").count(earlier)))
      await this.database.note((tx) => tx.objectStore("wraps").delete(earlier));
  }

  async #admit(token: string) {
    if (await this.#keyOfWrapFor(token)) return;
    const wrap = await this.vault.wrap(token);
    await this.database.note((tx) => tx.objectStore("wraps").add(wrap));
  }

  async #keyOfWrapFor(token: string): Promise<number | undefined> {
    const store = (await this.database.read()).objectStore("wraps");
    const [keys, wraps] = await Promise.all([store.getAllKeys(), store.getAll()]);
    const fits = await Promise.all(wraps.map((wrap) => this.vault.isWrapFor(wrap, token)));
    return keys[fits.indexOf(true)];
  }
}
