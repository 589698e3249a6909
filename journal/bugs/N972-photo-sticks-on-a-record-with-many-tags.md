# N972. A photo sticks on a record with many tags

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A photo for a record with 600 tags stayed `sent`, and later photos stayed `queued`.

## Cause

The upload's address named all the record's tags, and passed the limit on a request line. The same edit got the one upload slot in each round.

## Mend

A record with over 64 tags lists those of each field, so the address names only the photo's. If the sync did not list them, the address names as many as fit. N973 mends the slot. The test is in `offline-turns.test.ts`.
