# Attempts to refute the claims of impossibility

A model did this review, by reading only. It read documents, not source code, and no design here was tested.

## L29

The claim is that only a destroyed write could say which values it replaced.
I looked for other evidence. A surviving delete could log exactly what its writer had seen, much as outbox parcels record their needs. That separates the two histories, so the claim falls where a delete survives. It stands where no evidence survives. With today's log, keeping the value is safest.

## W3

The claim is that a replica whose disk recorded nothing must say `current` after restarting.
I tried withholding `current` after each start until every known depot is heard or retired, while serving reads and writes. That keeps all five promises, so the claim falls. It rests on an additional rule, that one dead depot leaves the others `current`. Recording each link before using it would narrow the wait. Today's default is not the safest, but spares `wait_for=current` from timeouts.

## W13

The claim is that nothing shows which of two disagreeing clocks is wrong.
That stands, but I tried avoiding the choice. A `latest` write could record what it had seen and replace only that, keeping concurrent values as conflicts unless both clocks were corroborated. This costs space and weakens `latest`, but loses no newer reading. The default rule, `keep`, is safest. Following one depot's clock only bounds the harm.

## W16

The claim is that a rolled-back disk looks like one that was switched off.
I looked for evidence outside the disk. A hardware counter works, as the bug admits. Clients also remember tags, and could send their last one in `wait_for` automatically, turning a stale answer into 503. Without an outside witness the claim stands, and the server's default is the safest that promise 3 allows.

## W54

The claim is that a keyless retry looks like a deliberate repeat.
That stands: dropping repeats breaks promise 1, and demanding keys breaks promise 5. But "no replica can help" goes too far. A `keep` write identical to a recent one could preserve any intervening value as a conflict. That is safer than today's default, though deliberate repeats would leave conflicts, and the misleading 412 remains.

## N3

The claim is that deleted values can return unless merging knows a copy's origin.
I tried that design, and found no promise against it. Each copy would carry its original tag, and removing either would remove both. Those tombstones must outlast absent holders. This is unbuilt work, as the bug implies. Today's waiting is sensible, but depending on one outbox is not safest.

## N5

The claim is that an unreadable receipt forces a choice between repeating a retry and refusing all keyed writes.
I tried redundancy. Receipts could be stored twice, as the outbox is, so the claim falls for one bad sector. If every copy is unreadable, N6's design applies. Today's default is not safest.

## N6

The claim is that an unlinked new disk cannot recognise a retry, and may not refuse it.
Both points hold, but it need not decide yet. It could save the write provisionally with its key, as it saves blind writes. Peers holding the original would apply the duplicate as an empty tick, and late discoveries would undo it. Keys must travel with writes and snapshots, and displaced values must be kept meanwhile. The client gets a second tag, but lasting damage is preventable while keys are retained. Today's default is not safest.

# A second review, at dafeb7a4

Another model read the proofs and their tests. No design here was built or tested.

## L17

The claim is that, once the first set is deleted and reclaimed, a depot can tell a revert from a repeat only by keeping something of every deleted write for ever.
I tried one running hash for each clock, at the depot's last tick. A writer that still has all the ticks up to there, or their hash, can compare. Equal hashes prove the first past, and different ones prove a fork. That costs a few bytes beside a clock that is kept anyway, and a missing hash need not count as evidence.
So the claim falls when the second set is at least as long as the first. `OldForksTest.aRestartedWriterLosesNothingThoughAllOfTheFirstBranchWasDeleted` has two ticks on each side, so it shows a loss that can be prevented.

The claim stands for a shorter second set, and for finding where the fork began. But with a proven fork the writer could save its unconfirmed writes again, which risks undoing a delete and loses nothing. The test of the impossible case needs a shorter second set.
The proof also does not cover an overwritten value between the cutting of the log and reclaiming. Hashes that last for `--reclaim-after` would settle that, and are bounded.

## S16

The claim is that a thief's `latest` delete must win, because an honest train with a fast clock sends the same bytes, and any bound on the lead would refuse honest writes.
The two do look alike, but a bound need not refuse anything. The first receiver could hold a write back until its own clock reaches the stamp, as `RemovalCheck` holds the other form back. The write stays saved on its writer. A thief that is revoked meanwhile never delivers it, and one that is not could have sent an ordinary delete at that time. No write made after the revocation reaches the receivers is then lost, and merging never asks who is revoked.

So the claim falls as an impossibility, and stands only for today's rule that any stamp is taken at once. The cost is real. The receiver's clock must be trusted (W13), and a fast train's writes wait on one disk. To keep promise 4, a train that is far ahead would have to reissue them with lower stamps. Today's default is not the safest against a thief.

## W34

The claim is that nothing shows whether a destroyed write hid the value that a blind write seems to replace.
I tried having later parcels name the records of earlier ones. That helps while such a parcel survives, but the same fault can destroy it. The claim stands, and keeping the value as a conflict is safest.

It needs the value's stamp to be lower than the destroyed write's, though. A value whose stamp is known to be higher was shown in both pasts, and could go. The expected failure in `AcceptLossTest` makes its value after the damage, so it shows neither the proof's case nor the finder's, in which the value came first. Both of those lack a test there.

## N390 to N392

These make no claim of impossibility. What is left of N391 is a limit of today's log format.
