# C31. A train that lists only a neighbour never converges

Status: mended

Scripts: `train-behind-its-neighbours-cutoff-never-converges`, `unnamed-train-cannot-send-its-snapshot`

Found by: the owner's list of bugs.

## How it showed

A train that lists only a neighbour never converges once it is below that neighbour's cutoff. `train-behind-its-neighbours-cutoff-never-converges`

## Cause

Neighbours exchanged only deltas, and a train followed only one whose log overlapped its own. So neither its own writes nor the fleet's could pass.

## Mend

A train that lists no depot also follows a neighbour across a gap, if that has a path to a depot, and takes a snapshot from it (`ParentCandidate`). Its own writes go up as a delta meanwhile.
If it is the parent that is below the cutoff, after damage to the child's log, the parent takes a snapshot once the child has stayed for 10 s (`SnapshotAcceptance`). Trains that list depots go there, as before.
Without certificates, such a train with a new disk could not even link. The same `--fleet` at both ends is now enough. Its parent also counts as a peer that can refill a damaged store.

Such a train also stayed `restoring` after a new disk or damage, since only a depot's word ended that. It now has the word by way of its parent (`RelayedWord`).
A train that is `current` holds what a sound depot held a few seconds ago. Each train that lists no depot tells its neighbours how many links lead up to a current one, for as long as it keeps up.
Once it has kept up for 6 s for each of those links, and has what its neighbours held as they linked, it leaves `restoring`. It then says `offline`, as such a train always does.

**A child that the parent does not name** was at first refused. If damage to its log had taken an unsent write, its writes then never left, and a parent that lost its disk stayed `restoring` for them ([W22](W22-wiped-depot-denies-what-only-an-absent-train-holds.md)), as a tester showed.
The reason was that any stolen train can call as a neighbour, and a forged snapshot can erase the parent's unsent writes ([S1](S1-forged-snapshot-erases-unsent-writes.md)).
The parent now takes it while it is linked to a depot, and throws it away unless it is trimmed and names none of the parent's own writes that no depot has confirmed. It waits up to 30 s for that confirmation. That is judged just before the install (`SnapshotInstallation.isUnsafe`).
Such a snapshot erases nothing by its map. Its rows can forge values and deletes, as a delta can, and it can claim other trains' tags, as the thief could at the depot itself.

## Test

`NeighboursTest.suchTrainsTakeASnapshotFromANeighbour…`, with two such trains in a row and a delete that has been reclaimed, and `andSendOneIfTheirOwnLogHasLostUnsentWrites`. `train-behind-its-neighbours-cutoff-never-converges` passes in both modes.
Both failed with the mend taken out. `oneWithANewDiskJoinsByTheNameOfItsFleet` covers the new disk, and fails if the name does not count.
The four cases of `RelayedWordTest` failed on every seed without the relayed word. With real processes, a train with a new disk now answers for the fleet's writes, whether or not any log has been cut.
`evenToAParentThatDoesNotNameThem` and `butOnlyOnceThatParentIsWithItsDepot` failed before the last mend, and `andNotIfItNamesAWriteOfTheParents…` fails without its check. `unnamed-train-cannot-send-its-snapshot` and `wiped-engine-waits-for-ever-for-a-damaged-coach` pass.

## Attack

A train that lists only a neighbour was whole again a second after it lost a table. With one bad block it was never refilled, since only peers that are not neighbours counted for giving up a store: those records and every scan across them gave 503 for good. That was mended, and the script passes.

A later attack: Two such trains in a row matched a model after cuts, kills and reclaimed deletes, in three runs, and a large backlog of their own went up. But one with a new disk never linked, and one whose log was damaged stayed `restoring`, with its writes unsent. The first is mended, and so is the second.

An attack on the relayed word: three coaches in a row, wiped together under load, restored in 9, 21 and 28 s with no 404. A wiped coach in the middle waited for 2 MB of unsent writes at 1 Mbit/s.

Against the snapshot of an unnamed child: at first it was thrown away at once. A parent that wrote 50 times a second, 300 ms from its depot, always had some write that the child had heard of and the depot had yet to confirm, and threw away 140 snapshots in a minute (`busy-engine-never-takes-an-unnamed-coachs-snapshot`).
It now waits. `soABusyParentWaitsForItsDepotsWord` failed before that, and the script passes.

## Cost

Both trains need version 5 of the links. The neighbour scans its store and spools the snapshot. A stolen neighbour can now read a train's whole store, and send a snapshot to one that lists no depot or names it, as it always could with a depot. It can send a trimmed one to any train that is with a depot, and so cost that depot a snapshot too.
It can also end the restoring of one that lists no depot, by saying that it is current. Every train on the way up, but the current one, must be of this release. Without certificates, that one must be too, or a train with a new disk cannot link with it.
