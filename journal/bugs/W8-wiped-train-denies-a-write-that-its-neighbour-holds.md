# W8. A wiped train denies its own confirmed write, which its neighbour has just told it of

Status: open

Scripts: `wiped-train-denies-a-write-that-its-neighbour-holds`

## How it showed

A wiped train denies its own confirmed write, which its neighbour has just told it of. `wiped-train-denies-a-write-that-its-neighbour-holds`. `onOldDisk` keeps a flag, and not the map. Rule 2.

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
