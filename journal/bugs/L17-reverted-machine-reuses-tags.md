# L17. A machine that is reverted together with its memory reuses tags

Status: partly mended

Scripts: `reverted-machine-with-its-old-time revived`, `fork-leaves-wrong-values overwritten`, `fork-leaves-wrong-values outlives`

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

## With fingerprints and repairs

[The repair](../fork-repair.md) mends the mode `restarted`, the damaged writer, the false `current`, the partition, the neighbour and the hub. Thirteen cases of `ForksTest` fail at a137d53b, and pass now.

**What no bounded system can tell.** A disk holds an unconfirmed write under tick m. The depot holds that clock up to a later tick n, has no value of tick m, and has reclaimed beyond it.
In one past the depot had this very write, somebody deleted it, and the machine was then rolled back. In the other the depot had another write under that tag, and this one was made after a revert.
The disk is the same in both. The depot could tell only by keeping something of write m. It does not know m beforehand, so it would have to keep something of every write for ever.
That is what `--reclaim-after` bounds, and no finite value covers every revert. Tideline writes the value again, since a value that comes back can be seen and deleted (`revived`).
The same goes for the unconfirmed writes just before a proven fork. A matching fingerprint at or after m, or a later write of the disk's that still stands, settles the question, as it does for any image of a stopped machine.
A restored backup never writes again on a claim alone. **An image of a running disk used to be trusted here, so this is a new way for a deleted value to return.**

A neighbour is in the same position if it alone carries the shorter set beyond reclaiming. But for a neighbour the innocent past is an everyday one, so it drops the parcels, and that set is lost.

## With both sets copied before they meet

[Both sets are kept](../fork-sets.md), and are [copied before a link carries writes](../fork-order.md) wherever there is a sign of the fork by then.

**What no bounded system can tell** now begins when the depot's log ends, for a value that a later tick of its own clock has overwritten. The depot has nothing of write m in either past, so the proof above holds.
The writer saves the value again only if the depot holds ticks that never left its disk. Any other holder keeps it for `salvage`.

## What is left today

[Later fixes](../fork-seeds.md) shortened this list. All of it could be prevented, and only the first and third have scripts.

- **Loses a value.** The sets meet before any sign: on a link that is already streaming, or where the fingerprints are lost. The longer set overwrites a shared field. That is undone only if a replica that then compares has the write in its log or outbox, and knows where its set ends.
- **Loses a set.** Its only holder drops its parcels before it reaches a depot, and then installs a whole snapshot (`--counters` seed 9200210 at 77198f30). By my reading of that trace, a neighbour had said that their tags were settled. A neighbour's word could count only for writes that the two have compared.
- A replica that deletes or replaces a value before its copy arrives does not remove the copy.
- **Loses a value.** The previous release cannot give a shared field's value once it has left its log.
- Twins stay during an upgrade, or if one of a write's fields is replaced between its two copies.
- Without logs, a repair may keep a value that one set had overwritten, as a conflict. One that only the scrub starts can undo a reclaimed delete.
- A disk image that is rolled back can write again what one depot has vouched for and another has replaced (`--damage` seed 100093 near a756840c). An increment among those writes counts twice.
- Replicas say `current` until they learn of the fork, and a train's repair skips the users.
