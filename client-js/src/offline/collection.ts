import { hasNull } from "../conflicts.js";
import { Refused } from "../errors.js";
import { requireKnown } from "../http.js";
import { largeIntegersIn, queryAsJson } from "../json.js";
import type { MatchOptions, Page, Query, Selector } from "../query.js";
import type { Body, Patch, Stored } from "../types.js";
import type { Update } from "../update.js";
import { intentOf } from "./changes.js";
import { compare, inByteOrder, same } from "./collation.js";
import { textOf } from "./edit.js";
import { OfflineFile } from "./file.js";
import { matchesOf, pageOf, projected } from "./queries.js";
import { covers, type IdSpan, overlaps, spanOfId, spanOfPrefix, spansOf } from "./ranges.js";
import { scopeOf } from "./rights.js";
import type { Tab } from "./tab.js";
import type {
  Change,
  EditOptions,
  OfflineBatchLine,
  OfflineLiveOptions,
  OfflineReadOptions,
  OfflineRecord,
} from "./types.js";
import type { Version } from "./view.js";

export type { OfflineFile };

export interface OfflinePage<T> extends Page<T> {
  records: OfflineRecord<T>[];
}

const READ_OPTIONS = ["within", "allowPartial"];

/** One collection of the copy, with the tablet's own edits. An edit returns once it is on the tablet's disk. */
export class OfflineCollection<T extends object = Body> {
  readonly #tab: Tab;

  constructor(
    tab: Tab,
    readonly name: string,
  ) {
    this.#tab = tab;
  }

  /** Like all reads, it is refused with 503 until the first sync is complete. */
  async get(id: string, options: OfflineReadOptions = {}): Promise<OfflineRecord<T> | undefined> {
    await this.#prepare([spanOfId(id)], options);
    const version = this.#shown(id);
    const record = this.#handedOut(version);
    return version.exists ? record : undefined;
  }

