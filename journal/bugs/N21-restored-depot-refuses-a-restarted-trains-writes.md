# N21. A restored depot refuses the writes of a train that has restarted

Status: mended

Found by: a model testing d8a37b6d, and the simulator's damage seed 730000001655.

## How it showed

Under TLS, an only depot was restored from a backup. It lacked 50 of a train's writes, which had left the train's log, and the train had since restarted and written again. The depot refused the train's snapshot for ever.

## Cause

A depot takes a train's snapshot only if it brings a write that a depot has signed for. `WriteCheck.unsignedInSnapshot` looked for that write only under the clocks that the snapshot's map names. After a restart the map names the new clock, and the signed writes are under its ancestor.

## Mend

The signed write may be under any clock of the same writer as a head that the depot lacks. Every head must still be signed, be in a parcel, or be the train's own.

The first plan was to walk the head's ancestors. The depot cannot, because only the snapshot's own chunks define them. Accepting a snapshot whenever any signed write is missing also passes, but it would let a train's claim of its own writes ride on a signature for somebody else's.

A thief still needs a depot's signature for a write that its victim lacks. With that signature it could already claim the signed write itself (S1).

## Test

`SignedRelayTest.aRestoredDepotTakesASnapshotWhoseSignedWritesAreAllUnderAnEarlierClock` failed without the mend. `StolenTrainTest` still sees every forged snapshot refused. The tester's case passes on real processes, and so does the seed.

## Cost

A snapshot that only pretends to descend from the signed write leaves that write missing, so a thief could use one signature more than once.
