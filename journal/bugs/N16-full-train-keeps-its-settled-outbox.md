# N16. A train whose disk has filled never lets its settled outbox go

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train filled its disk in a tunnel, two thirds of it with the outbox. Both depots then got every write, but the train went on refusing writes and never caught up.

## Cause

`OutboxRelease` dropped a parcel only once the store had flushed its writes, and the flush had no room.

## Mend

A replica that is short of room drops a parcel as soon as it is settled and logged. The log is never cut beyond the last flush, so it keeps those writes, as it keeps every settled write that comes from a peer.

Reserving room for one flush was proposed instead. The store may hold hundreds of megabytes in memory, so that reserve would have cost a small disk much of its room.

## Test

`OutboxRoomTest.aTrainWhoseDiskFilledInATunnelLetsItsSettledParcelsGo` failed without the mend. Its first version passed without it, because many small writes had been flushed and the log gave way. The tester's case passes on real processes.

## Cost

Until the next flush, such writes are on that disk only once. If the log is then damaged, they must come back from a peer.
