// Everything that a tablet stores is encrypted under a random secret. That secret is stored too, but encrypted under the
// application's key if it gave one, and then under a key that is derived from the token.

import type { OfflineOptions } from "./types.js";

type Bytes = Uint8Array<ArrayBuffer>;

const NONCE_BYTES = 12;
const KEY_BYTES = 32;

export const randomBytes = (count: number) => crypto.getRandomValues(new Uint8Array(count));
export const utf8 = (text: string) => new TextEncoder().encode(text);
export const hex = (bytes: ArrayBuffer) =>
  Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
export const sha256 = (bytes: BufferSource) => crypto.subtle.digest("SHA-256", bytes);

/** A nonce, and then the output of AES-GCM. */
export type Sealed = ArrayBuffer;

export class Vault {
  private constructor(
    private readonly dataKey: CryptoKey,
    private readonly nameKey: CryptoKey,
    private readonly secret: Bytes,
    private readonly ownKey: CryptoKey | undefined,
  ) {}

  static async create(key: OfflineOptions["key"]): Promise<Vault> {
    return Vault.#of(randomBytes(2 * KEY_BYTES), await keyOf(key));
  }

  /** Undefined unless both the token and the key are those of the wrap. */
  static async unwrap(wrap: Sealed, token: string, key: OfflineOptions["key"]): Promise<Vault | undefined> {
    const ownKey = await keyOf(key);
    try {
      const inner = await open(await keyOfToken(token, ownKey), wrap);
      return await Vault.#of(new Uint8Array(ownKey ? await open(ownKey, inner) : inner), ownKey);
    } catch (error) {
      if ((error as Error).name === "OperationError") return undefined;
      throw error;
    }
  }

  static async #of(secret: Bytes, ownKey: CryptoKey | undefined) {
    const hmac = { name: "HMAC", hash: "SHA-256" };
    const nameKey = await crypto.subtle.importKey("raw", secret.subarray(KEY_BYTES), hmac, false, ["sign"]);
    return new Vault(await aesKey(secret.subarray(0, KEY_BYTES)), nameKey, secret, ownKey);
  }

  async wrap(token: string): Promise<Sealed> {
    return seal(await keyOfToken(token, this.ownKey), this.ownKey ? await seal(this.ownKey, this.secret) : this.secret);
  }

  async isWrapFor(wrap: Sealed, token: string): Promise<boolean> {
    return (await Vault.unwrap(wrap, token, this.ownKey)) !== undefined;
  }

  seal(bytes: BufferSource): Promise<Sealed> {
    return seal(this.dataKey, bytes);
  }

  open(sealed: Sealed): Promise<ArrayBuffer> {
    return open(this.dataKey, sealed);
  }

  sealText(text: string): Promise<Sealed> {
    return this.seal(utf8(text));
  }

  async openJson<T>(sealed: Sealed): Promise<T> {
    return JSON.parse(new TextDecoder().decode(await this.open(sealed))) as T;
  }

  /** A row's key that gives nothing away. */
  async disguise(name: string): Promise<string> {
    return hex(await crypto.subtle.sign("HMAC", this.nameKey, utf8(name)));
  }
}

async function seal(key: CryptoKey, bytes: BufferSource): Promise<Sealed> {
  const iv = randomBytes(NONCE_BYTES);
  const secret = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, bytes);
  const both = new Uint8Array(NONCE_BYTES + secret.byteLength);
  both.set(iv);
  both.set(new Uint8Array(secret), NONCE_BYTES);
  return both.buffer;
}

const open = (key: CryptoKey, sealed: Sealed) =>
  crypto.subtle.decrypt(
    { name: "AES-GCM", iv: new Uint8Array(sealed, 0, NONCE_BYTES) },
    key,
    new Uint8Array(sealed, NONCE_BYTES),
  );

const aesKey = (bytes: BufferSource) => crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["encrypt", "decrypt"]);

/** A token is random, so a hash is enough. The label keeps it apart from the hash that replicas store. */
const keyOfToken = async (token: string, ownKey: CryptoKey | undefined) =>
  aesKey(await sha256(utf8(`tideline offline ${ownKey ? "with" : "without"} a key/${token}`)));

async function keyOf(key: OfflineOptions["key"]): Promise<CryptoKey | undefined> {
  if (key === undefined) return undefined;
  if (key instanceof CryptoKey) {
    if (key.algorithm.name === "AES-GCM" && key.usages.includes("encrypt") && key.usages.includes("decrypt"))
      return key;
  } else if ([16, 32].includes(key?.byteLength)) {
    return aesKey(key);
  }
  throw new TypeError("Give as `key` an AES-GCM key that may encrypt and decrypt, or 16 or 32 random bytes.");
}
