# W34. A delete during a store's refill is undone

Status: mended

Found by: the tester who records histories. The `latest` writes by the tester of the core.

Scripts: none. The conflicts that are left are now a stated limit, since [a blind write never guesses](../blind-writes-never-guess.md). The rest of this page is from before that decision.

Regression scripts: `replaced-value-stays-as-a-conflict`

## How it showed

A train gave up its damaged store, to be refilled from its depot. A client that had just read two sound records there deleted one and replaced the other, and got 200 for both.
After the refill the deleted record was back, and the other had its old fields, and its old value as a conflict, on every replica. So it was after damage to the log.
On a train whose wall clock was two minutes slow, `latest` writes were undone too.

## Cause

A `keep` write lists the values that it replaces, as the store shows them, and any write takes a stamp above those in the store. The new store was empty.

## Mend

No write is refused. The logs that were set aside name all that the replica held before the damage: its *former* writes. While it is restoring and lacks some of those, it saves a `keep` write as ever, but first syncs an outline of the edit
to a file beside the log (`BlindEditFile`). As former writes come back, it goes through that file, and logs ordinary *follow-up* writes that remove the former values which each edit would have replaced (`FollowUps`, `OwedRemovals`).
Restoring ends only after the last of those, also across a crash or a second fault. Nothing has to be read from what was damaged, so this holds for a destroyed write, a bad block, and a store that was deleted for room.

- **The invariant: a follow-up removes only values that the client's write would have replaced on an undamaged replica, and in doubt nothing.** So it names only former writes.
- Where the edit set a field, it would have replaced the value that was shown, and left any conflict. `OwedRemovals` takes the field's highest value for that one only if all the former writes are back, it is one of theirs and outranks what the edit found,
  and no later tombstone, whoever wrote it, reaches a value that could be higher and that the edit had not found. Otherwise the old value stays as a conflict.
  So it does if tombstones of later writes have been reclaimed, if a conditional write had set the field first, or if the record was over 512 KB in the store when the edit was made.
- An edit with `If-Match` of an entity tag, or with `If-None-Match`, is not followed up, since its client meant to replace only what it was shown.
- If an operator ends restoring while some former write is away, the replica keeps the file. Should that write come, it is `restoring` again until it has followed up. A read in the instant before that can show the old values.

For stamps, a start reads the labels of the set-aside tables and the end of the set-aside log (`SetAsideStamps`). New writes outrank the highest. If that is over a minute ahead, each outranks only what can be read of its own record.

### What was tried before

1. **Refusing the write,** with 503, if a set-aside store or log had its record. That broke promise 5 in nine of ten runs of the history check, and could not know of a record whose write was destroyed.
2. **Listing in the write itself what the old store showed,** as well as following it up, so that peers would see its whole effect at once. That was built, and passed its tests. But such a tombstone can reach a replica before its value does, and an index forgets a tombstone once it has applied it.
   In the history check (seed 7507) a train's index kept such a value for good, and gave wrong answers to queries. Listing the value again in the follow-up did not cure that. `SubsetStateTest` shows what an index does with writes out of order. Reclaiming relies on the same order, and so do older peers.
3. **Following the highest former stamp in every write,** however far ahead. One clock that had been a day ahead then spoilt records that it had never written to (the same seed, D46).

## Test

`FollowUpTest`, in the simulator, cuts the power at points of the refill, fills the disk, and damages the replica twice. `OwedRemovalsTest` holds 3,000 random histories to what the same edits do with nothing missing.
With no outlines taken, the three cases of `FollowUpTest` that were tried failed, as did `StoreFaultTest.whileAStoreIsRefilled…` and the two after it, `OnlyCopyTest.onceAStoreIsDeletedForRoom…` and `RecoveryFromDamageTest.aRecordWhoseWritesAreInAGap…`.
`aFollowUpKeepsNoRecordAlive…`, `aWriteThatAFullDiskRefused…` and `StoreFaultTest.aLatestWriteOutranks…` each failed with its own part taken out.
The nine scripts that had shown this bug or broken the refusals pass, and so does that for the slow clock.

## Attack

The refusals were attacked four times, and those scripts are the nine. 
An attack on the follow-ups found three faults. An edit that resolved an impossible tag could not be read back, and stopped the replica at every start. A write with `If-None-Match` or `If-Match`, and `allow_partial`, was followed up, which removed values that its client had not been shown.
And one refused read of the outlines was taken for their end. Each is mended, and has a case in `FollowUpTest` that failed before. Both copies now have every edit, and a refusal of both holds restoring up for half a minute. After that it ends, and the next start tries again.

