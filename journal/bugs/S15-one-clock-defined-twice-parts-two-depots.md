# S15. One clock that is defined twice parts two depots for good

Status: open

Scripts: `one-clock-defined-twice-parts-two-depots`

## How it showed

Found by going through the fields of the link messages. A stolen train gives two depots the same made-up clock under two writers' names, and one of them a clock that descends from it.
The other drops the link with "a clock's parent is unknown" at every attempt. Thirty seconds after the revocation it still lacked its fellow's later write.

## Cause

A clock's id is random, so nothing ties it to its writer and parents, and the lineage believes the first definition that it is given. `Ancestry` and an unfinished snapshot can plant one too, with no write at all.

## Mend

Not tried. Taking the block under the other definition would leave two replicas disagreeing on what a map stands for.
The likely mend is to derive new clocks' ids from their definitions, which earlier releases' clocks do not allow, so it needs a design for mixed fleets.

## Test

None but its script.

## Attack

None yet.

## Cost

None yet.
