# N273. `accept-loss` reissues a delete before its put

Status: mended

Found by: a model that tested the fix of [N270](N270-salvaged-writes-are-saved-beside-their-reissued-copies.md).

## How it showed

Damage destroyed one write in a train's log and outbox. The next write, a put, was damaged only in the outbox, and a later delete of its record was intact. After `accept-loss` the record was back, and a replaced value showed as a conflict. Before N270, running `salvage` first had hidden the bug.

## Cause

The put's parcel was made again from the log, at the end of the outbox. `ParcelRescue` copied parcels in the outbox's order, so it copied the delete while the put had no copy for it to name. A blind write missed such a copy in the same way.

## Mend

`RescueOrder` visits each parcel after the stranded writes that it follows. Parcels that wait for each other come last, in the outbox's order.

## Test

`AcceptLossTest.theOrderOfTheOutboxMakesNoDifference` and `aBlindWriteReplacesAReissuedWriteWhoseParcelComesAfterIt` failed before the fix.

## Cost

`accept-loss` reads the outbox once more, and at worst again for each parcel that is out of order. No format or message changes.
