// The crews' application, as its own command starts it. With SCREENSHOTS=FOLDER it also takes pictures.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium, type Page } from "playwright-core";
import { executablePath, skip } from "./chromium.js";

const MARKUP = "<img src=x onerror='window.attacked=1'>";
const CRACK = "Crack in the left rail head";

const tap = (tab: Page, name: string | RegExp) => tab.getByRole("button", { name }).click();
const sees = (tab: Page, selector: string, hasText: string | RegExp) =>
  tab.locator(selector, { hasText }).first().waitFor();

async function look(tab: Page, name: string) {
  assert.ok(await tab.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} is too wide`);
  if (process.env.SCREENSHOTS) await tab.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
}

function drawRail() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 400, height: 240 });
  const pen = canvas.getContext("2d")!;
  const box = (fillStyle: string, ...where: [number, number, number, number]) =>
    Object.assign(pen, { fillStyle }).fillRect(...where);
  box("#9a948a", 0, 0, 400, 240);
  for (let x = 20; x < 400; x += 80) box("#5d4634", x, 20, 40, 200);
  for (const y of [55, 170]) box("#d5dade", 0, y, 400, 16);
  box("#222", 196, 55, 4, 16);
  return canvas.toDataURL().split(",")[1]!;
}

test("two crews work apart, and then settle what they disagree on", { skip, timeout: 300_000 }, async (t) => {
  const demo = spawn(fileURLToPath(new URL("../../examples/crew/start", import.meta.url)), {
    stdio: ["ignore", "pipe", "inherit"],
  });
  t.after(async () => demo.kill() && (await once(demo, "exit")));
  const { value: greeting } = await createInterface(demo.stdout)[Symbol.asyncIterator]().next();
  const desk = /http\S+/.exec(greeting)![0];
  const { tablets } = (await (await fetch(`${desk}tablets.json`)).json()) as { tablets: { site: string }[] };
  const setCut = (link: string, isCut: boolean) => fetch(desk + link, { method: isCut ? "PUT" : "DELETE" });
  const browser = await chromium.launch({ executablePath });
  t.after(() => browser.close());
  const signIn = async (site: string, viewport: { width: number; height: number }) => {
    const tab = await browser.newPage({ viewport });
    tab.setDefaultTimeout(120_000);
    await tab.goto(site);
    await sees(tab, "#badges", "Sign in as");
    await look(tab, `sign-in-${viewport.width}`);
    await tap(tab, /Sign in as/);
    await tap(tab, CRACK);
    await sees(tab, ".history", "office");
    return tab;
  };
  const [ann, ben] = await Promise.all([
    signIn(tablets[0]!.site, { width: 1180, height: 820 }),
    signIn(tablets[1]!.site, { width: 820, height: 1180 }),
  ]);

  await sees(ann, "body[data-works-offline]", "");
  await setCut("train-1/wifi", true);
  await setCut("train-2/radio", true);
  await tap(ann, "Stop trains");
  await tap(ann, "More bolts");
  await tap(ann, "Log a defect");
  await ann.getByLabel("What did you find?").fill(MARKUP);
  await ann.getByLabel("Kilometre").fill("4.5");
  const photo = {
    name: "rail.png",
    mimeType: "image/png",
    buffer: Buffer.from(await ann.evaluate(drawRail), "base64"),
  };
  await ann.locator("#new-defect [name=photo]").setInputFiles(photo);
  await look(ann, "new-defect");
  await tap(ann, "Save");
  await sees(ann, "#unsent", "4 changes to send");

  await ann.context().setOffline(true);
  await ann.reload();
  await tap(ann, MARKUP);
  await ann.waitForFunction(() => document.querySelector<HTMLImageElement>(".photo img")?.naturalWidth === 400);
  await sees(ann, "#link", "No train in range");
  await look(ann, "out-of-range");
  await tap(ann, "4 changes to send");
  await sees(ann, "#edits", "Only on this tablet");
  await look(ann, "outbox");
  await tap(ann, /^Close$/);

  // The later write is the one that the record shows, and the job must stay on the list even so.
  await ann.context().setOffline(false);
  await setCut("train-1/wifi", false);
  await sees(ann, "#unsent", "Everything is sent");
  await tap(ben, /^✓ Fixed$/);
  await tap(ben, "More bolts");
  await sees(ben, "#link", "The train has no signal");
  await look(ben, "in-a-tunnel");
  await setCut("train-2/radio", false);
  await tap(ann, CRACK);
  for (const tab of [ann, ben]) {
    await sees(tab, "[aria-label=Open] .row:first-of-type", new RegExp(`5${CRACK}.*Crews disagree`));
    await sees(tab, ".part", /238 in stock.2/);
  }
  await sees(ann, ".history li", /Fixedben/);
  await look(ann, "conflict");

  await tap(ben, /Stop trains ann/);
  await ann.locator(".conflict").waitFor({ state: "detached" });
  await sees(ann, ".history li:first-child", /Stop trainsben/);
  await look(ben, "settled");
  await tap(ben, MARKUP);
  await ben.waitForFunction(() => document.querySelector<HTMLImageElement>(".photo img")?.naturalWidth === 400);
  const [camera] = await Promise.all([ben.waitForEvent("filechooser"), tap(ben, "Take another")]);
  await camera.setFiles({ ...photo, buffer: Buffer.concat([photo.buffer, Buffer.of(0)]) });
  await sees(ben, ".history li:first-child", /Photoben/);
  await ben.setViewportSize({ width: 360, height: 740 });
  await look(ben, "phone");
  for (const tab of [ann, ben]) assert.equal(await tab.evaluate("window.attacked"), undefined);
});