The same attacker found three more. A conflict was taken for the shown value, and removed, after a peer had deleted the one that hid it. A train that had stopped restoring showed a record that came back late, for seconds. Both have a case in `FollowUpTest`.
And 1.8 million edits kept a train restoring for over a minute, since a pass decoded the whole file for each part of it. It now steps over other parts' edits, and the attacker's script passes. A pass still reads the file once for each part, and every record that was written.
In 3 of 6 random runs with kills or second damage, one or two of 442 records kept a replaced value as a conflict, with no peer writing. That is the safe side of the doubt above, and was not looked into.

The attacker's third round found **lost data**: a follow-up erased a confirmed conflict after a conditional write, and after an edit of another field (`follow-up-erases-a-conflict-after-a-conditional-write`, `…-after-an-edit-of-another-field`; the scripts are lost). The tester of the core found the first again, and `follow-up-leaves-or-takes-the-wrong-value erased` now passes.
A tombstone had been taken to be harmless if its tick was below that of the record's last outlined edit, which let through those of conditional writes and of edits that had never looked at the field. Now it does not matter who wrote one, but only what it reaches.
The developer, on stating the invariant, found one more: after `accept-loss` the value that was shown might still be away, and the conflict under it went in its place. Nothing is chosen now until all is back, which also did away with the marker `blind-ID-settled`.

`FollowUpTwinTest` holds the invariant over 10,000 random histories, in which a damaged train and its undamaged twin take the same plain, conditional and `latest` edits and the same later writes of three peers, while the former writes come back in any causal order. It failed at seed 36 before the mend, and 150,000 pass.
In its first form the twin gave a conditional write a higher stamp than the train had, and one history in 19,000 then differed, with a slow clock. Conditional writes are not followed up, so the twin now takes them as they are.
`FollowUpTest.aConflictStaysThatOnlyAConditionalWriteHasCovered` and `andSoDoesOneWhileTheValueThatHidItIsAway…` each failed without the mend.

A tester then held real fleets against undamaged twins, with kills and second damage. In four seeds none of about 950 values each was missing, and 9 to 16 stayed that the twin had replaced.

## Cost

While former writes are missing, a commit with a `keep` write reads its records twice and takes two more fsyncs, and the files `log/blind-*` grow by twice the size of its keys and field names. Such a write gets 507 if they have no room.
Each record that had old values gets one more write, which a change feed shows as a delete, or as a patch of no fields. A pass that writes opens two clocks. Restoring lasts until those writes are logged, so on a full disk until there is room.
An older release ignores the files, and makes no follow-ups.

## What is left

**Until the follow-up, other replicas show the old values,** as does a read here with `allow_partial` for the second or so after they are back. The first script shows it. If this disk is lost before then, they stay, as they do after any write on a wiped disk.
The write cannot say more (attempt 2), and must not be refused (attempt 1). It could be kept from peers until its follow-up, but would then have its only copy on a disk that has just failed, for as long as any former write is away, which promise 4 forbids. [W46](W46-new-write-overtakes-its-writers-earlier-ones.md) tried that, and it also kept the depot `catching-up`.
Those are all the ways. If the damage has destroyed the only local copy of a value, the replica cannot know that the record had it. So its write is refused, or held back, or sent without naming the value, or sent naming all that it *might* have held, which is attempt 2.

