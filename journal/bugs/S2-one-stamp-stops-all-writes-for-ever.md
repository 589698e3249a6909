# S2. One forged stamp makes every write in the fleet fail with 500, for ever

Status: open

Scripts: `one-stamp-stops-all-writes-for-ever`

## How it showed

One forged stamp makes every write in the fleet fail with 500, for ever. `one-stamp-stops-all-writes-for-ever`
`Stamps.isLegal` accepts a stamp whose successor `BlockBuilder.offer` refuses. Traps: a lower constant only moves the edge; snapshots carry stamps too; refusing by the wall clock breaks invariant 5.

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
