# N122. A TypeScript stream stays dead for the rest of a tunnel

Status: mended

## How it showed

A model examining the clients found it. A feed or live query opened with `waitFor: "current"` lost its connection in a tunnel, and showed nothing until the train was current again.

## Cause

Every reconnection asked for the wait again.

## Mend

Once an event has come, a reconnection no longer waits for `current`. It still waits for a tag.

## Test

The test of a stream that reconnects, in `errors.test.ts`.

## Cost

None.
