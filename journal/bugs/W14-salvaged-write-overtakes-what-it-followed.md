# W14. A salvaged write is shown, and spreads, without one that its author had read

Status: partly mended

Scripts: none. `SalvageTest.whereNeitherLogNorOutboxNamesTheGap…` shows the wait that is left, and `theWritesBehindSuchAGapArriveOnceADepotHasFilledIt` and `norDoesItIfTheTrainHadRestarted…` are expected to fail.

Found by: the owner's list of bugs.

## How it showed

A salvaged write is shown, and spreads, without one that its author had read. `salvaged-write-overtakes-what-it-followed`
L4's mend supplies what is missing. After repeated damage the simulator also showed a writer's own order broken, once `excuseUnrelatedPast` was taken out.

## Cause

Nothing named what a gap in the newest segment had held, so salvage guessed from the writes that the later ones replace.

## Mend

`open-spans` (see L4) is the newest segment's missing next head, so the test is exact everywhere. The simulator's `excuseUnrelatedPast` is gone.
Where nothing names a gap, it is known to be filled in two other ways (`Salvager`, `GapWitnesses`). A lost write of the replica's own always shows, as a hole in its ticks.

- A peer brings back an own write from behind the gap. Whoever holds a write holds all that its author had logged before it.
- The replica has caught up, since the damage, with every replica that another's write can have come from. For a train without neighbours those are the depots in its `--peer` list, which it visits in turn (`DepotVisits`). For any other they are all the writers.
  None of them may have been restoring since the gap was logged (`DiskDoubted`). An attacker showed that without this, a depot that was replaced vouched for a write that it had lost.

## Test

`SalvageTest.aWriteWaitsForOneThatItsAuthorHadRead…` and `SalvagedLogTest.whatFollowsAGapInTheNewestSegmentWaits…` failed with the test taken out. `salvaged-write-overtakes-what-it-followed` passes, also with `--control`.
`SalvageTest.whereNothingNamesTheGap…`, `aDepotThatHasLostItsDiskSinceIsNoWitness`, `orUntilAPeerBringsBack…` and `orOnADepotUntil…` cover the gap that nothing names. Each failed with its mend taken out. The first form of `older-log-strands-intact-writes`, with a train, passes.

## Attack

Found no way for a salvaged write to overtake another, by reading. It did find that if the newest segment was written by an older release and is damaged, the intact writes after the gap waited for an operator even when a depot has filled it, where 0b2edc2 delivered them.
A second attack found that a replaced depot vouched for the gap, and then that a train never visited a depot which it knew by name. Both are mended, and their scripts pass. A retired depot is still awaited until it is off the train's list.

A later attack: A folder of 0b2edc2 waited through a partition, and then delivered its writes in order. But a gap that nothing names was passed on the word of a depot that had since lost its disk, and a retired depot was awaited for ever. The first was mended and rechecked. That mend kept a train from ever visiting its other depot, which was mended and rechecked too. A retired depot must still be taken off the train's list, as the status now says.

## Cost

A gap of which nothing is known is passed later than at 0b2edc2, which guessed. Such a train changes depot once for each that it lists. One that is gone for good must be taken off that list, as the status says. The rule trusts the wall clocks to tell which came first, the gap or a peer's restoring, and takes a peer of an older release to have kept its disk.

**What is left.** A depot, or a train with neighbours, waits for an operator if none of its own writes behind the gap had been sent, and some writer never links to it. `older-log-strands-intact-writes` shows that. So does any replica one of whose witnesses has lost its disk since. The proof below holds for both, and one narrower mend was tried.
While any writer is away no rule can be safe. Take two pasts that differ only in the bytes which the damage destroyed. In one, those held a write that the absent writer had given to this replica alone, and that a client read before it made the intact writes. In the other they held only what the fellow has too.
The disk and every message that can arrive are the same in both, so any rule does the same in both, and to send the intact writes breaks promise 2 in the first. A witness that has lost its disk is such a writer for good, and so is a retired depot. Only a person can know which past it was, which is what `salvage` and `accept-loss` are for.
If all are linked to *other* depots, the view of the fleet might seem to prove it. That was tried, and not kept: a writer counted as met if the view had it linked, `current` and with nothing unsent.
But a train on a new disk looks just the same there, and the view does not say when a disk was last in doubt. On all three seeds of `SalvageTest.andAWriterThatIsCurrentAtAnotherDepotProvesNothing`, a write was then shown without one that it followed.
A new message could carry that time, but would help only a fleet in which no writer is parked. Nor can a depot wait for just the trains that its own view says have visited it, since that file is saved seconds late, and not at all if there is no room.

## Since the outbox

The outbox has each unsettled write with its needs, so it names every gap, and the witnesses and visits above are [gone](../refill.md). `older-log-strands-intact-writes` passed and was deleted. Writes now wait for an operator only if the log, its spans and both copies of the outbox are all damaged.

## Two gaps in one segment

This is what [N391](N391-writes-between-two-gaps-wait-for-the-later-one.md) left. With the outbox lost, a write between two gaps waited for another writer's write in the *second* gap, because nothing was thought to say which gap that had been in.

But `open-spans` has a frame for each commit, and only their sum was used. A block now needs no more than the frames up to its own commit name (`OpenSpans.Account.through`). The frames count only as far as they follow each other with none missing.

`SalvageTest.aWriteBetweenTwoGapsDoesNotWait…` and `SalvagedLogTest.soItIsWhereverTheGapsAre…` failed without that. `noBlockOvertakesAWriteWhateverIsLeftOfTheSpans` guards against the opposite fault, in 300 randomly damaged logs, and 5,000 passed once.

No format changes. A start that rebuilds the outbox goes through a segment's blocks once for each gap, which was not measured.

The wait remains if the segment was full before the damage, or the replica had restarted since the gaps were written, because both begin the file again. Keeping the frames of every segment would be a new format. The expected failure shows the restart.
