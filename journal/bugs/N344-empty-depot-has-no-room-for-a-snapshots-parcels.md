# N344. An empty depot has no room for the parcels of a train's snapshot

Status: partly mended

Scripts: none

## How it showed

A model found it with `simulate --wider --seed 3400000469` on bdba4b5a. Every depot has lost its disk, and only a train's snapshot can refill them. That train has more unsent writes than a depot may park, since their two copies may take only a third of its free disk. The depots stay `restoring`, although the records would fit. Nothing is lost.

## Cause

A snapshot is not finished until its receiver has the parcels of the unsettled writes in it. Those parcels follow the snapshot's other writes, so none can be admitted and dropped to make room for the rest.

## Mend

An only depot settles writes by installing them, and so needs no parcels. If it has no room for them, its receipts now say so, and the train finishes the snapshot without them.

The same change does not help two empty depots. The first would then hold unsettled writes without keeping them twice, which breaks the first invariant. It needs a larger disk.

## Test

In `StrandedWritesTest`, `anOnlyDepotTakesATrainsSnapshotThoughItHasNoRoomForItsParcels` fails without the fix, and `soDoesOneOfTwoDepotsThatAreBothEmpty` is expected to fail. It was not tried on real processes.

## Cost

One more numbered field in a receipt. A train of an earlier build ignores it, and waits as before.
