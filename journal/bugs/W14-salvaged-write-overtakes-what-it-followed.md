# W14. A salvaged write is shown, and spreads, without one that its author had read

Status: open

Scripts: `salvaged-write-overtakes-what-it-followed`

## How it showed

A salvaged write is shown, and spreads, without one that its author had read. `salvaged-write-overtakes-what-it-followed`
L4's mend supplies what is missing. After repeated damage the simulator also showed a writer's own order broken, once `excuseUnrelatedPast` was taken out.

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
