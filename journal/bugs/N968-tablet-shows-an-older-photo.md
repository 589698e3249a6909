# N968. A tablet shows an older photo than its record

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

With the copy ahead of the replica in reach, `file().get()` gave the replaced photo, or nothing.

## Cause

It fetched whatever the field held at that replica.

## Mend

It asks with the hash in `If-Match`, tries the other replicas, and otherwise throws a 503. The test is in `offline-rights.test.ts`.
