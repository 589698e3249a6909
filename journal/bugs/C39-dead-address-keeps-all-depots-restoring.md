# C39. A dead address keeps depots that have all lost their disks `restoring`

Status: open

Scripts: `dead-address-keeps-all-depots-restoring`

## How it showed

In [the history check](../checks/2027-01-05-second.md), seeds 656 and 659 (D23). All three depots had lost their disks, and two listed an address that never answers.
Two minutes after healing the data was identical, but the depots said `restoring` and the trains `catching-up`. Their status named the way out. 85565ec does the same.

## Cause

A depot takes a train's word only once every peer that it lists has answered, since one that has not may be sound. That came with the mends of W5 and W6. A mistyped address looks just like a depot that is away.

## Mend

Not tried. It was found after the last mends. Taking the address out ends the wait at once. The trains know the depots' names, so a depot might do without an address once every depot that they name is in reach.

## Test

Its script.

## Attack

None yet.

## Cost

None yet.
