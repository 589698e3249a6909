# N971. A new copy never syncs while a tab has the erased one

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

After `eraseOffline()`, a new copy neither synced nor sent.

## Cause

The old tab retried its closed database for ever, and kept the lock that the new copy needed.

## Mend

A tab whose database is erased stops its work. The test is in `offline-turns.test.ts`.
