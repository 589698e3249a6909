# C31. A train that lists only a neighbour never converges

Status: partly mended

Scripts: `train-with-no-depot-stays-restoring`

## How it showed

A train that lists only a neighbour never converges once it is below that neighbour's cutoff. `train-behind-its-neighbours-cutoff-never-converges`

## Cause

Neighbours exchanged only deltas, and a train followed only one whose log overlapped its own. So neither its own writes nor the fleet's could pass.

## Mend

A train that lists no depot also follows a neighbour across a gap, if that has a path to a depot, and takes a snapshot from it (`ParentCandidate`). Its own writes go up as a delta meanwhile.
If it is the parent that is below the cutoff, after damage to the child's log, the parent takes a snapshot once the child has stayed for 10 s, if its settings name that child's address (`SnapshotAcceptance`). Trains that list depots go there, as before.
Without certificates, such a train with a new disk could not even link. The same `--fleet` at both ends is now enough. Its parent also counts as a peer that can refill a damaged store.

**What is left,** both by choice, since a neighbour is trusted less than a depot. Only a depot's word ends restoring, so after a new disk or damage such a train gets the data but needs `accept-loss`. And a parent that does not name it takes no snapshot from it.

## Test

`NeighboursTest.suchTrainsTakeASnapshotFromANeighbour…`, with two such trains in a row and a delete that has been reclaimed, and `andSendOneIfTheirOwnLogHasLostUnsentWrites`. `train-behind-its-neighbours-cutoff-never-converges` passes in both modes.
Both failed with the mend taken out. `oneWithANewDiskJoinsByTheNameOfItsFleet` covers the new disk, and fails if the name does not count.

## Attack

A train that lists only a neighbour was whole again a second after it lost a table. With one bad block it was never refilled, since only peers that are not neighbours counted for giving up a store: those records and every scan across them gave 503 for good. That was mended, and the script passes.

A later attack: Two such trains in a row matched a model after cuts, kills and reclaimed deletes, in three runs, and a large backlog of their own went up. But one with a new disk never linked, and one whose log was damaged stayed `restoring`, with its writes unsent. The first now exchanges writes, but stays `restoring`; the rest is in the known issues.

## Cost

Both trains need version 5 of the links. The neighbour scans its store and spools the snapshot. A stolen neighbour can now read a train's whole store, and send a snapshot to one that lists no depot or names it, as it always could with a depot.
