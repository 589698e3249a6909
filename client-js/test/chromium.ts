// A site that serves the built client, and the browser that loads it.

import { execSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";

const imports = {
  "tideline-client": "/dist/index.js",
  idb: "/node_modules/idb/build/index.js",
  "openapi-fetch": "/node_modules/openapi-fetch/dist/index.mjs",
  re2js: "/node_modules/re2js/build/index.js",
};

export const executablePath = execSync("command -v chromium || true", { encoding: "utf8" }).trim();
export const skip = !executablePath && !process.env.CI && "chromium is not installed";

/** Returns the origin of a page that runs this module. */
export async function serve(script: string): Promise<string> {
  const page = `<script type="importmap">${JSON.stringify({ imports })}</script><script type="module">${script}</script>`;
  const site = createServer(({ url = "" }, answer) => {
    const isScript = /\.m?js$/.test(url);
    answer.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
    answer.end(isScript ? readFileSync(new URL(`..${url}`, import.meta.url)) : page);
  });
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(site.address() as AddressInfo).port}`;
}
