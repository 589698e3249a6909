# N270. Salvaged writes are saved beside their reissued copies

Status: mended

Found by: a model that tested the operator's tools.

## How it showed

Damage destroyed one unsent write in a train's log and outbox. `accept-loss` reissued the later writes, and the status still said `salvage_waiting`. The runbook's `salvage` and `import` then saved the same writes again. A record that had been deleted meanwhile came back, and the others conflicted with themselves. Importing one file twice did the same.

The other order had two faults. If `salvage` came first, `accept-loss` left the values out, so the replica said `current` without them until the import. And a crash inside `accept-loss` forgot that they had been printed.

## Cause

Two commands could copy the same write. Each guessed from the files in `salvage/` what the other had done, and an import kept no record of its originals.

## Mend

- `accept-loss` always reissues the replica's own parked writes with their values. The case for printed writes is gone.
- `salvage` leaves out what has been reissued, or will be.
- An import skips the values that `CopyFinder` shows to be reissued, and a line replaces the copies of whatever its original replaced (`NotesWithReissues`). It gets 409 while a write of this replica's that it depends on is still parked.
- An import notes its originals in `imported/`, and skips them the next time (`ImportedOriginals`). Lines that only remove are saved again, which changes no record.

Earlier releases make runs without values, which look like any other run. Skipping their lines would lose data, so a run that has its values now gets a third mark, and only such runs are skipped. Writes that an earlier release reissued are therefore still printed.

A first form left every parked write to `accept-loss`. The model test then missed a value: a replica that has lost its lineage does not know all its own clocks, and leaves their writes parked. Those are printed, as are other writers'. [W33](W33-imported-salvage-is-applied-a-second-time.md) has what is left.

## Test

Six cases of `RecoveryOrderTest` failed before the fix. `SalvageModelTest.andDoesIfAcceptLossReissuesSomeOfThem` mixes both kinds of copy at random. `AcceptLossTest.theyAreReissuedThoughAnOperatorHasRunSalvage` replaces a case that demanded the old behaviour.

## Cost

Each reissued run takes one more write and clock. Each imported batch takes two more fsyncs, and about 10 bytes a line in `imported/`, which is never deleted. An operator can no longer drop one of the replica's own parked writes by deleting its line. Writes that only `salvage/` has are still missing between `accept-loss` and their import.
