# N11. A depot that has lost its outbox calls writes settled

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

Two depots were parted, and one was restarted without its `outbox/` folder. It told its train that the train's write was settled, and the train let its parcel go, although no second depot had the write.

## Cause

`UnsettledWrites` took every logged write that had no parcel for settled. A rebuilt outbox has parcels only of the replica's own unsent writes. The same mistake made the depot stream those writes to other trains unmarked, and made a train that had lost its outbox mislead its neighbours.

## Mend

A start that finds the outbox new or incomplete saves the log's map in the outbox's root (`UnprovenWrites`). No receipt calls those writes settled, and streams mark them as unsettled. On a depot the doubt ends, head by head, when another depot's map covers them. A train names them in its offers, and its depot's receipts end the doubt.

A snapshot cannot bring the parcels that its source has lost. So the source sends `Unsettled` ahead of its offer, and a train that takes the snapshot inherits the doubt. A receiver that runs d8a37b6d ignores that mark.

Rebuilding a parcel for every write in the log was rejected, because it would triple the log's size.

## Test

The three cases of `LostOutboxTest` each failed without the mend. The tester's case passes on real processes.

## Cost

The root has one more value, which d8a37b6d ignores. A folder of 0.3.0 has no outbox, so its first start is in the same doubt. While the doubt lasts, peers keep parcels of some writes that are in fact settled.
