# W33. Salvaged writes that were imported are applied a second time

Status: partly mended

Found by: the tester of the operator's tools.

Scripts: none. [Imports now wait for every possible holder, and go only to the replica that printed them](../hearing-every-holder.md), which also says what is left. The rest of this page is from before that.

Regression scripts: `salvaged-line-imported-on-two-replicas-is-saved-twice`, `imported-copy-outlives-an-absent-peers-delete`

## How it showed

The tester of the operator's tools destroyed a train's write in a depot's log while that train was away, and followed the runbook: `salvage`, `accept-loss`, and `import` of the depot's own intact writes.
A crew then deleted one of those records and changed another. When the train came back after all, the deleted record returned on every replica, and the replaced value came back as a conflict.

## Cause

The train filled the gap, so the depot took back the originals, which were still in `salvage/`. The imported copies are other writes, and the crew's delete had removed only those.

## Mend

A set-aside log is no longer placed, at a start or later, once it has been printed *and* writes of it have been given up (`StoreRecovery.isGivenUp`). Either alone changes nothing.
The log then gets an empty file `given-up`, and is no longer waited for or printed.
The runbook now has `accept-loss` before `import`, so that the originals cannot return between the two.

## Test

`SalvageTest.writesThatWerePrintedAndGivenUp…` failed without the mend, and its restart failed on the mend's first form, which left out the start. `evenIfTheMemo…` failed before there was the file. The two cases after those test the opposite fault. The tester's script passes.

## Attack

