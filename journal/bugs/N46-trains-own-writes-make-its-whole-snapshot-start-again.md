# N46. A train's own writes make its whole snapshot start again

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

In a quiet fleet, a train's own writes can make its slow snapshot start again.

What it takes: a quiet fleet; a slow snapshot.

## Cause

`ReclaimExchange.holdIfAdvancing` lets depots reclaim over them.

## Mend

The train asked depots to keep only what lay beyond its present map, which grew with its own writes. It now names the map that its store had when the transfer began, which is the one that the install checks.

## Test

`ReclaimingTest.aTrainsOwnWritesAreNotReclaimedWhileItsWholeSnapshotAdvances`.

## Cost

Depots keep the tombstones of that train's writes until its transfer ends, within the usual limit of ten periods.
