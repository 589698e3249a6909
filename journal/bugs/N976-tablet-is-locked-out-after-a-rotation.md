# N976. A tablet is locked out after its token rotates

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A `token` function rotated while the tablet was connected and idle. After a reload the copy threw `Locked`.

## Cause

A new token was admitted only before a call, and a live sync is one call for hours.

## Mend

Reads, edits and checkpoints now ask the function too, in the background and at most once in two seconds. Our first fix had each read wait for it, and a model tester found that 50 reads then took 6 s in place of 29 ms. The test is in `offline-rights.test.ts`.
