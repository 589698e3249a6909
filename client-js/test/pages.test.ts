// The calls of the status page and of the crews' page, each run with a `fetch` of the test's own.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

const STATUS_PAGE = "server/src/main/resources/tideline/server/page/api.js";
const CREWS_PAGE = "examples/crew/replica.js";
const headers = { "Tideline-State": "current" };

// Browsers have it, but Node 20 keeps it behind a flag.
if (!("rawJSON" in JSON)) setFlagsFromString("--harmony-json-parse-with-source");

async function runIn(page: string, code: string, answer: (request: RequestInit) => Response, before = "") {
  const source = readFileSync(new URL(`../../${page}`, import.meta.url), "utf8").replace(/^(import .*|export )/gm, "");
  const fetch = async (url: string, request: RequestInit) =>
    url === "replica.json" ? Response.json({}) : answer(request);
  const browser = { fetch, crypto, AbortSignal, TextDecoder, TextEncoder, sessionStorage: { getItem: () => null } };
  await runInNewContext(`(async () => { ${before}; ${source}; ${code} })()`, browser);
}

test("neither page calls a write refused if the replica may have forgotten its key", async () => {
  const writes = { [STATUS_PAGE]: "await write({})", [CREWS_PAGE]: "await call('POST', 'batch', [])" };
  const refusal = (keptMillis: string) => () =>
    Response.json({ detail: "No." }, { status: 503, headers: { ...headers, "Tideline-Keys-Kept-Millis": keptMillis } });

  for (const [page, write] of Object.entries(writes)) {
    await assert.rejects(runIn(page, write, refusal("3600000")), { status: 503 });
    await assert.rejects(runIn(page, write, refusal("0")), (error: Error) => error.constructor.name === "Error");
  }
});

test("the status page sends a new key again with the id of a disk that doubts it", async () => {
  const doubt = { ...headers, "Tideline-Disk-Id": "new", "Tideline-Keys-Kept-Millis": "3600000" };
  await runIn(STATUS_PAGE, "await write({})", (request) =>
    new Headers(request.headers).get("Tideline-Disk-Id") === "new"
      ? Response.json({}, { headers })
      : Response.json({ detail: "No." }, { status: 503, headers: doubt }),
  );
});

test("the crews' page writes back a large integer as it read it", async () => {
  const record = '{"serial":9007199254740993,"line":7}';
  const live = `resultReader()({ data: new TextEncoder().encode('data:${record}\\n') })`;
  for (const read of ["await call('GET', 'records/c/1')", live]) {
    let sent: unknown;
    await runIn(CREWS_PAGE, `await call('POST', 'batch', ${read})`, ({ body }) => {
      sent = body;
      return new Response(record, { headers });
    });
    assert.equal(sent, record);
  }
});

test("the crews' page writes back no integer that an older browser has rounded", async () => {
  const code = "await call('POST', 'batch', await call('GET', 'records/c/1'))";
  const answer = () => new Response("[9007199254740993]", { headers });
  await assert.rejects(runIn(CREWS_PAGE, code, answer, "delete JSON.rawJSON"), /round/);
});
