# L14. A second process cuts a live log

Status: open

Scripts: `second-process-cuts-a-live-log`

## How it showed

A second process cuts a live log, if somebody has deleted `lock`. `second-process-cuts-a-live-log`. It lost 48 to 84% of the confirmed writes, in 5 runs of 6. `Log.open` runs before RocksDB takes its own lock.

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
