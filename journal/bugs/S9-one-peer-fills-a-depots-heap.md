# S9. Fifty unfinished frames run a depot out of memory

Status: open

Scripts: `one-peer-fills-a-depots-heap`

## How it showed

Fifty unfinished frames run a depot out of memory. `one-peer-fills-a-depots-heap`. Mend it with C1, and bound one name's links. Trap: pausing all half-read frames deadlocks.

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
