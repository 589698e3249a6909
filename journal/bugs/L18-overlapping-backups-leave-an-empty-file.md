# L18. Two overlapping `backup --overwrite` commands leave an empty file

Status: open

Scripts: `overlapping-backups-leave-an-empty-file`

## How it showed

Two overlapping `backup --overwrite` commands leave an empty file in place of the good one, and the first exits 0. `overlapping-backups-leave-an-empty-file`. Both use `FILE.partial`. Mend it with L15.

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