It held after a kill right behind `accept-loss`, after `--force` before the print, and after a later loss of the store.
But its first form kept the fact only in `memo`, so the bug came back if that rotted. And after a second bad sector a lone depot waited again for the writes that had been given up, and `salvage` printed them again. The file `given-up` mends both, and the attacker's scripts pass. Nobody else has rechecked that.
A last attack found that a *store* which had been printed and given up was printed again after later damage. The writes that a given-up log names are now left out of the stores too, and later losses get a stand-in log of their own (`RecoveryFromDamageTest.whatWasGivenUpOfAStore…`, which fails without the mend, as the attacker's script did).
That attack also showed that the file `given-up` had made a worse bug: a later loss was added to a stand-in log that had it, so a saved write was denied and never printed. The separate stand-in mends that, and the attacker's script passes.

**A print from a copy of the folder** leaves the log unmarked, and after `accept-loss --force` the bug was as before. Since [L29](L29-imported-salvage-undoes-a-later-write.md) each line names its original. A replica that is given one now marks the log that names it as printed, if that has been given up, before it saves the copy (`Salvager.noteImported`).
`RecoveryFromDamageTest.anImportShowsThatWhatWasForced…` failed without that, and the script passes if it imports at the damaged replica. No replica copies a write that it holds, either.

**Originals that arrive all the same** do so from an absent peer, or after a forced loss and an import at another replica. The replica that imports notes in `owed/` each original that it has copied, and removes its values within a second of holding it (`OwedByCopies`).
A copy also takes a higher clock than its original, so it stays the value that is shown, and a `latest` one hides its original for good. `SalvageModelTest.andStillDoesIfTheOriginalsArrive…` failed before, and the script failed with every replica linked, which is now its control.

A tester had originals arrive in seven random fleets of 1,500 records, with kills, reclaiming, snapshots and an older peer, and that held. Two finds were mended. On a full disk the import was saved and its note dropped: it now gets 507.
And only `latest` copies outranked their originals, so a patch could replace an original and leave its copy. Each has a case in `SalvagedLinesTest`, which failed before. After that the tester's two scripts passed, as did a passing lack of room for `owed/` and two more fleets.

Two leads of that tester's were true, and are mended:

- **The note was written after its batch,** so a crash between the two left copies that never removed their originals. The commit now writes it before it logs them (`CopyNotes`), and logs nothing if it cannot.
  A note counts only once its last copy is held, and the clock of a batch that fails is never used again, or it would remove originals that have no copies. That did away with the notes that waited in memory.
  `SalvagedLinesTest.noCopyIsSavedBefore…` replaces a case that demanded the old order. `FailedWriteTest.noOtherWriteGetsTheTag…` failed with the clock kept.
  The tester of the operator's tools found another fault of the old order, `original-that-arrives-during-an-import-stays`: an original that arrived during the commit got a copy and no note. Both now go by one map, and the script passes.
  An attacker's kills between a note and its batch did no harm, nor did errors at each step of writing the note, which may leave a draft in `owed/`. But after a failed fsync of the log the note was withdrawn, though its copies were there at the next start (`failed-fsync-in-an-import-deletes-its-note`). It now stays, `FailedWriteTest.theNoteStaysIf…` failed before that, and the script passes.
- **A note that a start could not read** was passed over for that whole run. It is now tried in each round (`OwedByCopiesTest.aNoteThatAStartCouldNotRead…`, which failed without that).

A third is true, and meant: one imported line marks its whole log as printed, if that was given up with `--force`. In a trial, `salvage` then printed none of the other 199 lines, said how to get them, and printed all once `given-up` was deleted.

**What is left.** Until the importing replica has the originals, and the others have its removals, those others show the originals, as the script now has it. They do for good if that replica has lost its disk, or its note has rotted. Two mends for that were built, and neither was kept:

| way | why it lost |
|---|---|
| Take nothing back that was given up, printed or not. | The script passed, and so did 300 random fleets. But `SalvageTest.butThoseThatNobodyHasPrintedComeBack` failed: an operator who only forces `accept-loss`, to get a train answering again, strands its saved writes though their gap is filled later. That takes one wrong step where the bug takes three. Nor does it help against an absent peer. |
| Let each copy carry a tombstone for its original. | The script passed. With `--reclaim-after 10s`, and the train away for 40 s, the deleted record was back on two replicas and gone on the third, and all three said `current` for the minute that was waited. The two had reclaimed the tombstone before its value came, and the third had not. That is worse than the bug. |

Until they are linked, the damaged replica cannot tell this case from one with no import, in which it must take its writes back. From then on they are saved writes which the delete had not seen. Only a tombstone that is never reclaimed could hold them off from the start, and earlier releases would reclaim it all the same.

An absent peer's own delete or overwrite names only the original, so the copy outlives it. **No mend for that was tried.** The importing replica could remove a copy whose original arrives already replaced, but not once that tombstone has been reclaimed, and a wrong guess there would erase a value.

Against the note that is kept after a failed fsync, a tester tried nine kinds of disk fault during an import. None lost a write or left a conflict.

## Cost

An operator who prints writes and gives them up must import them: the replica no longer takes them back if their gap is filled later. They stay in `salvage/`, and can be printed again once `given-up` is deleted. Earlier releases ignore that file, and the folder `owed/`. That keeps the id and the field names of each imported line until its original arrives, which is usually never. Other writes wait for the two or four fsyncs of a batch's note, and the batch gets 507 or 503 if that cannot be saved.

## Since the outbox

`salvage-printed-from-a-copy-is-applied-twice` passed, also with the outbox deleted and with a train that held the originals, and was deleted. The originals now come back at `accept-loss`, so a later delete removes them too. No script shows an absent peer that brings them after a *store* was printed, but nothing was done about it.

Since [N270](N270-salvaged-writes-are-saved-beside-their-reissued-copies.md), an import skips what any replica is known to have reissued, and what this replica has imported before. So a print from a copy of the folder no longer saves values twice.

Only the importing replica knows of an import, and its `accept-loss --force` does not consult that note. So a value is still saved twice if two replicas import it, or if it stays parked after its import and is then reissued by force. A copy also still outlives an absent peer's delete of its original. The scripts show the first case and the last. The unreleased work closed the first case with copies that name their originals, which takes a new stored format and a feature level, and was not ported.

The importing replica could instead remove a copy once a client's tombstone reaches its original. That was thought through, and not built, because it can lose a write. The importer's own removal of the original names that clock and tick. A later tombstone for a later write of the same clock takes its place, and then looks like a delete of the original, so a round that is repeated after a restart would erase the only value left.
