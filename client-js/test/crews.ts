// The crews' application beside one depot, with a line and a user for each test.

import { after, type TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { executablePath, skip } from "./chromium.js";
import { Wifi } from "./links.js";
import { Replica } from "./replica.js";

const { serve } = (await import(new URL("../../examples/crew/demo/site.mjs", import.meta.url).href)) as {
  serve: (folder: string, calls: Record<string, () => object>) => Promise<string>;
};

export const wifi = await new Wifi().open();
export const site = await serve("../app/", { "GET /settings.json": () => ({ url: `http://${wifi.address}` }) });
export const depot = await new Replica("depot-1").start(`--allow-origin=${site}`);
export const office = depot.client.collection("jobs");
await office.putRules({ history: true });

const browser = skip ? undefined : await chromium.launch({ executablePath });
after(() => Promise.all([browser?.close(), depot.remove()]));

export const CRACK = { title: "Crack", km: 1, verdict: { status: "open", severity: 3 } };

export const buttonOf = (tab: Page, name: string | RegExp) => tab.getByRole("button", { name });
export const sees = (tab: Page, selector: string, hasText: string | RegExp) =>
  tab.locator(selector, { hasText }).first().waitFor();

/** By the keyboard, since two clicks of a script are as close together as a double tap. */
export const press = (tab: Page, name: string | RegExp) => buttonOf(tab, name).press("Enter");

/** Taps twice on one spot, 200 ms apart by the page's clock however long `between` takes. */
export async function doubleTap(tab: Page, selector: string, between: () => Promise<unknown>) {
  const tools = await tab.context().newCDPSession(tab);
  const { x, y, width, height } = await tab.evaluate(
    (it) => document.querySelector(it)!.getBoundingClientRect().toJSON() as DOMRect,
    selector,
  );
  const tapAt = async (timestamp: number) => {
    const where = { x: x + width * 0.9, y: y + height / 2, button: "left", clickCount: 1, timestamp } as const;
    for (const type of ["mousePressed", "mouseReleased"] as const)
      await tools.send("Input.dispatchMouseEvent", { type, ...where });
  };
  const began = Date.now() / 1000;
  await tapAt(began);
  await between();
  await tapAt(began + 0.2);
}

export async function newUser(user: string, line: string) {
  await depot.client.users.put(user, { write: [`jobs/${line}.`, `stock/${line}`] });
  return depot.client.users.issueToken(user);
}

export async function signIn(tab: Page, token: string) {
  await tab.getByLabel("Your token").fill(token);
  await press(tab, /^Sign in$/);
}

let lines = 0;

/** Signed in, on a line with one job. */
export async function newCrew(t: TestContext, { viewport = { width: 1180, height: 820 }, quotaSize = 1 << 30 } = {}) {
  const line = `L${++lines}`;
  const [user, job] = [`crew-${line}`, `${line}.1`];
  const { id: tokenId, token } = await newUser(user, line);
  await office.put(job, CRACK);
  wifi.leadTo(depot);
  const profile = await browser!.newContext({ viewport });
  t.after(async () => {
    if (!(t as TestContext & { passed: boolean }).passed)
      for (const page of profile.pages()) t.diagnostic(JSON.stringify(await page.locator("body").innerText()));
    await profile.close();
  });
  profile.setDefaultTimeout(120_000);
  const tab = await profile.newPage();
  await (await profile.newCDPSession(tab)).send("Storage.overrideQuotaForOrigin", { origin: site, quotaSize });
  await tab.goto(site);
  await signIn(tab, token);
  await sees(tab, "#jobs", CRACK.title);
  return { tab, line, user, job, token, tokenId };
}

/** Opens the job, goes out of range and gives a verdict. */
export async function judgeOutOfRange(tab: Page, verdict: RegExp) {
  await press(tab, CRACK.title);
  wifi.leadTo(undefined);
  await sees(tab, "#link", "No train in range");
  await press(tab, verdict);
  await sees(tab, "#unsent", "1 change to send");
}

/** Answers the next question of the browser's, and resolves to its text. */
export async function answering(tab: Page, isAccepted: boolean, action: () => Promise<unknown>) {
  const asked = tab.waitForEvent("dialog").then(async (dialog) => {
    await (isAccepted ? dialog.accept() : dialog.dismiss());
    return dialog.message();
  });
  return (await Promise.all([asked, action()]))[0];
}
