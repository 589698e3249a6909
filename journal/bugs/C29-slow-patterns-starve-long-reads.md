# C29. Six slow patterns starve every long read

Status: open

Scripts: `slow-patterns-starve-long-reads`

## How it showed

Six slow patterns starve every long read. `slow-patterns-starve-long-reads`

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
