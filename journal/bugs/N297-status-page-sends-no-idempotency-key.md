# N297. The status page sends no idempotency key

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

The page's writes had no key. If a browser resent one unseen, the copy would fail its condition, and the page would say that the record had changed.

## Cause

The key had been added only to the crews' page and the TypeScript client.

## Fix

Each write carries a random key.

## Test

"the status page sends each write under a key of its own", in `client-js/test/errors.test.ts`.

## Cost

A second fsync for each choice.
