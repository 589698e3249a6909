# L17. A machine that is reverted together with its memory reuses tags

Status: partly mended

Scripts: `parted-depots-stream-before-they-compare`

A machine that has any sign of its revert [no longer reuses tags](../revert-signals.md). One that has none is [outside the failure model](../../docs/failure-model.md#what-is-outside-the-model), and the repair that this page describes is not being extended.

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

## With the records as evidence

A model made these fixes. The earlier proof assumed that the first set had left nothing behind, but usually some of its values still stand. They were missed because the depot looked only in the records of the second set.

| case | fix | test |
|---|---|---|
| The writer restarts or is damaged after a revert beyond `--reclaim-after`. | The store is searched for values under the disputed tags (`TickIndex`). A value in another record proves the fork. | `OldForksTest.aRestartedWriterLosesNothingThoughTheDepotHasReclaimed`, `norDoesOne…` |
| The writer says `current` without the first set. | It is `catching-up` while it compares with its only linked depots, copies, or awaits a new store. | `OldForksTest.aWriterIsNotCurrent…` |
| A neighbour took the second set, and the first has left the log. | The depot rebuilds the first set from its records, and the writer copies it. | `OldForksTest.aNeighbourThatTook…` |
| A depot that dials nobody never regains the first set. | It believes a caller that is a depot. An only depot copies the set from a train's records, and keeps its store. | `OldForksTest.aDepotThatDialsNobody…` |
| The sets reach parted depots. | A depot compares its unsettled writes with a depot that already holds their tags (`ParallelDeliveries`). | The first two cases of `PartedForksTest` |

Each of these tests failed without its fix. The script's mode `restarted` now passes on real processes.

Lasting hashes were not built. An earlier attempt took the lack of a hash for evidence, and so invented forks. A value under the same tag in another record cannot occur without one.

**Cost.** If a peer returns with unconfirmed writes that have left the log, and their records do not show them, its depot reads the whole store before that link streams. One pass serves 64 peers. With 2 million small records, a tester's train waited 2.8 and 3.0 s, against 0.13 s before. That needs no revert, only an absence beyond `--reclaim-after`, and it would be minutes at the railway's size. We kept the fix, since the old bug lost writes.
After a partition, depots read their logs in the background for the writes that trains carried to both sides. That has not been timed either. No message changed, and the outbox's root has one more field.

**Wrong guess.** The new wait made about one random run in 1,500 fail ([N375](N375-simulator-keeps-a-store-that-was-given-up.md)).

### What no bounded system can prevent

Suppose that no value of the first set stands under the disputed ticks, and that the tombstones are reclaimed. In one past the depot received these very writes, somebody deleted them, and then the writer's disk was rolled back or its acknowledgement was lost.
In the other the depot received different writes, which were deleted. The writer's disk and the depot's store are the same in both. The depot could tell them apart only by keeping something of every deleted write for ever, since any tick may be the last that a disk has.

A running writer that never sent the writes saves them again. Any other takes them for delivered, since the first past is then far more common, and a copy would bring deleted records back.
`OldForksTest.aRestartedWriterLosesNothingThoughAllOfTheFirstBranchWasDeleted` is expected to fail. The same doubt begins as soon as the log is cut, for a value whose field a later tick of the first set has overwritten.

Another model [refuted part of this](../checks/refutations.md): one running hash for each clock would show the fork if the second set is at least as long as the first. That is still to be tried.

### What is left, and could be prevented

- Parted depots stream before they have compared. A tester showed on real processes that the longer set's tail then erases the shorter set's value in the same record, which loses a confirmed write or leaves the depots different. Before the comparison existed the write was lost too, but the digests then differed, and now they can be equal.
- Parted depots do not compare if each side has settled its set. `PartedForksTest.branchesThatEachSideHasSettled…` is expected to fail. By reading, they also miss a set that has left either log, or if a depot restarts before it has compared, or first meets a depot that has neither set.
- A neighbour does not compare the writes that it carries, so a set whose writer never reaches a depot is lost. `OldForksTest.aNeighbourSavesTheSecondBranch…` is expected to fail.
- By reading, a copy undoes a delete of its original that the copier had not heard of. Copies from the records widen that, so they are made only where a new store would not be enough.
- By reading, a reclaimed delete of the first set cannot be copied. A neighbour or an only depot keeps that record until it gets a whole snapshot.

## An attempt for parted depots

In [this patch](../attempts/L17-parted-depots.patch), two depots compare the last common write of each clock before they stream. Six scripted cases and `parted-depots-stream-before-they-compare` pass with it, and fail without it. It was not merged, because 17 runs of `IdentityTest`, 10 of `ReplacementTest`, 2 of `AwaitedDepotsTest` and `LayeringTest` failed with it, and those failures were not traced. It would cost each new link between depots up to two round trips.
