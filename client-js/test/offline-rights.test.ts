// A tablet follows its user's tokens and rights, and gives out only the files that its records name.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { skip } from "./chromium.js";
import { patiently, Railway, untilCount, untilQueue, untilStatus } from "./tablets.js";

const railway = new Railway();
const { depot, train, radio } = railway;
before(() => skip || railway.start());
after(() => railway.remove());

test(
  "a range that is withdrawn is refused, the rest goes on, and it comes back with the right",
  patiently,
  async (t) => {
    const crew = await railway.tabletFor(t, depot);
    const office = crew.jobsAt(depot);
    await office.file("K1", "photo").put(new Blob(["rust"]));
    const tab = await crew.open();
    const reads = () =>
      tab.evaluate(() =>
        Promise.all([jobs.get("K1"), jobs.file("K1", "photo").get(), jobs.count(), jobs.get("J1")].map(failureOf)),
      );
    const until = async (wanted: string[]) => {
      while ((await reads()).join() !== wanted.join()) await tab.waitForTimeout(100);
    };
    await until(Array(4).fill("none"));

    await depot.client.users.put(crew.name, { write: [`${crew.name}/A..J`] });
    await until([...Array(3).fill("Refused 403"), "none"]);
    await office.put("J1", {});
    await untilCount(tab, { _id: "J1" });
    assert.equal(await tab.evaluate(() => jobs.count({}, { within: "scope" })), 1);

    await depot.client.users.put(crew.name, { read: ["notices"] });
    await until(Array(4).fill("Refused 403"));
    await depot.client.users.put(crew.name, { write: [crew.name] });
    await until(Array(4).fill("none"));
    await untilCount(tab, {}, 2);
  },
);

test("a token that rotates between calls opens the copy after a reload", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const { token } = await railway.issueToken(crew.name);
  const leader = await crew.open();
  crew.wifi.leadTo(undefined);
  const tab = await crew.newTab();
  const options = { url: `http://${crew.wifi.address}`, scope: [crew.name], tokens: [crew.token, token] };
  await tab.evaluate(async ({ url, scope, tokens }) => {
    let [asks, isSlow] = [0, false];
    const token = () => (asks++, isSlow ? new Promise<string>(() => {}) : tokens[0]!);
    const client = new Tideline({ url, token });
    const copy = await client.offline({ scope });
    tokens.shift();
    const opens = () =>
      new Tideline({ url, token: tokens[0]! }).offline({ scope }).then(
        (other) => other.close().then(() => true),
        () => false,
      );
    do await copy.queue();
    while (!(await opens()));
    // No read waits for the function, and they do not each ask it.
    [asks, isSlow] = [0, true];
    const began = performance.now();
    for (let i = 0; i < 50; i++) await copy.queue();
    if (asks > 10 + (performance.now() - began) / 2000) throw new Error(`it was asked ${asks} times`);
  }, options);
  await leader.close();
  await crew.open(tab, { token });
});

test("a new token unlocks the copy at a depot that is behind it", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  const { token } = await railway.issueToken(crew.name);
  radio.leadTo(undefined);
  await crew.jobsAt(train).put("J1", {});
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(() => jobs.put("J2", {}));
  await depot.client.users.revokeToken(crew.name, crew.tokenId);
  crew.wifi.leadTo(depot);
  await untilStatus(tab, { state: "locked" });
  await crew.open(tab, { token, previousToken: crew.token });
  await untilStatus(tab, { state: "disconnected", pending: 0 });
  assert.ok(await crew.jobsAt(depot).get("J2"));
});

test("a replica that has another version of a file does not give it for the copy's", patiently, async (t) => {
  const crew = await railway.tabletFor(t);
  await crew
    .jobsAt(depot)
    .file("J1", "photo")
    .put(new Blob(["before"]));
  await railway.settle();
  radio.leadTo(undefined);
  for (const id of ["J1", "J2"])
    await crew
      .jobsAt(train)
      .file(id, "photo")
      .put(new Blob(["after"]));
  const tab = await crew.open();
  crew.wifi.leadTo(depot);
  for (const id of ["J1", "J2"])
    assert.equal(await tab.evaluate((id) => failureOf(jobs.file(id, "photo").get()), id), "Refused 503");
  crew.wifi.leadTo(train);
  assert.equal(await tab.evaluate(async () => (await jobs.file("J1", "photo").get())!.text()), "after");
});

test("an edit may carry a photo that was replaced meanwhile, or that is yet to be uploaded", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  const office = crew.jobsAt(depot);
  await office.file("J1", "photo").put(new Blob(["first"]));
  const tab = await crew.open();
  crew.wifi.leadTo(undefined);
  await tab.evaluate(async () => {
    await jobs.put("J1", { ...(await jobs.get("J1"))!.body, status: "unsafe" });
    await jobs.file("J2", "photo").put(new Uint8Array(1 << 20));
    await jobs.put("J3", { evidence: [(await jobs.get("J2"))!.body] });
  });
  const { file } = await office.file("J1", "photo").put(new Blob(["second"]));
  crew.wifi.leadTo(depot);
  await untilQueue(tab);
  assert.deepEqual((await office.get("J1"))!.body, { photo: file, status: "unsafe" });
  assert.deepEqual((await office.get("J3"))!.body, { evidence: [(await office.get("J2"))!.body] });
});

test("a delete takes the photo that a refused put before it had kept", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  await crew
    .jobsAt(depot)
    .file("J1", "photo")
    .put(new Blob(["rust"]));
  await depot.client.users.put(crew.name, { read: [crew.name] });
  const tab = await crew.open();
  await tab.evaluate(async () => {
    await jobs.put("J1", { ...(await jobs.get("J1"))!.body, status: "unsafe" });
    await jobs.delete("J1");
  });
  await untilQueue(tab, "refused", "refused");
  await depot.client.users.put(crew.name, { write: [crew.name] });
  await tab.evaluate(async () => {
    for (const edit of await tablet.queue()) await tablet.release(edit);
  });
  await untilQueue(tab);
  assert.equal(await crew.jobsAt(depot).get("J1"), undefined);
});

test("a form that brings back a photo which its user removed is never saved without it", patiently, async (t) => {
  const crew = await railway.tabletFor(t, depot);
  for (const id of ["J1", "J2"])
    await crew
      .jobsAt(depot)
      .file(id, "photo")
      .put(new Blob([id]));
  const tab = await crew.open();
  await tab.evaluate(async () => {
    const forms = [(await jobs.get("J1"))!, (await jobs.get("J2"))!];
    await jobs.delete("J1");
    await jobs.file("J2", "photo").put(new Blob(["another"]));
    for (const seen of forms) await jobs.put(seen.id, seen.body, { seen });
  });
  await untilStatus(tab, { pending: 0 });
  await untilQueue(tab, "refused", "refused");
});
