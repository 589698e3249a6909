# L27. An empty `Idempotency-Key` drops a write

Status: mended

Found by: the tester of the clients and the API.

Scripts: none

## How it showed

A client sent the header with no value. It put `open`, `fixed` and `open` again, got 200 each time, and the record said `fixed`.

## Cause

The empty text counted as a key, so the third request passed for a copy of the first.

## Mend

An empty key is no key, as for the other headers and parameters.

## Test

`ConditionalWritesTest.anEmptyKeyIsNoKey` failed without the mend. The tester's script passes.

## Attack

A second tester tried it, and found nothing.

## Cost

None.
