import { isMissing } from "./errors.js";
import { answerTo, type Http, requireKnown, waiting } from "./http.js";
import type { ReadOptions, Rights, RoleRights, Saved, SaveOptions, Token, User, UserRole } from "./types.js";
import { change, type ChangeOptions, checked, isOnPeer, SAVE_OPTIONS, waitingToWrite } from "./writes.js";

/** If nothing `existed` at this depot, the removal still covers what was made elsewhere meanwhile. */
type Removed = Saved & { existed: boolean };

/** The fleet's users, their tokens and their roles. Every call needs admin access, and only a depot takes a change. */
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

  async get(name: string, options: ReadOptions = {}): Promise<User | undefined> {
    return unlessMissing(answerTo(this.#http.GET("/v1/users/{name}", reading(name, options)), options.signal));
  }

  /** Makes a user, or replaces all of their rights. Their tokens stay. */
  async put(name: string, rights: Rights, options: ChangeOptions = {}): Promise<Saved> {
    requireFinite(rights.expires_at_millis);
    return change(this.#http, { name }, options, (request) =>
      this.#http.PUT("/v1/users/{name}", { ...request, body: rights }),
    );
  }

  /** Ends all of the user's tokens for good. */
  remove(name: string, options: ChangeOptions = {}): Promise<Removed> {
    return change(this.#http, { name }, options, (request) => this.#http.DELETE("/v1/users/{name}", request));
  }

  /** No replica keeps the token, so it cannot be shown again. It is listed and revoked by its `id`. */
  async issueToken(
    name: string,
    options: SaveOptions & { expiresAtMillis?: number } = {},
  ): Promise<Saved & { id: string; token: string }> {
    requireKnown(options, [...SAVE_OPTIONS, "expiresAtMillis"]);
    const { expiresAtMillis, signal } = options;
    requireFinite(expiresAtMillis);
    const params = { path: checked({ name }), query: waitingToWrite(options) };
    const call = this.#http.POST("/v1/users/{name}/tokens", {
      params,
      body: { expires_at_millis: expiresAtMillis },
      signal,
    });
    const { data, response } = await answerTo(call, signal);
    return { ...data, onPeer: isOnPeer(options, response) };
  }

  async tokens(name: string, options: ReadOptions = {}): Promise<Token[]> {
    return (await answerTo(this.#http.GET("/v1/users/{name}/tokens", reading(name, options)), options.signal)).data
      .tokens;
  }

  revokeToken(name: string, id: string, options: ChangeOptions = {}): Promise<Removed> {
    return change(this.#http, { name, token: id }, options, (request) =>
      this.#http.DELETE("/v1/users/{name}/tokens/{token}", request),
    );
  }

  /** In order of name. */
  async roles(options: ReadOptions = {}): Promise<UserRole[]> {
    const { signal } = options;
    return (await answerTo(this.#http.GET("/v1/roles", { params: { query: waiting(options) }, signal }), signal)).data
      .roles;
  }

  async getRole(name: string, options: ReadOptions = {}): Promise<UserRole | undefined> {
    return unlessMissing(answerTo(this.#http.GET("/v1/roles/{name}", reading(name, options)), options.signal));
  }

  /** Makes a role, or replaces its ranges. Every user who has the role follows the change. */
  putRole(name: string, rights: RoleRights, options: ChangeOptions = {}): Promise<Saved> {
    return change(this.#http, { name }, options, (request) =>
      this.#http.PUT("/v1/roles/{name}", { ...request, body: rights }),
    );
  }

  removeRole(name: string, options: ChangeOptions = {}): Promise<Removed> {
    return change(this.#http, { name }, options, (request) => this.#http.DELETE("/v1/roles/{name}", request));
  }
}

const reading = (name: string, options: ReadOptions) => ({
  params: { path: checked({ name }), query: waiting(options) },
  signal: options.signal,
});

/** JSON would turn it into null, which means never. */
function requireFinite(expiry: number | undefined) {
  if (!Number.isFinite(expiry ?? 0)) throw new TypeError("Nothing was sent, because the expiry is not a number.");
}

async function unlessMissing<T>(answer: Promise<{ data: T }>): Promise<T | undefined> {
  try {
    return (await answer).data;
  } catch (error) {
    if (isMissing(error)) return undefined;
    throw error;
  }
}
