// Calls a replica through the client that openapi-generator's typescript-fetch makes. Arguments: URL, TOKEN, BACKUP_FILE.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { type BatchLine, Configuration, DefaultApi, type Query, type QueryPage, type ResponseError } from "./index";

const [basePath, accessToken, backupFile] = process.argv.slice(2);
const api = new DefaultApi(new Configuration({ basePath, accessToken }));
const collection = "ts";
const once = () => ({ idempotencyKey: crypto.randomUUID() });

async function main() {
  const key = { collection, id: "D/1 ü" };
  await api.putRecord({ ...key, ...once(), requestBody: { severity: 1, kind: "crack" } });
  await api.patchRecord({ ...key, ...once(), requestBody: { kind: null } });
  const answer = await api.getRecordRaw(key);
  assert.deepEqual((await answer.value()).body, { severity: 1 });
  await api.deleteRecord({ ...key, ...once(), ifMatch: answer.raw.headers.get("ETag")! });
  await assert.rejects(api.getRecord(key), (error: ResponseError) => error.response.status === 404);

  const lines = [0, 1, 2, 3, 4].map((n): BatchLine => ({ op: "put", collection, id: `D${n}`, body: { severity: n } }));
  assert.equal((await api.writeBatch({ ...once(), batchLine: lines })).tags.length, 5);
  assert.equal((await api.scanRecords({ collection, limit: 1 })).next, "D0");

  await api.putIndex({ collection, name: "by-severity", indexDefinition: { fields: ["severity"] } });
  const query: Query = { collection, selector: { severity: { $gte: 2 } }, sort: [{ severity: "desc" }], limit: 2 };
  const first = (await api.query({ query })) as QueryPage;
  const second = (await api.query({ query: { ...query, bookmark: first.bookmark } })) as QueryPage;
  assert.deepEqual([...first.records, ...second.records].map(({ id }) => id), ["D4", "D3", "D2"]);
  assert.deepEqual(await api.query({ query: { collection, count: true } }), { count: 5, index: null });
  assert.ok((await api.listIndexes()).indexes.some(({ name }) => name === "by-severity"));
  await api.deleteIndex({ collection, name: "by-severity" });

  const exported = (await (await api.exportRecords()).text()).trim().split("\n");
  assert.equal(exported.filter((line) => JSON.parse(line).collection === collection).length, 5);
  await writeFile(backupFile, Buffer.from(await (await api.getBackup()).arrayBuffer()));

  assert.deepEqual((await api.getStatus()).links.map(({ role }) => role), ["train"]);
  assert.ok(await api.getFleet());
  const [disputed] = (await api.listConflicts()).records;
  assert.deepEqual([disputed.body.severity, disputed.conflicts.severity[0].value].sort(), [3, 5]);
  assert.ok((await api.listCollections()).collections.includes(collection));
  assert.ok((await api.getHealth()).healthy && (await api.getDigest()).records && (await api.getClocks()).newest);
  assert.ok((await api.issueTicket()).ticket && (await api.getMetrics()).includes("tideline_"));

  // A stream never ends, so ask for the response itself, and read it as it comes.
  assert.match(await firstPiece(await api.followChangesRaw({ collection })), /event: ready/);
  assert.match(await firstPiece(await api.liveQueryRaw({ q: JSON.stringify({ collection }) })), /event: result/);
}

async function firstPiece({ raw }: { raw: Response }) {
  const reader = raw.body!.pipeThrough(new TextDecoderStream()).getReader();
  const { value } = await reader.read();
  await reader.cancel();
  return value!;
}

main();
