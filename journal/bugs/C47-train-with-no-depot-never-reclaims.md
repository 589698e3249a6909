# C47. A train that lists no depot never reclaims tombstones

Status: mended

Scripts: none

Found by: the tester of the core, by reading.

## How it showed

In the simulator, such a train had reclaimed nothing three minutes after a delete, with a period of 20 s. Its tombstones would grow without bound.

## Cause

A train goes no further than its depot has said that it has gone, and neighbours do not pass that on.

## Mend

A train that lists no depot reclaims what it applied two periods ago, if its neighbours say that a depot holds all of that (`Reclaimer`). Any map that was once applied is safe. The two conditions only keep it from running ahead of the fleet, which would cost whole snapshots.

## Test

`NeighboursTest.theyReclaimTombstonesOnceADepotHasThem` fails with the mend switched off.

## Attack

A tester ran such trains on real processes with three seeds, and found nothing. They did pass the depots while one was absent, as the cost below says.

## Cost

Such a train keeps tombstones twice as long as others. It can pass the depots if those are held back for longer than a period.
