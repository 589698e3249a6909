# L12. A depot refuses a train's only copies for six hours

Status: mended

Scripts: none. `ParcelsTest`, `AbsentPeerDepotTest` and `DestroyedDepotIT` hold it.

A train's only copies now come [as parcels](../parcel-exchange.md), which a depot saves at once, whatever snapshot it is taking. The rest of this page describes the mends of release 0.3.0, which that replaced.

Found by: the owner's list of bugs, and then the helpers who attacked its mends.

## How it showed

A depot refuses a train's only copies for six hours, and all its later writes with them, while the train says `current`. `depot-refuses-a-trains-only-copies`
One absent depot of 60, or one mistyped `--peer`, is enough (`SnapshotAcceptance.awaitsAFellow`). Rule 7.

## Cause

A depot waited a whole retention for an absent fellow, or for an address that had never answered, in the hope of a delta.

## Mend

It waits 25 s, counted over all that train's links. A depot with fellows offers a compacted transfer only of writes that another depot is known to hold, but for the last two or three seconds' while one is linked.

The same 25 s hold while a *linked* fellow is sending a backlog, if the train has unsent writes, or any that no fellow has announced. Its snapshot then takes the catch-up permit, and the fellow's delta runs beside it.
That would cost the fleet a round of snapshots after many an outage, so after 10 s the depot invites the train to look for another, which can take its writes as a delta.

While the fellow is sending a long *snapshot*, the train gets a turn (`TrainsTurn`). Only one transfer can be staged, so the fellow's is parked in `log/incoming-parked`, and afterwards goes on from where it was, as after a restart.
A turn ends with the train's install, after 30 s in which nothing arrives, or when it has lasted as long as the fellow still needed. The fellow then has at least as long to itself, and a minute if the turn came to nothing. So however many trains come and go, its snapshot gets half of the time.
An earlier attempt let the train simply take the permit. It was not kept, since each change of source could throw away the other's progress.

At first a train got no turn if the fellow's snapshot arrived at over 1 MB a second, and the train had at least half as many writes to send: a depot that is back after half a day should not take that half day from a train's radio, in place of its fellow's fast link.
Such a train is now tried. After 10 s its turn goes on only if it would be done before the fellow would have been. If not, the fellow's snapshot is the quicker way to the train's copies too, and no other such train is tried until it is installed.

**A second train** no longer waits for a long turn. The first train's transfer is parked too, in `log/incoming-parked-1`, and the second is tried against it as above. The first then goes on from where it was, and gets that time back. Four trains may come in so between two of the fellow's spells.
That attempt showed a fault in the turn itself. A source that scans its store as it sends cannot say how much is left, so such a snapshot counted as long only if a frame happened to be slow, and on real processes the first turn came after 40 s. One that has trickled for 10 s now counts.

**What is left.** A train can still wait for over 30 s:

| when | what was tried |
|---|---|
| It comes in the fellow's spell after a turn (`only-copies-wait-behind-a-fellows-snapshot after`). | Letting a train take the permit whenever it comes is the attempt that failed above. With a parked transfer for each, trains that keep coming would take all the fellow's time, which is why the spell is there. That was not built. |
| It is the fifth in one turn, or is slower than the one ahead, or a trial has failed. | Nothing. Only one transfer arrives at a time, and each that is parked takes disk. |
| The fellow has yet to send its first bytes, or is in its last 15 s. | Nothing. |

Such a train is invited elsewhere, and nothing is lost unless it is. Each of these waits ends with the fellow's snapshot, which gets half of the time. One that cannot end is not waited for ([C50](C50-damaged-fellow-keeps-out-the-train-that-could-refill-it.md)).

## Test

`AbsentPeerDepotTest.aTrainsOnlyCopies…` and `evenIfNoLink…`, and `CompactionTest.aTrainThatMovesBetweenPartitionedDepots…`, failed on the code before the mend. `depot-refuses-a-trains-only-copies` passes in its modes `lost`, `typo` and `compacted`.
`evenWhileALinkedFellowSendsALongBacklog` and `aTrainThatIsAheadOfADepotWithALongBacklog…` failed on all their seeds before the second mend, and `only-copies-wait-behind-a-slow-fellow` passes.
`orASnapshotWhichThenGoesOnFromWhereItWas`, `thatSnapshotEndsThoughTheTrainKeepsLeaving…` and `andOutlivesARestartInTheTrainsTurn` fail without the turn. So does `orALongSnapshotOverAFastLink…`. The script of the helper who attacked the second mend passes in its first form, which is now its mode `slow`. In a variant with real processes the copies were taken after 26 s, the fellow's snapshot went on, and all converged.
`orAsMuchOverAFasterOne` and `butOverASlowerOneItIsTriedOnlyOnceAndBriefly` failed before the trial, and the script's mode for a fast link passed after it.
`aSecondTrainDoesNotWaitForALongTurn` failed before the second parking place, and two more cases cover a slower second train and a restart. The script's mode `second` passes, with the copies installed after 32 s. Only that script shows the snapshot of unknown length.

## Attack

Rule 7 does not hold at a depot that is taking a fellow's backlog over a thin link: it refuses a train's only copies, and its later writes, until that backlog is over. That took 457 s in the simulator, and real processes had taken nothing after 45 s. That has since been mended.
A train whose links each lasted under 5 s was never taken (`only-copies-need-a-link-of-five-seconds`). That wait too is now counted over all its links (`AbsentPeerDepotTest.orEvenFiveSeconds`, which failed before).

A later attack: With the train and the slow fellow on 0b2edc2, the only copies were taken after 27 s, and all converged. With stays of 4 s they were never taken, since the lead of 5 s began again on each link; that was mended and rechecked. With stays of 8 s they were taken after 27 s in one run, and not within 62 s in another, at a load of 185 and before that mend.

A later attack: Only its script was run, with `control`, and it passed.

Against the turn: all converged on the expected records after a kill of the depot in the turn or just after it, a restart of the fellow with a flapping train, and whole snapshots from either or both.
But an unrelated revocation during a turn had every new start of the train's snapshot thrown away, so the only copies were on no depot after 204 s (`revocation-in-a-trains-turn-stalls-both-snapshots`). The two transfers now have a note each of who added to them. `aRevocationInTheTrainsTurn…` failed on two seeds of three before that, and the script passes.
A parked compacted transfer, a power cut at the renames and the unparking for a full disk were not reached.
Another tester tried two revocations and a kill of the depot in one turn, and revoking the train itself. Both transfers ended as they should.


A last tester attacked the turn within a turn, with a kill of the depot, the parked train's revocation and a second train as slow as the first. All converged with every write. Three or more trains, and a full disk, were not tried.

## Cost

A train that brings skipped writes across a partition of over 25 s, or that can reach only a depot which is behind its log for that long, costs every replica on that side a snapshot. Trains at a depot that is cut off with new writes catch up write by write.
A trial that fails costs a fast snapshot 10 to 30 s. A turn can double the time that a fellow's slow snapshot takes, needs room for up to five transfers, and has the parked one read again. If the train's snapshot is a whole one, the parked one may be stale and begin again. Earlier releases ignore `log/incoming-parked`, and leave it on the disk.
