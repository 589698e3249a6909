# C14. One failed write of derived data ends the process

Status: open

Scripts: `failed-optional-work-stops-replica`

## How it showed

One failed write of derived data ends the process. `failed-optional-work-stops-replica`. Trap: a failed ingest, or a failed sync in `swapIn`, must still stop it.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
