# C14. One failed write of derived data ends the process

Status: mended

Scripts: `failed-optional-work-stops-replica`

## How it showed

One failed write of derived data ends the process. `failed-optional-work-stops-replica`. Trap: a failed ingest, or a failed sync in `swapIn`, must still stop it.

## Cause

Only a full disk was caught in that work, and anything else that escapes a lane ends the process.

## Mend

`Environment.offloadRetryable` also bears IO errors and damage to the store: in making, estimating and receiving snapshots, flushing, reclaiming and saving its note. A repacked draft that fails is dropped. A failed ingest is a `StoreFailedException`, which nothing bears, and a failure in `swapIn` still escapes.

## Test

`FailedWriteTest` failed without the mend. The script passes, also with `--control`.

## Attack

None yet.

## Cost

A transfer whose spool fails is fetched again from its start. A failure that lasts is logged at each try.
