import { answerTo, type Http, requireKnown, waiting } from "./http.js";
import type { KeyOptions, ReadOptions, Rights, Saved, SaveOptions, User } from "./types.js";
import { isOnPeer, SAVE_OPTIONS, sendOnce, waitingToWrite } from "./writes.js";

/** The fleet's users. Every call needs admin access, and only a depot takes a change. */
export class Users {
  readonly #http: Http;

  constructor(http: Http) {
    this.#http = http;
  }

  /** In order of name. */
  async list(options: ReadOptions = {}): Promise<User[]> {
    const { signal } = options;
    return (await answerTo(this.#http.GET("/v1/users", { params: { query: waiting(options) }, signal }), signal)).data
      .users;
  }

  /** Makes a user, or replaces all of their rights. Their tokens stay. */
  async put(name: string, rights: Rights, options: SaveOptions & KeyOptions = {}): Promise<Saved> {
    const params = parametersOf(name, options, "idempotencyKey");
    // JSON would turn it into null, which means never.
    if (!Number.isFinite(rights.expires_at_millis ?? 0))
      throw new TypeError("Nothing was sent, because expires_at_millis is not a number.");
    return sendOnce(options, (header) =>
      this.#http.PUT("/v1/users/{name}", { params: { ...params, header }, body: rights, signal: options.signal }),
    );
  }

  /** No replica keeps the token, so it cannot be shown again. */
  async issueToken(name: string, options: SaveOptions = {}): Promise<Saved & { token: string }> {
    const { signal } = options;
    const call = this.#http.POST("/v1/users/{name}/tokens", { params: parametersOf(name, options), signal });
    const { data, response } = await answerTo(call, signal);
    return { ...data, onPeer: isOnPeer(options, response) };
  }

  /** Ends all of the user's tokens for good. If none `existed` at this depot, it still covers one made elsewhere meanwhile. */
  async remove(name: string, options: SaveOptions & KeyOptions = {}): Promise<Saved & { existed: boolean }> {
    const params = parametersOf(name, options, "idempotencyKey");
    return sendOnce(options, (header) =>
      this.#http.DELETE("/v1/users/{name}", { params: { ...params, header }, signal: options.signal }),
    );
  }
}

function parametersOf(name: string, options: SaveOptions, ...others: string[]) {
  if (["", ".", ".."].includes(name)) throw new RangeError(`"${name}" is not a user's name`);
  requireKnown(options, [...SAVE_OPTIONS, ...others]);
  return { path: { name }, query: waitingToWrite(options) };
}
