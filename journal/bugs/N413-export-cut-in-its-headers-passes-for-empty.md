# N413. An export that is cut in its headers passes for an empty one

Status: mended

Scripts: none

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

In Chromium, a connection closed within an answer's headers. TypeScript's `export` ended normally with none of 5,000 records, and `backup` with no bytes.

## Cause

The browser takes the end of the connection for the end of the headers. L23's mend looked for a missing body, but a streamed answer always has one.

## Mend

A download that ends before its first byte throws `NoAnswer`, unless it has `Content-Length: 0`. So does a backup that breaks later.

## Test

A case in `errors.test.ts` fails without the mend. The finder's script passes.

## Cost

None.
