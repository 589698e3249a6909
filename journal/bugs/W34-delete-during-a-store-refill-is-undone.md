# W34. A delete during a store's refill is undone

Status: partly mended

Found by: the tester who records histories.

Scripts: `delete-of-a-destroyed-write-is-undone`, `record-that-is-back-from-a-damaged-log-stays-refused`, `delete-of-a-row-in-a-lost-block-is-undone`

## How it showed

The tester who records histories found it under load, and then with one bad block. A train gave up its damaged store, to be refilled from its depot. A client that had just read two sound records there deleted one and replaced the other, and got 200 for both.
After the refill the deleted record was back, and the other had its old fields, and its old value as a conflict, on every replica.

## Cause

A `keep` write lists the values that it replaces, as the store shows them. The new store was empty, so the write replaced nothing.

## Mend

While the replica is restoring, such a write gets 503 if the store that was set aside shows its record, or cannot say (`SetAsideRecords`). So it does if a log that was set aside has an intact write to that record which no store has, or has over a million such writes.
That ends once those writes are back, or with `accept-loss`. New records, `merge=latest` and `allow_partial` are saved as before, and the crews' page uses the last.
If the old store is deleted to make room for its successor, every `keep` write is refused until then, also after a restart (`salvage/store-deleted`).

Saving the write with the old store's list would have refused nothing, but was not tried. Its tombstones would name writes that this replica does not hold, and could reach a peer, and be reclaimed there, before the values that they remove.

A store that cannot be opened, as when its MANIFEST has rotted, has its tables read for their keys at the start. If they have over a million rows, or 128 MB, every `keep` write is refused.

Where nothing can be looked up, the replica behaves as one whose disk was wiped, on which plain writes go on and replace only what has arrived. That is so for the unreadable tables of a store that cannot be opened, and for a write that the damage itself destroyed and that a peer brings back.

**What is left.** The first script shows that last case. The record's key was destroyed with the write, so the only mend is to refuse every `keep` write after any damage to the log, which would stop a train's writes for a whole tunnel. That was not done.
The second shows a needless refusal: the log's keys are listed once, at the start, so a record that has since come back from a peer is refused until all the log's writes have, or a restart, or `accept-loss`. Keeping each key's last tags would mend that, and has not been tried.
The third shows a store that cannot be opened and has a bad block too. Refusing the range of keys that the block may have held would mend that, and has not been tried either.

## Test

`StoreFaultTest.untilAStoreIsRefilledNoWriteIsTaken…` failed with the check taken out, and `RecoveryFromDamageTest.aRecordWhoseWritesWait…` and `StoreFaultTest.norIfTheStoreCannotEvenBeOpened` on the mend's first form. The tester's script and the attacker's pass.

## Attack

With a table that had rotted, was cut, missing or unreadable, and across a kill, none of 917 acknowledged deletes was undone, nor any of some 26,000 writes made through the swap.
But all 917 were if the MANIFEST had rotted. And the first form consulted the log only if a store had been set aside too. With one bad sector in the log alone, a delete in a tunnel was undone when the writes behind the gap were placed. The last history check (seed 7410) then killed a depot whose old store had been deleted for room, and its next run took the writes that it had been refusing.
All three are mended, and nobody else has rechecked that. `OnlyCopyTest.onceAStoreIsDeletedForRoom…` failed without the last mend.

A last attack found that hashes of 23 bits refused nearly every large batch of new records; they now have 64 (`RecoveryFromDamageTest.aRecordWhoseWritesWait…` failed without). It also found that a store whose labels were all unreadable was not consulted. Such a store now goes by the logs, and the attacker's script passes.
That change hid the end of the log, whose writes then counted as the store's. Only what its labels name counts now. `StoreFaultTest.norIfNoLabelSays…` failed before that, and the attacker's second script passes.

## Cost

A new record is refused too if its id lies within the range of a table that cannot be read, or if the old store is too large to list or has been deleted.
Those writes are refused for as long as the refill takes, which includes any tunnel that interrupts it, and after a gap that is never filled, until `accept-loss`. That is an exception to promise 5, and to the rule that plain writes go on while a replica is restoring.
The history check counts such a refusal as a break of its promise B14.
