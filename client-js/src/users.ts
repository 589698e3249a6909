import { isMissing } from "./errors.js";
import { answerTo, type Http, requireKnown, waiting } from "./http.js";
import type {
  BatchOptions,
  ReadOptions,
  Rights,
  RoleRights,
  Saved,
  SaveOptions,
  Token,
  User,
  UserRole,
} from "./types.js";
import { isOnPeer, SAVE_OPTIONS, sendOnce, waitingToWrite } from "./writes.js";

type ChangeOptions = SaveOptions & Pick<BatchOptions, "idempotencyKey" | "keyCreated">;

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

async function change<Path extends Record<string, string>, T>(
  http: Http,
  path: Path,
  options: ChangeOptions,
  send: (request: {
    params: { path: Path; query: ReturnType<typeof waitingToWrite>; header: { "Idempotency-Key": string } };
    signal?: AbortSignal;
  }) => Promise<{ data?: T; error?: unknown; response: Response }>,
): Promise<T & { onPeer: boolean }> {
  requireKnown(options, [...SAVE_OPTIONS, "idempotencyKey", "keyCreated"]);
  const params = { path: checked(path), query: waitingToWrite(options) };
  const { data, response } = await sendOnce(http, options, (header) =>
    send({ params: { ...params, header }, signal: options.signal }),
  );
  return { ...data, onPeer: isOnPeer(options, response) };
}

const reading = (name: string, options: ReadOptions) => ({
  params: { path: checked({ name }), query: waiting(options) },
  signal: options.signal,
});

/** A URL would drop such a segment, and so revoking the token ".." would remove its user. */
function checked<Path extends Record<string, string>>(path: Path): Path {
  for (const part of Object.values<unknown>(path)) {
    if (typeof part !== "string" || ["", ".", ".."].includes(part))
      throw new RangeError(`"${String(part)}" is not a name or an id`);
  }
  return path;
}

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
