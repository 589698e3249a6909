# N425. Both pages may say that a saved write was not saved

Status: mended

Found by: a model that tested bdba4b5a, as a lead. Another model reproduced it with the tests below.

## How it showed

A refusal with `Tideline-Keys-Kept-Millis: 0` was reported as a plain refusal, though the browser may have resent a request that was saved.

## Cause

Neither page read that header.

## Fix

Both follow the TypeScript client's rule: if the replica's keys do not reach back to when the request was sent, the outcome is unknown.

## Test

"neither page calls a write refused if the replica may have forgotten its key", in `client-js/test/pages.test.ts`.

## Cost

None.
