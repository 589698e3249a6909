import assert from "node:assert/strict";
import { createHash, randomBytes } from "node:crypto";
import { after, test } from "node:test";
import { type FileReference, Tideline } from "tideline-client";
import { Replica, TOKEN } from "./replica.js";

const depot = await new Replica("depot-1").start();
const defects = depot.client.collection<{ photo: FileReference; note: string }>("defects");
const photo = randomBytes(3_000_000);
after(() => depot.remove());

const bytesOf = async (blob: Promise<Blob> | undefined) => Buffer.from(await (await blob)!.arrayBuffer());

test("a file comes back whole, in part, and from an address with a ticket", async () => {
  const field = defects.file("é/1", "photo");
  const { file } = await field.put(new Blob([photo], { type: "image/jpeg" }));
  assert.equal(file.$file, `sha256:${createHash("sha256").update(photo).digest("hex")}`);
  assert.deepEqual((await defects.get("é/1"))?.body.photo, file);

  const whole = await field.get();
  assert.equal(whole?.type, "image/jpeg");
  assert.ok(photo.equals(await bytesOf(whole.blob())));
  const part = await field.get({ range: [10, 19], ifRange: whole.etag });
  assert.deepEqual(await bytesOf(part?.blob()), photo.subarray(10, 20));
  await assert.rejects(field.get({ ifNoneMatch: whole.etag }), { status: 304 });
  assert.ok(photo.equals(await bytesOf((await fetch(await field.url())).blob())));
});

test("an empty file is a file, and a field without one gives undefined", async () => {
  await defects.file("empty", "photo").put(new Uint8Array());
  assert.equal((await bytesOf((await defects.file("empty", "photo").get())?.blob())).length, 0);
  assert.equal(await defects.file("empty", "note").get(), undefined);
  await assert.rejects(defects.file("empty", "photo").put(photo, { ifNoneMatch: "*" }), { status: 412 });
  await assert.rejects(defects.file("empty", "photo").put("photo.jpg" as never), TypeError);
});

test("an upload outside the user's ranges is refused with its reason", async () => {
  await depot.client.users.put("ann", { write: ["alerts"] });
  const { token } = await depot.client.users.issueToken("ann");
  const ann = new Tideline({ url: `http://${depot.http}`, token });
  await assert.rejects(ann.collection("defects").file("1", "photo").put(photo), { status: 403 });
});

test("a file's size survives a proxy that drops its Content-Length", async () => {
  await defects.file("zipped", "photo").put(photo.subarray(0, 20_000));
  const compressing = async (request: Request) => {
    const answer = await fetch(request);
    const headers = new Headers(answer.headers);
    headers.delete("Content-Length");
    return new Response(answer.body, { status: answer.status, headers });
  };
  const client = new Tideline({ url: `http://${depot.http}`, token: TOKEN, fetch: compressing });
  const content = await client.collection<{ photo: FileReference }>("defects").file("zipped", "photo").get();
  assert.equal(content?.size, 20_000);
  await content.blob();
});
