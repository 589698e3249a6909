# N976. A tablet is locked out after its token rotates

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A `token` function rotated while the tablet was connected and idle. After a reload the copy threw `Locked`.

## Cause

A new token was admitted only before a call, and a live sync is one call for hours.

## Mend

Each read, edit and checkpoint now asks the function too. A read waits at most 200 ms for it. The test is in `offline-rights.test.ts`.
