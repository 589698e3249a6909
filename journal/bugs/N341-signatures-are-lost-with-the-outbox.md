# N341. A neighbour's writes lose their signatures with the carrier's outbox

Status: open

Scripts: none

## How it showed

A model found it with the lost outboxes of `simulate --wider`. Under TLS, a train carries a neighbour's writes that no depot has. The carrier loses both copies of its outbox, and the neighbour loses its disk. The writes are still in the carrier's log, but its peers refuse them, and the carrier's later writes stay parked behind them. Nothing is lost, the status names the wait, and `accept-loss --trust` ends it.

## Cause

The writer signs each parcel, and the signature is kept in that parcel. Only the writer can sign again, and it no longer knows what it wrote.

A train lacks its proofs in the same way if it was restored or seeded from a backup of an earlier build ([N601](N601-seeded-train-waits-for-a-signature.md)), or if the authority was replaced and nobody has signed for those writes again ([N600](N600-new-authority-voids-signed-maps.md)).

## Why it stays open

Once every copy of the signature and the writer's disk are gone, the carrier can show only what a thief could make up. A depot that took those writes would also take forgeries, so it waits for an operator. A third copy of the parcels would make the case rarer, at one more fsync for each commit, and was not tried. The depots' signatures had only one copy, which was [N340](N340-restored-train-cannot-prove-its-writes.md).

## Test

`StrandedWritesTest.aCarrierThatHasLostItsOutboxDeliversTheWritesOfAWipedNeighbour` is expected to fail, and the next case there shows the way out.
