# Tests changed with the outbox, the refill and blind writes

## Replaced

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `SalvageTest`: `writesThatWerePrintedAndGivenUp…`, `evenIfTheMemo…`, `butThoseThatNobodyHasPrinted…` | A printed write does not come back beside its import. An unprinted one comes back if its gap is filled. | A write that only lacks needs is no longer printed. `accept-loss` admits it. | `anOperatorWhoGivesUpTheGapGets…` demands it once, printed or not. `AcceptLossTest.writesThatAnOperatorHasPrinted…` has the printed case. |
| `SalvageTest`: `whereNothingNamesTheGap…`, `aDepotThatHasLostItsDiskSince…`, `orUntilAPeerBringsBack…`, `orOnADepotUntil…`, `andAWriterThatIsCurrent…` | A write behind an unnamed gap is never shown without what the gap held, and goes on once witnesses have been met. | The outbox names every gap, so there are no witnesses. | `aGapThatOnlyTheOutboxAccountsFor…`, `aCutOffDepotFillsSuchAGap…`, `aLostOutboxIsRebuilt…`, `whereNeitherLogNorOutboxNamesTheGap…`, `aPeerThatBringsBack…`. **Weaker in one case:** with the outbox, the spans and the log all damaged, the writes wait for `accept-loss`. |
| `RecoveryFromDamageTest.aTrainVisitsAllItsDepots…` | The same, on real files. | The same. | `unsentWritesBehindAGapThatOnlyTheOutboxAccountsForAreSent` |
| `FollowUpTest`: `norDoesAConditionalOne…`, `aConflictStaysThatOnlyAConditional…` | A conditional write during a refill removes nothing that its client was not shown. | Such a write is refused. | `BlindWritesTest.aConditionalWriteIsRefusedAndChangesNothing` |
| `FollowUpTest`: `restoringWaitsForOutlines…`, `andOneCopyOfThemIsEnough` | Unreadable outlines bring no value back. | There are no outlines. | `oneReadableCopyOfTheOutboxIsEnough` |
| `FollowUpTest.aTrainRestoresAgainWhile…` | A value that returns after `accept-loss` is still removed. | `accept-loss` admits the delete without that value. | `aBlindDeleteWaitsForTheDepotThatAloneHasTheValue`. **Weaker:** if the operator gives the value up and it returns, it stays. |
| `FollowUpTest.norIfTheDiskIsFull…` | The old value is visible exactly while the train is restoring. | It may now be gone earlier. | It must be gone once restoring ends. `noReplicaEverShowsABlindWriteBeside…` checks every replica at every step. |
| `SendingFromSalvageTest.aLogThatWasPrintedIsNotSent…` | A printed log's writes come only after the refill. | They go as parcels, under their own tags. | `UnsentAfterDamageTest.theEarlierWritesComeFirstThoughTheLogWasPrinted` |
| `FollowUpTwinTest`; `OwedRemovalsTest`: `whileTheFormerWritesComeBack…`, `editsThatFoundOnly…` | No follow-up removes what an undamaged twin keeps. | A blind write reads nothing, and its admitter removes. | `BlindTwinTest`, with the same 10,000 seeds and floor. `admittedOneAtATime…` and `admittedTogether…` demand equality. |
| `StoreFaultTest.aLatestWriteOutranks…` | A write during a refill outranks a lost stamp from the future, and other records' stamps do not follow it. | A blind write cannot look its record up. | The first half. **The second is no longer true.** |
| `RecoveryFromDamageTest.anImportShowsThatWhatWasForced…` | After a print from a copy and `--force`, the originals do not come back. | `accept-loss` reissues intact writes that it does not know to be printed. | `acceptingTheLossBringsBackTheIntactWrites…`. **Weaker:** importing a copy's print as well saves those values twice. |
| `RecoveryFromDamageTest.writesBehindOneThatNobodyHas…` | 240 writes count as unsent, and `accept-loss` refuses before a print. | The depot keeps the 200 intact ones, and `accept-loss` can reissue them. | It demands 40 unsent, 200 parked at the depot, and no duplicate at the end. The 409 moved to `StoreFaultTest.aStoreThatIsAheadOfItsLog…`. |
| `OnlyCopyTest.itStaysRestoring…` | A write made during a refill is readable everywhere with `allow_partial`. | It is invisible until admitted. | It must be parked at the new depot, and shown everywhere afterwards. |
| `aLostEndIsNamedWhereOlderReleasesLook`, `aLostEndCanBeNamedToAnOlderRelease` | An older release can take the folder back. | It cannot. | Nothing. |

## Scripts that left `audit/known`

| script | last result | what covers it |
|---|---|---|
| `older-log-strands-intact-writes` | passed | `SalvageTest.aLostOutboxIsRebuilt…` |
| `depot-shows-a-deleted-record-until-the-refill-ends` | passed | `BlindWritesTest.noReplicaEverShows…` |
| `slow-clocks-write-loses-to-a-destroyed-one` | passed | `StoreFaultTest.aLatestWriteOutranks…` |
| `new-write-overtakes-at-a-depot-that-lacks-their-past` | missed its case, since the depot parks the new write | `SalvageTest.aDepotThatLacksWhatADamagedTrainHadRead…` |
| `restart-after-sending-keeps-salvage-in-the-way` | passed | `UnsentAfterDamageTest`, but not with a restart on a full disk |
| `salvage-printed-from-a-copy-is-applied-twice` | passed | `RecoveryFromDamageTest.acceptingTheLossBringsBackTheIntactWrites…` |
| `acked-salvage-comes-back-after-a-forged-snapshot` | passed | Nothing. The file `sent`, which caused it, is gone. |

## Only the set-up changed

- Four tests of `RecoveryFromDamageTest` that write during a refill now run `accept-loss` before they read, as the runbook says. `evenIfTheNewerReading…` no longer deletes the outbox that has its blind write, and `andOneThatADepotLogged…` deletes the depot's.
- In `SalvageTest.aWriteWaitsForOne…` two depots settle the closure, or the train would have its parcel.
- `SalvagedLogTest.nothingIsDeletedBefore…` asks only that the writes be held again, since the outbox is the second copy.
- A test of `DiskFaultsIT`, and the script of L29, delete the outbox as well, or no write would be destroyed. `RunbookIT` damages it too, for the same reason.
- `MadeUpParcels` marks a parcel blind only if it has one clock, since any other is now malformed. Its random draws are the same.
- `BoundsTest` allows four files of the outbox, under 20,000 bytes each.

## The simulator's audits

- A blind write need not be logged or readable when it is acknowledged. It must have its parcel, its replica must be restoring, and nobody may show it without its needs.
- After `accept-loss`, later writes may be shown without the writes that were given up.
- The simulated operator also runs `accept-loss` where parcels are still parked 25 s after healing and some replica is restoring.
- Stricter: a run with damage, no wiped disk and no operator must lose no acknowledged write. A writer's own disk never counts as a second disk.
