// Holds the client against the OpenAPI file: whatever the API takes, some call of the client must be able to send.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Tideline } from "tideline-client";

interface Parameter {
  $ref?: string;
  name: string;
  in: string;
}
interface Schema {
  $ref?: string;
  items?: Schema;
  properties?: object;
}
interface Operation {
  operationId: string;
  parameters?: Parameter[];
  requestBody?: { content: Record<string, { schema: Schema }> };
}
const api = JSON.parse(
  readFileSync(new URL("../../server/src/main/resources/tideline/server/openapi.json", import.meta.url), "utf8"),
) as {
  paths: Record<string, Record<string, Operation>>;
  components: { parameters: Record<string, Parameter>; schemas: Record<string, Schema> };
};

/** What the client has no need to send, and why. */
const NOT_NEEDED: Record<string, RegExp> = {
  "a single write goes as a batch of one": /^(put|patch|update|delete)Record\b/,
  "these are for people and monitors": /^get(Metrics|Health|OpenApi|Page)$/,
  "only `tideline import` sends salvaged writes": /^writeBatch (salvaged|written_by)$/,
  "a feed resumes by `from`, which a WebSocket can send too": /^followChanges Last-Event-ID$/,
  "only an offline copy sends these, and it needs a browser": /^checkDeliveries\b| Tideline-Key-Mark$/,
  "the client pages by itself": /^(listConflicts (after|limit)|getHistory after)$/,
  "a count has no page": /^(query|liveQuery)\+count (sort|fields|limit|bookmark)$/,
};

const nameIn = (reference: string) => reference.split("/").at(-1)!;

function membersOf(schema: Schema = {}): string[] {
  if (schema.$ref) return membersOf(api.components.schemas[nameIn(schema.$ref)]);
  return schema.items ? membersOf(schema.items) : Object.keys(schema.properties ?? {});
}

/** A count is a call of its own in the client, so it must take each option too. */
function optionsOf({ operationId, parameters = [], requestBody }: Operation): string[] {
  const names = parameters
    .map((parameter) => (parameter.$ref ? api.components.parameters[nameIn(parameter.$ref)]! : parameter))
    .filter((parameter) => parameter.in !== "path")
    .map(({ name }) => name);
  const body =
    operationId === "liveQuery" ? api.components.schemas.Query : requestBody?.content["application/json"]?.schema;
  const all = [...names, ...membersOf(body)];
  const calls = all.includes("count") ? [operationId, `${operationId}+count`] : [operationId];
  return calls.flatMap((call) => [call, ...all.filter((name) => name !== "count").map((name) => `${call} ${name}`)]);
}

function optionsIn(method: string, url: URL, headers: string[], body: string): string[] {
  const [, methods] = Object.entries(api.paths).find(([path]) =>
    new RegExp(`^${path.replaceAll(/\{\w+\}/g, "[^/]+")}$`).test(url.pathname),
  )!;
  const objects = [JSON.parse(url.searchParams.get("q") ?? (body || "{}")) as { count?: boolean }].flat();
  const call = methods[method.toLowerCase()]!.operationId + (objects[0]?.count ? "+count" : "");
  const names = [...url.searchParams.keys(), ...headers, ...objects.flatMap(Object.keys)];
  return [call, ...names.map((name) => `${call} ${name}`)];
}