  /** In order of id, and all as of one instant. */
  async *scan(
    options: OfflineReadOptions & { prefix?: string; after?: string } = {},
  ): AsyncGenerator<OfflineRecord<T>, void> {
    const { prefix = "", after = "", ...others } = options;
    await this.#prepare([spanOfPrefix(prefix)], others);
    const found = this.#all()
      .map(({ id }) => ({ id, key: inByteOrder(id) }))
      .filter(({ id, key }) => id.startsWith(prefix) && key > inByteOrder(after))
      .sort((one, other) => compare(one.key, other.key));
    for (const version of found.map(({ id }) => this.#shown(id))) yield this.#handedOut(version);
  }

  async query(query: Query<T>, options: OfflineReadOptions = {}): Promise<OfflinePage<T>> {
    const asked = this.#asJson(query);
    await this.#prepare(spansOf(asked.selector?._id), options);
    return this.#pageHandedOut(this.#pageOf(asked), asked);
  }

  async count(selector: Selector<T> = {}, options: OfflineReadOptions & MatchOptions = {}): Promise<number> {
    const { conflicts, ...others } = options;
    const asked = this.#asJson({ selector, conflicts });
    await this.#prepare(spansOf(asked.selector?._id), others);
    return matchesOf(this.#all(), asked).length;
  }

  /** A query's page once the first sync is complete, and again whenever it changes. */
  async *live(query: Query<T>, options: OfflineLiveOptions = {}): AsyncGenerator<OfflinePage<T>, void> {
    const asked = this.#asJson(query);
    for await (const page of this.#watch(asked, options, () => this.#pageOf(asked)))
      yield this.#pageHandedOut(page, asked);
  }

  async *liveCount(
    selector: Selector<T> = {},
    options: OfflineLiveOptions & MatchOptions = {},
  ): AsyncGenerator<number, void> {
    const { conflicts, ...others } = options;
    const asked = this.#asJson({ selector, conflicts });
    yield* this.#watch(asked, others, () => matchesOf(this.#all(), asked).length);
  }

  /** Sets these fields, and removes the others that the user saw. */
  put(id: string, body: T, options: EditOptions<T> = {}): Promise<void> {
    return this.#edit("put", id, body, options);
  }

  patch(id: string, fields: Patch<T>, options: EditOptions<T> = {}): Promise<void> {
    return this.#edit("patch", id, fields, options);
  }

  /** `$inc`, `$addToSet` and `$pull` merge with whatever others have done meanwhile. */
  apply(id: string, update: Update<T>, options: EditOptions<T> = {}): Promise<void> {
    return this.#edit("update", id, update, options);
  }

  delete(id: string, options: EditOptions<T> = {}): Promise<void> {
    return this.#edit("delete", id, undefined, options);
  }

  /** Settles the conflicts that `record` has in a field. A `null` that is none of the field's values removes it. */
  resolve<Field extends keyof T>(record: OfflineRecord<T>, field: Field, value: T[Field]): Promise<void> {
    return this.resolveAll(record, { [field]: value } as unknown as Patch<T>);
  }

  /** As `resolve`, for fields that belong together. */
  async resolveAll(record: OfflineRecord<T>, fields: Patch<T>): Promise<void> {
    if (largeIntegersIn(fields).length)
      throw new TypeError("Nothing was saved, because JavaScript may have rounded so large an integer.");
    const intent = intentOf({ op: "patch", collection: this.name, id: record.id, body: fields, seen: record });
    const changes = intent.changes.map((change): Change =>
      change.op === "unset" && hasNull(record, change.field as keyof T)
        ? { ...change, op: "set", value: null }
        : change,
    );
    return this.#tab.edit(() => ({ intents: [{ ...intent, changes, settles: true }] }));
  }

  file(id: string, field: keyof T & string): OfflineFile<T> {
    return new OfflineFile(this.#tab, { collection: this.name, id, field });
  }

  async #edit(op: OfflineBatchLine["op"], id: string, body: object | undefined, options: EditOptions<T>) {
    requireKnown(options, ["seen"]);
    const intents = [intentOf({ op, collection: this.name, id, body, seen: options.seen })];
    return this.#tab.edit(() => ({ intents }));
  }

  #shown(id: string): Version {
    return this.#tab.store.shown({ collection: this.name, id });
  }

  /** In no order. */
  #all(): Stored<Body>[] {
    const { copy, parts, header } = this.#tab.store;
    const scope = scopeOf(header);
    const isInScope = (id: string) => covers(scope, this.name, spanOfId(id));
    const hasWithdrawn = header.readable && !same(header.synced?.scope, scope);
    const writes = [...parts.values()].map((ofRecord) => ofRecord[0]!.write);
    const edited = new Set(writes.filter(({ collection }) => collection === this.name).map(({ id }) => id));
    const all: Stored<Body>[] = [];
    for (const record of copy.recordsOf(this.name).values())
      if ((!edited.size || !edited.has(record.id)) && (!hasWithdrawn || isInScope(record.id))) all.push(record);
    const versions = [...edited].filter(isInScope).map((id) => this.#shown(id));
    return all.concat(versions.filter(({ exists }) => exists).map(({ record }) => record));
  }

  #pageOf(asked: Query<Body>) {
    const { records, ...rest } = pageOf(this.#all(), asked);
    return { ...rest, versions: records.map(({ id }) => this.#shown(id)) };
  }

  #asJson(query: Query<T>) {
    return JSON.parse(queryAsJson({ ...query, collection: this.name })) as Query<Body>;
  }

  async #prepare(spans: IdSpan[], options: OfflineReadOptions) {
    requireKnown(options, READ_OPTIONS);
    await this.#tab.ready();
    if (!this.#holds(spans, options))
      throw new Refused(503, "This tablet has yet to fetch those records from a replica.");
  }

  #holds(spans: IdSpan[], { within, allowPartial }: OfflineReadOptions): boolean {
    const { wantedScope, synced } = this.#tab.store.header;
    const areAllIn = (scope: string[] = []) => spans.every((span) => covers(scope, this.name, span));
    if (!areAllIn(wantedScope) && !spans.some((span) => overlaps(wantedScope, this.name, span)))
      throw new Refused(421, `This lies outside the tablet's scope, which is ${wantedScope.join(", ")}.`);
    if (within !== "scope" && !areAllIn(wantedScope))
      throw new Refused(
        421,
        `This reaches beyond the tablet's scope, which is ${wantedScope.join(", ")}. Give within: "scope" to read only that.`,
      );
    const scope = scopeOf(this.#tab.store.header);
    if (!areAllIn(scope) && !(within === "scope" && spans.some((span) => overlaps(scope, this.name, span))))
      throw new Refused(403, `Of the tablet's scope, its user may now read only [${scope.join(", ")}].`);
    return allowPartial || same(synced?.scope, scope) || (areAllIn(scope) && areAllIn(synced?.scope));
  }

  #watch<Result>(asked: Query<Body>, { signal, ...options }: OfflineLiveOptions, answer: () => Result) {
    requireKnown(options, READ_OPTIONS);
    const { store } = this.#tab;
    let version: number | undefined;
    return this.#tab.watch(() => {
      this.#tab.requireUnlocked();
      if (version === store.version || !this.#holds(spansOf(asked.selector?._id), options)) return undefined;
      version = store.version;
      return answer();
    }, signal);
  }

  #pageHandedOut(
    { versions, ...rest }: Omit<Page<Body>, "records"> & { versions: Version[] },
    { fields }: Query<Body>,
  ) {
    return { ...rest, records: versions.map((version) => this.#handedOut(version, fields)) };
  }

  #handedOut(version: Version, fields?: readonly string[]) {
    this.#tab.seen.set(textOf({ collection: this.name, id: version.record.id }), version);
    return copyOf(fields ? projected(version.record, fields) : version.record, 0) as OfflineRecord<T>;
  }
}

/** The application may change what it is given. Unlike `structuredClone`, this takes a value of any depth. */
function copyOf(value: unknown, depth: number): unknown {
  if (typeof value !== "object" || value === null || depth > 200) return value;
  if (Array.isArray(value)) return value.map((element) => copyOf(element, depth + 1));
  return Object.fromEntries(Object.entries(value).map(([name, member]) => [name, copyOf(member, depth + 1)]));
}
