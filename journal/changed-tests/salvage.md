# Tests changed with the copies that remove their originals

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `FailedWriteTest.noOtherWriteGetsTheTag…` and `theNoteStaysIf…`, `SalvagedLinesTest.noCopyIsSavedBeforeWhatItOwes` | No failure parts a copy from the note that removes its original. | There is no note. The tombstone is in the copy's own write. | Nothing can part them. `SalvageModelTest.andStillDoesIfTheOriginalsArrive…` no longer waits for removals, and reclaims before the originals come. |
| `OwedByCopiesTest` | A note counts once it can be read, and only if its copies were logged. | Only release 0.3.0 writes notes. | `OldCopyNotesTest`, with both cases, on real replicas. |
| `SalvagedLinesTest.noLineRemovesAWriteThatHasYetToArrive…` | A train goes on under its clock after a made-up line names its unused ticks. | Such a line is now refused. My first change took it, and cut this assertion. That hid a lost write, and was rejected. | The old assertions, and the refusal of three mistyped lines. |
| `SalvageOfReclaimedTest`, the cases with no list | A missing table or bad block is not taken for a removal. | The list now has a copy. | They lose that too, and ask for the doubtful lines apart. The assertions are the same. |
| `ReissueTest.aCopyReplacesItsWritersValue…` | The exact list of what a copy replaces. | It also names its original. | The longer exact list. |
| `NeighboursTest.aParentThatListsADepotTakesNoSnapshotFromItsChild` | It asserted a stall, and was rejected. | The stall is gone without certificates. | `aWriteThatOnlyACoachsStoreHas…`. `withCertificatesAWrite…` keeps the refusal, and demands that `accept-loss` ends it. |
| `SalvageModelTest.andIfTheCopiesAreStranded…`, `RecoveryFromDamageTest.andOneThatADepotLogged…` | What an import leaves. | Copies now wait for absent members. | The first forces the loss, and the second retires the train. The assertions are the same. |
| The script `salvage-prints-records-that-were-deleted` | Deleted records are not printed from a store with no `MANIFEST`. | It passes. | `SalvageOfReclaimedTest.aValueInAnOldTable…` and `withNoCopyOfTheListEither…` |
| The script `salvaged-store-forgets-its-reclaimed-deletes` | Reclaimed removals hold. | It passed. | `evenIfItHasLostItsManifest`. The script now destroys the copy too, and shows what is left. |
| The script `live-copy-put-back-over-an-older-folder…` | It shows W16. | Release 0.1.0 no longer links, so it missed its case. | The same copy, of this release, after a crash. |

## Successors of scripts that were deleted earlier

| script | successor |
|---|---|
| `salvage-printed-from-a-copy-is-applied-twice` | `SalvageModelTest.andIfAcceptLossCopiesTheSameWrites…`, with `andStillDoesIfTheOriginalsArrive…` |
| `disputed-patch-outlives-a-delete-on-its-writer` | `ReusedTagsTest.aReissuedPatchThatOnlyRemovesAField…`. A forger makes the other branch, as in the rest of that class. |
| `restart-after-sending-keeps-salvage-in-the-way` | `UnsentAfterDamageTest.aSetAsideLogThatWasSentBeforeARestart…` |
| `disk-that-takes-no-change-brings-back-deleted-records` | `UnsentAfterDamageTest.aWriteThatWasSentFromADiskWhichTakesNoChange…`. The disk is put back as it was before the upload. |
