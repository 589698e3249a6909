# C8. An index on long arrays runs the replica out of memory

Status: open

Scripts: `index-on-long-arrays-runs-out-of-memory`

## How it showed

An index on long arrays runs the replica out of memory. `index-on-long-arrays-runs-out-of-memory`, also with `default-heap`. `BlockTableReader` holds 64 rows of any size for each level, outside every budget.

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