**In doubt, a replaced value stays as a conflict.** The third script showed it, with a peer that sets another field meanwhile, [which is now fixed](#a-patch-of-another-field). No rule can do better from the record, which is all that a snapshot brings.
Say that it has a value *v*, and a peer's tombstone for all of a third writer's write. If that write set only another field, *v* was shown, and must go. If it also set this one, and the peer's write was a put that had not seen *v*, then *v* was a conflict, and must stay.
`OwedRemovalsTest.twoPastsThatOweDifferentRemovals…` shows that both leave the same bytes. Removing *v* in such cases is what lost data above, so it stays, where a person sees it and can resolve it.

**A write whose stamp was destroyed cannot be outranked.** If that was a `latest` write, from a clock that is ahead of this one's by more than the time since, it hides the newer `latest` write. The second script shows it.
The only stamp that is sure to be high enough is one from far ahead, and attempt 3 shows what that does. Keeping the highest stamp elsewhere would only be attempt 3 again, since it does not say which record had it.
Nor can the write be made again once the old one is back. A peer that has both may have deleted the record and been cut off. The train cannot tell that from a quiet peer, and a second write has a tag that the delete does not name, so it would bring the record back.

**Nothing names the former writes** of a disk that was wiped, copied or rolled back, nor those of others in a gap at the end of a log whose `open-spans` is lost too. Plain writes there replace only what has arrived, as the owner's rule has it, so no mend was tried.

A `keep` write to a row that is itself damaged still gets 503 while the store is kept. It could be followed up too, but a store may be kept for days beside linked peers, which would show the old values for all that time, and a refused read may pass at any moment. So that was not tried.

## Since the outbox

[Blind parcels](../refill.md#blind-writes) replaced the follow-ups. No replica shows old values beside the write, and the highest stamp survives damage, so the first two scripts passed and were deleted. The conflict of the third stays, by the argument above. One case is new: a value that `accept-loss` gave up stays if it returns.

## Two cases that release 0.3.0 had right

**A value that `accept-loss` gave up stayed if it returned.** The command now saves the blind parcels as a `Debt`, and `LateRemovals` makes their removals when the values come back. `BlindWritesTest.acceptLossInTunnelThenValueReturns` and `noValueThatWasGivenUp…` failed without it. As in 0.3.0, peers show the old value until that replica has it. A blind write that is itself reissued gets no such removals.

**A blind write spread a stamp from far ahead to its own record,** and hid a later write there. Release 0.3.0 asked the set-aside tables, and let the write stay hidden if they were destroyed. The unreleased work of f4bca686 added raised copies, which needed new merge rules. Now `FarStampSurvey` lists the records with such stamps before any damage, and `BlindStamps` uses the list if it accounts for every lost write. Otherwise the write takes the high stamp as before, so it is never hidden by what it followed. Three cases of `BlindStampsTest` failed without it, and each checks both records.

The cost is two kinds of file in `outbox/`, which earlier builds ignore. While a stamp is far ahead, each replica reads its log once more, saves a small file every five seconds, and reads its store through after a snapshot. None of that was measured.

## After `accept-loss`, other writers' replaced values stay as conflicts

A model found this on real processes. A damaged train replaced its depot's values, and lacked only one write of its own, to another record. After `accept-loss` each of those values was a conflict under the new one. `Removals` takes no other writer's value for the shown one once some of a parcel's needs have been given up.

In general no rule can do better, because nothing says which record the destroyed write *w* changed. Let the depot's value *v* reach the train after *w* was made, with a lower stamp. If *w* changed another record, *v* was shown, and the blind write must remove it. If *w* set the same field, *v* was a hidden conflict, and must stay. Every byte that survives is the same in both pasts. Removing *v* would lose a write in the second, so it stays where a person can resolve it.

That proof does not cover a value that the train held before it made *w*, as in the finder's case. Either *w* or the blind write replaced such a value, so it could go. The needs of the parcel before *w* would show this, if that parcel is still kept, but a freed parcel does not carry them to the replica that admits it. This narrower rule has not been tried.

`AcceptLossTest.aBlindWriteReplacesAnotherWritersValueThoughAnUnrelatedWriteIsGivenUp` shows the conflict, and is expected to fail.

## A patch of another field

This was the most ordinary case that was left: one damaged store, and somebody who sets another field of the record meanwhile. Its script had begun to pass, but only because it [damaged a `MANIFEST` that was no longer in use](../changed-tests/since-7becd0a9-damaged-disks.md).

**Cause.** The proof above takes the record's bytes as given, but the peer chooses them. When a patch replaced the last value that a clock had in a record, it saved room by removing that clock's values in *all* fields. Nothing then showed that it had left the blind write's field alone.

**Fix.** A patch that only sets values now lists the fields in which it replaces one, up to 256 values (`LiveValueIndex.namesFields`). Patches have always used that form when the clock had other values left, so no format or merge rule changes, and `OwedRemovals` is as it was.

**Test.** `BlindWriteBesideOthersTest.settingAnotherFieldLeavesNoConflict` failed without the fix, as did the repaired script.

**Cost.** Such a patch carries its fields' names once more. Until they are reclaimed, the record has a tombstone of about 20 bytes and a name for each of those fields, where it had one for the clock. That was not measured.

**What is left.** The conflict still stays after a put or a delete that had not seen the value, which is the proof's case, and after a patch that an earlier build made. It also stays after a patch that removes a field, and `removingAnotherFieldLeavesNoConflict` is expected to fail. Listing removed fields too was tried, and not kept. A removed field otherwise leaves nothing behind, so a record that serves as a queue would keep a tombstone for each of a day's entries.
