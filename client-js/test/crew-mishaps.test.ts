// What goes wrong in real hands: double taps, full tablets, second tabs and changes of token.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { skip } from "./chromium.js";
import * as crews from "./crews.js";
import { answering, buttonOf, CRACK, depot, newCrew, office, press, sees, signIn, site, wifi } from "./crews.js";
import { TOKEN } from "./replica.js";

const patiently = { skip, timeout: 300_000 };
const FIXED = /^✓ Fixed$/;
const STOP = { status: "open", severity: 5 };

const verdictOf = async (job: string) => (await office.get(job))?.body.verdict;

/** Whatever a tap queued has arrived once this later edit has. */
async function flush(tab: Page) {
  await press(tab, "More bolts");
  await sees(tab, "[aria-label='bolts used']", "1");
  await sees(tab, ".history", "Used 1 bolt");
  await sees(tab, "#unsent", "Everything is sent");
}

async function fillReport(tab: Page, photo?: { mimeType: string; buffer: Buffer }) {
  await press(tab, "Log a defect");
  await tab.getByLabel("What did you find?").fill("Broken clip");
  await tab.getByLabel("Kilometre").fill("41.25");
  if (photo) await tab.locator("#new-defect [name=photo]").setInputFiles({ name: "photo", ...photo });
}

test("a double tap on a choice gives no second verdict", patiently, async (t) => {
  const { tab, job } = await newCrew(t);
  await crews.judgeOutOfRange(tab, FIXED);
  await office.patch(job, { verdict: STOP });
  wifi.leadTo(depot);
  await sees(tab, "#unsent", "Everything is sent");
  await sees(tab, ".choice:last-child", "Stop trains");
  await sees(tab, ".conflict", /received/);
  await tab.locator(".mark.unsent").first().waitFor({ state: "detached" });

  await crews.doubleTap(tab, ".choice:last-child", () => buttonOf(tab, FIXED).waitFor());

  await flush(tab);
  assert.deepEqual(await verdictOf(job), STOP);
});

test("a double tap on a job only opens it", patiently, async (t) => {
  const { tab, line } = await newCrew(t, { viewport: { width: 744, height: 1133 } });
  await office.put(`${line}.2`, { ...CRACK, title: "Drain", km: 2 });
  await sees(tab, "#jobs", "Drain");

  await crews.doubleTap(tab, ".row:last-child", () => buttonOf(tab, FIXED).waitFor());

  await flush(tab);
  assert.deepEqual(await verdictOf(`${line}.2`), CRACK.verdict);
});

test("a double tap on a counter counts twice, and so do keys", patiently, async (t) => {
  const { tab } = await newCrew(t);
  const counts = (count: number) => sees(tab, "[aria-label='bolts used']", String(count));
  await press(tab, CRACK.title);
  await sees(tab, ".part", "0 in stock");

  await crews.doubleTap(tab, "[aria-label='More bolts']", () => counts(1));
  await counts(2);
  await tab.keyboard.press("Enter");

  await counts(3);
  await sees(tab, ".part", "3 more used than were in stock");
});

test("a defect whose photo does not fit says so, and its form stays", patiently, async (t) => {
  const { tab, line } = await newCrew(t, { quotaSize: 4 << 20 });
  await fillReport(tab, { mimeType: "image/png", buffer: randomBytes(12 << 20) });

  await press(tab, "Save");

  await sees(tab, "#new-defect[open]", "The defect is saved, but its photo is not");
  await sees(tab, ".row", /Broken clip.*Its photo is missing/);
  await tab
    .locator("#new-defect [name=photo]")
    .setInputFiles({ name: "a", mimeType: "image/png", buffer: randomBytes(9) });
  await press(tab, "Save");
  await tab.locator("#job .photo img").waitFor({ state: "attached" });
  await sees(tab, ".history", "Photo");
  await sees(tab, "#unsent", "Everything is sent");
  const { records } = await office.query({ selector: { title: "Broken clip", _id: { $gt: `${line}.` } } });
  assert.deepEqual(
    records.map(({ body }) => [body.km, (body.photo as { bytes: number }).bytes]),
    [[41.25, 9]],
  );
});

test("the form takes no blank title and no text as a photo, and Cancel empties it", patiently, async (t) => {
  const { tab } = await newCrew(t);
  await fillReport(tab, { mimeType: "text/plain", buffer: Buffer.from("no picture") });
  await tab.getByLabel("What did you find?").fill("  ");
  assert.equal(await tab.locator("#new-defect input:invalid").count(), 2);

  await press(tab, "Cancel");
  await press(tab, "Log a defect");

  const values = await Promise.all((await tab.locator("#new-defect input").all()).map((each) => each.inputValue()));
  assert.deepEqual(values, ["", "", ""]);
});

