# N17. Two depots that were parted for long never converge

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

After a long partition, two depots with half of each disk free took none of each other's writes.

## Cause

The share for parking counted the whole outbox. Each depot's outbox had spent that share with writes that only the other depot could settle, and each had cut its log (N19).

## Mend

Another depot's parcels are settled as soon as they are admitted, so only the parcels that are still parked count against their share.

The other shares apply only while waiting can help. Once every write that the replica had logged when the wait began is settled, `OutboxRoom` lets the next save through. Clients' later writes therefore cannot prolong the wait.

Two depots whose own clients have wholly filled both disks are a different case (N110).

## Test

`OutboxRoomTest.partedDepotsConvergeThoughEachOutboxIsBeyondItsShare` failed without the mend. Its clients write throughout. The tester's case passes on real processes.

## Cost

Another depot's parcels that cannot be admitted may take about a ninth of the free disk, even beside a large outbox.
