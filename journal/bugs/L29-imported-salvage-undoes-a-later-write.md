# L29. An imported write from `salvage` undoes a later or a concurrent one

Status: partly mended

Found by: the tester of the operator's tools, and for the third case another tester. The holes in the first mend, by three more.

Scripts: `value-outlives-the-destroyed-write-that-replaced-it twice`

Regression scripts: `value-outlives-the-destroyed-write-that-replaced-it`

## How it showed

All three follow the runbook's `salvage`, `accept-loss` and `import`:

- A sensor's old reading was stranded behind a bad sector, and the sensor went on. The import hid the newer reading on every replica.
- The later of two writes to a record was destroyed in the log, but was in the store. The store was printed first, so the earlier write won.
- Somebody at a depot set the same field as a stranded patch. The import replaced that confirmed value, and left no conflict.

## Cause

Each imported line was an ordinary write, which outranks and replaces whatever its replica has.

## The first mend, which was taken out

`salvage` merged each write with the replica's record on paper, and printed ordinary edits that would lead to the result. No ordinary edit can make a conflict, or know where and when it will be imported, so each attack found more:

| what the import did | why |
|---|---|
| It erased the depot's own conflicting value, if it was made at that depot. | A write replaces its own writer's values. |
| It hid a newer reading. | A bad block of the live store passed for no record. |
| It brought back a value that a stranded write had rejected. | `resolves` was not printed. |
| It brought back what the crew had deleted since the damage. | Such a delete leaves nothing in the store ([W34](W34-delete-during-a-store-refill-is-undone.md)). |
| It brought back, empty, a record that a `latest` delete had hidden. | Two empty sets of values were compared. |
| A train's delete, stranded in a depot's log, erased values that the train had never seen. | All that was earlier in that log was taken for seen. |

## Mend

**The invariant.** Importing what `salvage` prints leaves each record as if the stranded writes had arrived, on whichever replica and whenever that is done. So it replaces no value that they had not replaced, and brings back none that was. What it leaves out, it reports.

`salvage` adds up the stranded writes of each record, from all logs and stores, and prints what is left of each write (`SalvagedEdits`). The line has `salvaged-` before its `op`, and a member `salvaged`, with the original's tag, its stamp, and the values that it replaces.
The replica saves such a line with that stamp and that list, and reads no record (`SalvagedCopies`). Each batch gets a clock of its own, since a clock's value replaces its last one unasked. Two values of one field therefore go in two batches, which `import` sees to.

- A line whose original has arrived meanwhile is not saved.
- A line removes only values that its replica holds, since a tombstone must not come before its value ([W33](W33-imported-salvage-is-applied-a-second-time.md) shows why). It gets 409 if that replica lacks one that the damaged replica had. Any other is removed if it ever arrives (`OwedByCopies`).
- What the replica's own clients have replaced since the damage is left out, by the outlines that W34 keeps (`SavedBlindEdits`).
- The live store now only spares lines, so damage to it cannot make one harmful. That is reported all the same.
- Tables are first given back [the copies of their ends](W2-one-bad-block-empties-a-train-in-a-tunnel.md), as at a start. A tester had found a set-aside table with a bad end left out whole, though its copy lay beside it.

**What is left.** A value that only a destroyed write had replaced stays, though a stranded delete followed that write. `salvage` names such records (`StrandedLogs`).
It first removed these values, if the replica had logged them before the gap. A tester then had a crew delete records during a catch-up, while the depot's values were logged and not yet shown, and the import erased all 920 of those.
The two histories leave the same readable writes in the same order, since only the destroyed write could say which it was. The value must go in one and stay in the other, so it stays, which loses nothing.

An edit that is made after `salvage` has run has not seen the stranded values, and is concurrent with them. The copies count as the importing replica's own values. That is as for any write which arrives late.
A file that is imported twice gives each value a twin, and brings back what was deleted in between. The runbook says to import it once, and **no mend for that was tried.**

## Test

`SalvageModelTest` has three real replicas edit 300 records at random, before the damage, before the print and after it. It damages the log, the store or both, imports at the train or at the depot, and demands the body and the conflicts that all the writes add up to. Six seeds of six failed on the first mend, and 60 passed on this one.
Nine cases of `RecoveryFromDamageTest` failed on the first mend too, among them `anImportAtADepotLeaves…`, `orIsInATableThatCannotBeRead`, `aConflictThatAStrandedWriteSettled…`, `whatTheReplicaHasReplacedSince…` and `andOneThatADepotLogged…`. `SalvagedLinesTest` has the refusals.

With real processes, the script of the third case and a tester's five pass, and that tester's twin fleets agreed in 1,500 random records. So did 200,000 records, with an index, a record of 5 MB and a put over 160,000 fields, from a log and from a store, while a client wrote on.

## Attack

A tester found that a stranded delete missed a value which lay in the gap, and which an absent train brought later: its tombstone was dropped in silence. It is now owed, as above, and the tester's script passes.
That tester also found the guess that is described above, and two more. An earlier release's `import` dropped `salvaged` and made ordinary writes, so the `op` is now one that it refuses. And a wide `latest` patch, printed as nulls, passed 1 MiB (`noLineIsTooLong…`).

The author stranded the copies by a second damage, and imported them again. In half of the runs that lost values and tombstones: the first set-aside store's originals ousted their copies in the merge, and were then left out as given up. Each store is now sifted by itself (`SalvageModelTest.andIfTheCopiesAreStranded…`, six seeds of which failed before).
And where the log had been lost, nothing said whose the stranded clocks were, so a value that the crew had overwritten since came back as a conflict. `salvage` now reads the set-aside stores' lineage (`evenIfOnlyTheStore…`, which failed without that).

## Cost

A batch line may have `salvaged`, which earlier releases refuse with 400, so import on a replica of this one. Peers of any release take the copies. Such a batch needs an admin token, and adds two clocks to the lineage at most.
`salvage` holds the logs' stranded writes in memory, and reads the logs once for each eighth of the heap that those take. Its lines are no longer in the order of the log, and a `keep` put is printed as a patch with a list of what it replaces.

## Since the outbox

A bad sector in the log no longer destroys a write. The script now deletes the outbox too.

## Attempt to refute

Another model [reviewed the argument](../checks/refutations.md#l29) that the rest cannot be prevented. It found that a delete could carry the evidence itself, as follows.

## A delete repeats what its own writes had replaced

A delete removes some values of its own clock. It now also names what the writes of those values had replaced (`LiveValueIndex.repeatRemovalsOf`). Its replica has seen and removed all of that already, so with no damage the record ends up the same. If damage destroys the put and spares the delete, the older value still goes. No format changes, and nothing has to be guessed after the damage.

Two cases of `RepeatedRemovalsTest` check that, and failed without the fix. So did the script, which now passes.

**Cost.** Such a delete carries one more tag for each clock that those writes had replaced. A delete also reads its record, where it could use the cache of live values before. Neither was measured.

**Two forms were built first, and not kept.** One kept the replaced tags in that cache, which then remembered tombstones that the record no longer had. The simulator's `CheckedWritePreparer` caught it. The other repeated everything that the running clock had ever replaced in the record. No test of the records failed. But a record does not say which tombstones a delete has repeated already, so where many trains make one record again and a depot deletes it, each delete would list all the trains of the last day. `aRecordThatManyWritersMakeAgain…` guards against that.

**What is left.** The older value still comes back if a later write had replaced all the destroyed write's values before the delete, which the script shows with `twice`. So it does if the replica restarted between the two, if they were in one commit, if the record is over 512 KB, or if the intact write is no delete. `salvage` still names those records.
