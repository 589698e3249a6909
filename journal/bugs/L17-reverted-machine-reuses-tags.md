# L17. A machine that is reverted together with its memory reuses tags

Status: partly mended

Scripts: `reverted-machine-with-its-old-time reclaimed`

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

**What is left** needs a depot that cannot compare: one of an older release, or one that has reclaimed beyond those ticks. A machine that made more writes before it linked than it lost then still loses that many, and never gets the earlier set.
It hears just what a replica hears whose running disk was copied, and writing again there was tried, and failed the random fleets. A hub that dials nobody also does not replace its store, and differs until the scrub raises its alarm.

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
