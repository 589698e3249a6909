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

Failed writes, creations, syncs, renames, opens and reads of repacked segments, `fleet`, `scrub`, `reclaim`, and outgoing, incoming, prepared and staged snapshots, though not every pair was reached, and no index file was. The process ended only for a failed rename in `swapIn`, which is meant, and when every open of a path with `incoming` in it failed, so that the transfer could not be discarded. Nothing was lost or set aside.

## Cost

A transfer whose spool fails is fetched again from its start. A failure that lasts is logged at each try.
