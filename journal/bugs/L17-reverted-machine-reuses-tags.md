# L17. A machine that is reverted together with its memory reuses tags

Status: open

Scripts: `reverted-machine-reuses-tags`

## How it showed

A machine that is reverted together with its memory reuses tags, loses writes, and differs from its depot for good. `reverted-machine-reuses-tags` (emulated)
It keeps its clock even after a peer has told it that it is old. Open a new one then, and when the wall clock jumps against the monotonic one. Tags that were reused before either can be found only by a running hash for each clock.
Trap: this honest claim is the one that S1 forges, so design the two together.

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
