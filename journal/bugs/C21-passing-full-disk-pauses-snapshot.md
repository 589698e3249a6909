# C21. A moment of full disk stops a snapshot for up to 30 minutes

Status: open

Scripts: `passing-full-disk-pauses-snapshot`

## How it showed

A moment of full disk stops a snapshot for up to 30 minutes. `passing-full-disk-pauses-snapshot`. See `DiskShortfall.note`.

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
