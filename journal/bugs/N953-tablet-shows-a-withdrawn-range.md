# N953. A tablet goes on showing a range that was withdrawn

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A user lost one of the two ranges of her tablet. The sync got 403, and the tablet went on answering reads of that range, and got no more changes of the other.

## Cause

The follower acted only on a 401.

## Mend

After a 403 the tablet asks `/v1/me`, stores what the user may read, refuses other reads with 403, and syncs the rest afresh. It asks again every 30 s while it is narrowed. It believes a replica only if that is current or shows all of the copy. `within=scope` would not have told the tablet which part it had lost, and locking the copy would have stopped the crew's other work. The test is in `offline-rights.test.ts`.

## What is left

Files that were viewed stay in the encrypted cache until they are evicted, although no call gives them out.
