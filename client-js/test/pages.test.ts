// The calls of the status page, run with a `fetch` of the test's own.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

const STATUS_PAGE = "server/src/main/resources/tideline/server/page/api.js";
const headers = { "Tideline-State": "current" };

// Browsers have it, but Node 20 keeps it behind a flag.
if (!("rawJSON" in JSON)) setFlagsFromString("--harmony-json-parse-with-source");

async function runIn(code: string, answer: (request: RequestInit) => Response) {
  const source = readFileSync(new URL(`../../${STATUS_PAGE}`, import.meta.url), "utf8").replace(
    /^(import .*|export )/gm,
    "",
  );
  const fetch = async (_: string, request: RequestInit) => answer(request);
  const browser = { fetch, crypto, AbortSignal, TextDecoder, TextEncoder, sessionStorage: { getItem: () => null } };
  await runInNewContext(`(async () => { ${source}; ${code} })()`, browser);
}

test("the status page calls no write refused if the replica may have forgotten its key", async () => {
  const refusal = (keptMillis: string) => () =>
    Response.json({ detail: "No." }, { status: 503, headers: { ...headers, "Tideline-Keys-Kept-Millis": keptMillis } });

  await assert.rejects(runIn("await write({})", refusal("3600000")), { status: 503 });
  await assert.rejects(runIn("await write({})", refusal("0")), (error: Error) => error.constructor.name === "Error");
});

test("the status page sends a new key again with the id of a disk that doubts it", async () => {
  const doubt = { ...headers, "Tideline-Disk-Id": "new", "Tideline-Keys-Kept-Millis": "3600000" };
  await runIn("await write({})", (request) =>
    new Headers(request.headers).get("Tideline-Disk-Id") === "new"
      ? Response.json({}, { headers })
      : Response.json({ detail: "No." }, { status: 503, headers: doubt }),
  );
});
