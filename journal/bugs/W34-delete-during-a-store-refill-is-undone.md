# W34. A delete during a store's refill is undone

Status: mended

Scripts: none

## How it showed

The tester who records histories found it under load, and then with one bad block. A train gave up its damaged store, to be refilled from its depot. A client that had just read two sound records there deleted one and replaced the other, and got 200 for both.
After the refill the deleted record was back, and the other had its old fields, and its old value as a conflict, on every replica.

## Cause

A `keep` write lists the values that it replaces, as the store shows them. The new store was empty, so the write replaced nothing.

## Mend

While the replica is restoring, such a write gets 503 if the store that was set aside shows its record, or cannot say (`SetAsideRecords`). So it does if the record is in the end of the old log, which that store had not flushed.
That ends once those writes are back, or with `accept-loss`. New records, `merge=latest` and `allow_partial` are saved as before, and the crews' page uses the last.
If the old store is deleted to make room for its successor, every `keep` write is refused until then.

Saving the write with the old store's list would have refused nothing, but was not tried. Its tombstones would name writes that this replica does not hold, and could reach a peer, and be reclaimed there, before the values that they remove.

Where nothing can be looked up, the replica behaves as one whose disk was wiped, on which plain writes go on and replace only what has arrived. That is so if the old store's MANIFEST or newest label is damaged, or it was deleted before the present start.

## Test

`StoreFaultTest.untilAStoreIsRefilledNoWriteIsTaken…` failed with the check taken out. The tester's script passes.

## Attack

None yet.

## Cost

Those writes are refused for as long as the refill takes, which includes any tunnel that interrupts it. That is an exception to promise 5, and to the rule that plain writes go on while a replica is restoring.
The history check reports such refusals apart, with those for a damaged row.
