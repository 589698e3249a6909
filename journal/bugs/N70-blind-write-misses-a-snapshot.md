# N70. A blind write is shown without a snapshot that its writer had shown

Status: mended

Scripts: none

## How it showed

The simulator found it, with `--damage --seed 730000001404` at d8a37b6d. A replica showed a blind write without its causes. A blind delete at the same moment leaves the record in place.

## Cause

The store shows a snapshot before the shown map has it. `LostWrites.needs` read only the shown map.

## Mend

The needs also include what the store has applied.

## Test

`BlindWritesTest.aBlindWriteFollowsASnapshot…` fails without the fix. Its first form wrote just before the install, and failed with the fix too, so it now asserts that it has met the moment.

## Cost

Each blind commit compares two maps.