test("every tab follows a change of user", patiently, async (t) => {
  const { tab, line } = await newCrew(t);
  const second = await tab.context().newPage();
  await second.goto(site);
  await sees(second, "#jobs", CRACK.title);

  await press(tab, "Sign out");
  await second.locator("#sign-in").waitFor();
  await signIn(tab, (await crews.newUser("relief", line)).token);

  await sees(second, "#user", "relief");
});

test("signing out warns of unsent changes, and the next user is told of them", patiently, async (t) => {
  const { tab, line, user } = await newCrew(t);
  await crews.judgeOutOfRange(tab, FIXED);

  assert.match(await answering(tab, true, () => press(tab, "Sign out")), /1 change .* Nobody can sign in/);
  await signIn(tab, "mistyped");
  await sees(tab, "#problem", "No train is in range");
  wifi.leadTo(depot);
  await signIn(tab, (await crews.newUser("night-shift", line)).token);
  await press(tab, /Everything is sent/);

  await sees(tab, "#outbox", `${user} must sign in here to send 1 change`);
  assert.equal(await tab.locator("#problem").isVisible(), false);
});

test("unsent work outlasts a token that was replaced while its user was signed out", patiently, async (t) => {
  const { tab, user, job, token, tokenId } = await newCrew(t);
  await crews.judgeOutOfRange(tab, /Stop trains/);
  await answering(tab, true, () => press(tab, "Sign out"));
  await tab.locator("#sign-in").waitFor();
  await depot.client.users.revokeToken(user, tokenId);
  wifi.leadTo(depot);

  await signIn(tab, (await depot.client.users.issueToken(user)).token);
  assert.match(await answering(tab, false, () => press(tab, "Erase that work")), /lose 1 unsent change\?/);
  await tab.getByLabel("Your old token").fill(token);
  await press(tab, /^Sign in$/);

  await sees(tab, "#unsent", "Everything is sent");
  assert.deepEqual(await verdictOf(job), STOP);
});

test("the outbox lists changes from a crew's former line", patiently, async (t) => {
  const { tab, line, user, token } = await newCrew(t);
  await crews.judgeOutOfRange(tab, FIXED);
  await answering(tab, true, () => press(tab, "Sign out"));
  await tab.locator("#sign-in").waitFor();
  await crews.newUser(user, "L999");
  wifi.leadTo(depot);

  await signIn(tab, token);
  await press(tab, /1 change to look at/);

  await sees(tab, "#edits", new RegExp(`Fixed.*line ${line.slice(1)}.*Your token does not allow that`));
});

test("two crews that call a job fixed agree, whatever its severity was", patiently, async (t) => {
  const { tab, job } = await newCrew(t);
  await crews.judgeOutOfRange(tab, FIXED);
  await office.patch(job, { verdict: { status: "fixed", severity: 4 } });
  wifi.leadTo(depot);

  await flush(tab);

  assert.ok((await office.get(job))!.conflicts.verdict);
  assert.equal(await tab.locator(".conflict, .dispute").count(), 0);
});

test("a job that was deleted while a crew rated it says so", patiently, async (t) => {
  const { tab, job } = await newCrew(t);
  await crews.judgeOutOfRange(tab, /Urgent/);
  await office.delete(job);
  wifi.leadTo(depot);

  await sees(tab, "#job h2", "Deleted at the depot, and changed by a crew");
});

test("odd values and large integers hide no job", patiently, async (t) => {
  const { tab, line } = await newCrew(t);
  await office.put(`${line}.2`, { title: { in: ["an object"] }, km: "far", verdict: null, bolts: "many", photo: 7 });
  const [url, headers] = [`http://${depot.http}/v1/records/jobs/${line}.3`, { Authorization: `Bearer ${TOKEN}` }];
  await fetch(url, { method: "PUT", headers, body: '{"title":"Worn","serial":12345678901234567890}' });

  await press(tab, /km far/);
  await sees(tab, "#job", "many");
  await press(tab, "Worn");
  await press(tab, /Urgent/);

  await flush(tab);
  assert.match(await (await fetch(url, { headers })).text(), /"serial":12345678901234567890\b/);
});

test("a train that falls silent is no longer called up to date", patiently, async (t) => {
  const { tab } = await newCrew(t);
  await sees(tab, "#link", "Up to date");

  depot.signal("SIGSTOP");
  t.after(() => depot.signal("SIGCONT"));
  await press(tab, CRACK.title);

  await sees(tab, ".history", /Asking the train|needs the train/);
  await sees(tab, "#link", "No train in range");
});
