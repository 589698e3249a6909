# N18. A replaced depot never restores beside a large outbox

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A depot was replaced after a long outage, and stayed `restoring` with most of its disk free.

## Cause

A snapshot could not end until its receiver kept the parcels of all the unsettled writes in it. The share for parking was smaller than what the source's outbox may hold.

## Mend

Between depots, a snapshot no longer waits for parcels. Installing it gives its writes to a second depot, which settles them, just as logging another depot's stream does. A depot also stops putting a snapshot off for parcels that it has no room to park.

Parking down to a fixed floor of free room was proposed instead. That would have left no room for the snapshot itself.

## Test

`OutboxRoomTest.aReplacedDepotRestoresWithoutRoomForTheOtherDepotsOutbox` failed without the mend. Its clients write throughout. The tester's case passes on real processes.

## Cost

No message has changed. A source that still runs d8a37b6d waits for all its parcels to be kept.

The mend of N17 at first made their share smaller, and a tester then saw an upgraded depot stay `restoring` beside such a source, where d8a37b6d took 11 s. Another depot's parcels may now take whichever of the two shares is larger. `OutboxRoomTest.aReplacedDepotParksAnOutboxThatTakesAFifthOfItsDisk` guards that.