function everyCall(replica: Tideline): Promise<unknown>[] {
  const read = { waitFor: "current", timeout: "1s", allowPartial: true } as const;
  const write = { waitFor: "peer", timeout: "1s", allowPartial: true } as const;
  const keyed = (key: string) => ({ ...write, idempotencyKey: key, keyCreated: new Date() });
  const many = { ...read, within: "scope" } as const;
  const match = { ...many, conflicts: "any" } as const;
  const query = { selector: {}, sort: [], fields: [], limit: 1, bookmark: "b", conflicts: "any" } as const;
  const notes = replica.collection("notes");
  return [
    notes.get("1", { ...read, tags: true }),
    notes.file("1", "photo").put(new Blob(), {
      ...keyed("file"),
      merge: "keep",
      resolves: ["a:1:1"],
      replaces: [],
      ifMatch: "e",
      ifNoneMatch: "*",
    }),
    notes.file("1", "photo").get({ ...read, tag: "a:1:1", range: [1] }),
    notes.scan({ ...many, prefix: "a", after: "a" }).next(),
    notes.query(query, many),
    notes.count({}, match),
    notes.live(query, many).next(),
    notes.liveCount({}, match).next(),
    notes.put("1", {}, { ...write, merge: "latest", resolves: [], replaces: [], ifMatch: "e", idempotencyKey: "k" }),
    notes.delete("1", { idempotencyKey: "k2", keyCreated: new Date() }),
    replica.batch([{ op: "patch", collection: "notes", id: "1", nulls: [], merge: "keep", if_none_match: "*" }]),
    replica.batch([{ op: "delete", collection: "notes", id: "1", replaces: [], replaces_in: {}, if_shown: true }]),
    notes.history("1", read).next(),
    notes.eraseHistory("1", keyed("erase")),
    notes.rules(read),
    notes.putRules({ schema: {}, append_only: true, history: true }, keyed("rules")),
    notes.putIndex("i", ["a"], write),
    notes.deleteIndex("i", write),
    replica.conflicts({ ...many, collection: "notes" }).next(),
    replica.changes({ ...many, collection: "notes", from: "oldest" }).next(),
    replica.export({ ...many, scope: ["notes"] }).next(),
    replica
      .sync({
        scope: ["notes"],
        checkpoint: "c",
        live: true,
        tags: true,
        within: "scope",
        waitFor: "current",
        timeout: "1s",
      })
      .next(),
    replica.users.list(read),
    replica.users.get("ann", read),
    replica.users.put("ann", { read: [], write: [], roles: [], admin: true, expires_at_millis: 1 }, keyed("u0")),
    replica.users.remove("ann", keyed("u1")),
    replica.users.issueToken("ann", { ...write, expiresAtMillis: 1 }),
    replica.users.tokens("ann", read),
    replica.users.revokeToken("ann", "1", keyed("u2")),
    replica.users.roles(read),
    replica.users.getRole("crew", read),
    replica.users.putRole("crew", { read: [], write: [] }, keyed("u3")),
    replica.users.removeRole("crew", keyed("u4")),
    replica.digest({ ...many, scope: ["notes"] }),
    ...(["collections", "indexes"] as const).map((call) => replica[call](many)),
    ...(["backup", "me", "clocks", "status", "fleet"] as const).map((call) => replica[call](read)),
    replica.backup({ allowDamagedFiles: true }),
    replica.retire("train-1"),
    replica.acceptLoss({ force: true, without: "train-1" }),
    replica.acceptLoss({ trust: "train-1" }),
    replica.acceptLoss({ salvage: "discard" }),
  ];
}

test("the client can send every call and option of the OpenAPI file", async (t) => {
  const sent = new Set<string>();
  const note = (options: string[]) => options.forEach((option) => sent.add(option.toLowerCase()));
  const fetch = async (request: Request) => {
    const url = new URL(request.url);
    const headers: string[] = [];
    request.headers.forEach((_, name) => headers.push(name));
    note(optionsIn(request.method, url, headers, await request.text()));
    const status = url.pathname === "/v1/tickets" ? 200 : 400;
    return Response.json({ ticket: "t" }, { status, headers: { "Tideline-State": "current" } });
  };
  class RefusedSocket {
    onmessage?: (message: { data: string }) => void;
    constructor(url: URL) {
      note(optionsIn("GET", url, [], ""));
      setImmediate(() => this.onmessage?.({ data: '{"status":400}' }));
    }
    close() {}
  }
  const real = globalThis.WebSocket;
  t.after(() => Object.assign(globalThis, { WebSocket: real }));
  Object.assign(globalThis, { WebSocket: RefusedSocket });

  const replica = new Tideline({ url: "http://127.0.0.1:1", fetch, webSockets: true });
  await Promise.all(everyCall(replica).map((call) => assert.rejects(call, { name: "Refused" })));

  note(optionsIn("GET", new URL(await replica.collection("notes").file("1", "photo").url()), [], ""));

  const lacking = Object.values(api.paths)
    .flatMap((methods) => Object.values(methods).flatMap(optionsOf))
    .filter((option) => !sent.has(option.toLowerCase()));
  const reasons = Object.values(NOT_NEEDED);
  assert.deepEqual(
    lacking.filter((option) => !reasons.some((reason) => reason.test(option))),
    [],
  );
  assert.deepEqual(
    reasons.filter((reason) => !lacking.some((option) => reason.test(option))),
    [],
  );
});
