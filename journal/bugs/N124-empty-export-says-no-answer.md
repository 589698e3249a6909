# N124. TypeScript's export of an empty replica throws `NoAnswer`

Status: mended

## How it showed

A model examining the clients found it. Every export of a replica without records was reported as cut short.

## Cause

openapi-fetch gives no stream for `Content-Length: 0`, and `answerTo` takes a missing body for a cut answer.

## Mend

`export` reads an answer of that stated length as an empty stream.

## Test

The test of an empty replica's export, in `errors.test.ts`.

## Cost

None.
