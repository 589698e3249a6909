# L17. A machine that is reverted together with its memory reuses tags

Status: partly mended

Scripts: `reverted-machine-with-its-old-time restarted`

## How it showed

A machine that is reverted together with its memory reuses tags, loses writes, and differs from its depot for good. `reverted-machine-reuses-tags` (emulated)
It keeps its clock even after a peer has told it that it is old. Open a new one then, and when the wall clock jumps against the monotonic one. Tags that were reused before either can be found only by a running hash for each clock.
Trap: this honest claim is the one that S1 forges, so design the two together.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

A replica leaves its clock when its wall clock has jumped by over two seconds against the steady one, which each commit checks first, and when a peer holds ticks that it has yet to use (`RunningClock`).
The new id has both clocks' readings mixed into it, since a reverted machine draws the same random numbers again.

A machine that keeps its old wall time, and writes before it links, has no sign of the revert and does use tags twice. It finds that out at its next link, by [comparing the writes](../disputed-tags.md), and writes both sets again.
If the earlier set has left the depot's log, it writes its own again and then replaces its store.

## What is left, and why

**A depot that cannot compare:** one of an older release, or one that has reclaimed beyond those ticks. A machine that made more writes before it linked than it lost then still loses that many, and never gets the earlier set.
Writing again there was tried, and failed within 300 random fleets, since a replica whose running disk was copied hears just the same.

No fix is possible. Let a train in a tunnel have made ticks 1 to 30, and the depot hold 1 to 20, whose records have all been deleted and reclaimed. The machine's snapshot was taken after some tick k, from 0 to 20.
The writes up to k are the very ones that the depot had, and must not be written again, or deleted records come back. Those after k are new, and are lost unless they are. But the train's memory and disk, and the depot's store, are the same for every k.

A running hash of each clock, kept at the depot, would show that k is under 20, and not what it is. To find the first difference from writes that it has yet to see, the depot must keep something of every write for as long as a machine may be reverted.
It does just that for `--reclaim-after`, so raising that flag is the fix, and no finite value covers every revert.

**A hub that dials nobody,** and is reverted by more than its peers' logs hold, writes its own set again but does not fetch the earlier one, which takes a new store. It differs until the scrub raises its alarm.
All that it has is a caller's word that it holds other writes and cannot show them, and a stolen train can send the same bytes. Believing that would let a thief take a hub's store from it at will, on its own claim to hold a copy. No mend was built for this case, for that reason.

## Test

`WrongWallClockTest.aReplicaWhoseWallClockJumpsUsesNoMoreTagsOfItsClock` and `ForgeryTest.aReplicaThatHearsOfTicksThatItHasYetToUseNeverUsesThem` fail at 0b2edc2. `DisputedTagsTest.bothSetsOfWritesEndUpEverywhere` and `evenIfTheOtherSetHasLeftTheDepotsLog` fail at 85565ec.
Each case of `RunningClockTest` fails with its rule taken out.
`reverted-machine-reuses-tags` passes in all three modes, and `reverted-machine-with-its-old-time` in `more`, `fewer` and `unsent`. That last mode made its write again with another stamp, which no revert does, and now makes the same one.

## Attack

A revert was emulated in which the wall clock is not put right before the train links. The first mend then brought a deleted record back on every replica, which was mended and rechecked for catch-up by delta. If such a machine wrote before it linked, it differed from its depot for good, and with more writes than it lost, 20 of 30 never arrived. That has since been mended, but for what is left above.
A train whose own log reached back to its start filled its new store from that log, and went on differing (`reverted-train-refills-its-store-from-its-own-log`). It now cuts the log first.
A train that had settled with a neighbour fetched the same writes again from its depot, which brought back a deleted record (`second-dispute-brings-back-deleted-records`). That was mended, also across a restart. `DisputedTagsTest.whatWasSettledWithANeighbour…` fails if what was settled is not noted, or not saved.

A later attack: When the depot's log had been cut past the first set, the train replaced its store but filled the new one from its own old log, and had 30 of 50 records for good while it said `current`. That was mended and rechecked. Only a reverted train was tried, and no reverted depot.

A later attack: A reverted train that had settled its dispute with a neighbour settled it again with its depot, which brought a deleted record back; the first mend forgot that at a restart. Both were mended and rechecked. Moving to a second depot that was cut off from the first did no harm.

A later attack: Only its script was run, with `control`, at 85565ec, and it passed.

## Cost

One more clock in the lineage for each jump of a wall clock that is followed by a write. The rest is as in [S1](S1-forged-snapshot-erases-unsent-writes.md). A machine that must replace its store is `restoring` meanwhile.

## With forks

The sections above describe release 0.3.0, and [forks](../forks.md) have replaced its disputes. A writer that is still running now knows which ticks it never sent, so the mode `reclaimed` passes.
If it restarts before it links, it cannot be told from a disk that was rolled back. In the mode `restarted` 20 of its 30 new writes are lost, and the train also lacks the 20 earlier ones.
