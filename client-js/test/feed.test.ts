import assert from "node:assert/strict";
import { after, test } from "node:test";
import { type FeedEvent, Tideline } from "tideline-client";
import { Replica } from "./replica.js";

const depot = await new Replica("depot-1").start();
const notes = depot.client.collection("notes");
after(() => depot.remove());

async function nextBesidesReady(feed: AsyncGenerator<FeedEvent, void>) {
  for (;;) {
    const event = (await feed.next()).value!;
    if (event.type !== "ready") return event;
  }
}

test("the feed has each write once and in order through a crash, and says when it cannot", async () => {
  const feed = depot.client.changes({ collection: "notes" });
  await feed.next();
  const text = "é😀\u2028\n".repeat(50_000);
  const writes = Array.from(
    { length: 40 },
    (_, i) => ({ op: "put", collection: "notes", id: `${i}`, body: { text } }) as const,
  );
  const tags = (await depot.client.batch(writes.slice(0, 20))).tags;
  const seen = [await nextBesidesReady(feed)];

  await depot.kill();
  await depot.start();
  tags.push(...(await depot.client.batch(writes.slice(20))).tags);
  while (seen.length < tags.length) seen.push(await nextBesidesReady(feed));
  assert.deepEqual(
    seen.map((event) => event.type === "change" && event.body?.text === text && event.tag),
    tags,
  );

  await depot.kill();
  depot.wipe();
  await depot.start();
  const event = await nextBesidesReady(feed);
  assert.equal(event.type === "reset" && event.reason, "another-disk");
  await feed.return();
});

test("a feed notices a replica that has fallen silent, and goes on afterwards", async () => {
  const causes: string[] = [];
  const onDisconnect = (cause: Error) => {
    causes.push(cause.message);
    depot.signal("SIGCONT");
  };
  const feed = depot.client.changes({ onDisconnect });
  await feed.next();

  depot.signal("SIGSTOP");
  assert.equal((await feed.next()).value?.type, "ready");

  assert.match(causes.join(), /fell silent/);
  const { tag } = await notes.put("after", {});
  const event = await nextBesidesReady(feed);
  assert.equal(event.type === "change" && event.tag, tag);
  await feed.return();
});

test("an abort ends a feed quietly, and a refusal loudly", async () => {
  const leaving = new AbortController();
  const feed = depot.client.changes({ signal: leaving.signal });
  await feed.next();
  const waiting = feed.next();
  leaving.abort();
  assert.ok((await waiting).done);

  await assert.rejects(new Tideline({ url: `http://${depot.http}` }).changes().next(), { status: 401 });
});
