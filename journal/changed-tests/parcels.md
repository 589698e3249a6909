# Tests changed when parcels began to be exchanged

## Replaced

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `AbsentFellowTest`: `butOverASlowerOneItIsTriedOnlyOnceAndBriefly`, `aRevocationInTheTrainsTurn…`, `andOutlivesARestartInTheTrainsTurn`, `ifItIsSlowerStill…`, `aRestartKeepsOnlyTheFellowsOfTwoThatAreParked` | A peer depot's staged snapshot is parked for a train's, briefly, and survives that. | A train's only copies come as parcels, so no snapshot is interrupted for them. | `orASnapshotWhichThenGoesOnFromWhereItWas` still demands that the staged bytes are kept. `aPeerDepotsSnapshotEndsThoughATrainKeepsLeaving…` demands that it ends, and is the only snapshot. `ParcelsTest.aDepotThatIsTakingALongSnapshotConfirms…` allows 4 s where the old ones allowed 32, and `aParkedParcelOutlivesAPowerCut…` has the restart. |
| `SnapshotChainTest`: `aTrainsOnlyCopiesDoNotWaitForTheSnapshotsAmongDepots`, `aSlowTrainKeepsItsDepotFromAFellowsSnapshotOnlyForAWhile` | Three damaged trains' snapshots, and those that they set off between depots, wait at most 35 s for each other. | There are no such snapshots now. | `theUnsentWritesOfDamagedLogsCostNoDepotASnapshot…` has the same trains and links, allows 15 s, and demands no snapshot. |
| `audit/known/only-copies-wait-behind-a-fellows-snapshot` | A train's only copies reach a depot within 45 s, while that depot takes a peer depot's slow snapshot. | It waited for a parked snapshot, which no longer exists. | `AbsentFellowTest.aSecondTrainsOnlyCopiesDoNotWaitForASlowTrains` and `orASnapshotWhichThenGoesOnFromWhereItWas`, which allow 32 s, and `DestroyedDepotIT` on real processes. |

## Only the set-up changed

The assertions of these are as they were.

| tests | change | why |
|---|---|---|
| `SalvageTest`, `SendingFromSalvageTest`, one of `FollowUpTest`, one of `SnapshotChainTest`, two of `NeighboursTest` (renamed); `RecoveryFromDamageTest`, `SalvageModelTest`, `StoreFaultTest` | The fault destroys the outbox as well as the log. | They are about writes with no sound copy. With the outbox intact the writes simply come back. |
| `FailedSourceTest`, two of `SnapshotTest`, `UnsentWritesTest.anInstallConfirmsNothing…`, `DepotLossTest.twoHalves…`, and `startSlowSnapshot` in `AbsentFellowTest` | A further depot stays with the writer. | They are about snapshots, and writes that only one depot holds now travel as parcels. `DepotLossTest.twoLoneDepots…` keeps the old fleet, and demands no snapshot. |
| `strandOnlyCopies` in `AbsentFellowTest` | The train also misses some settled writes. | Otherwise it takes no snapshot, and its log could serve the next depot. |
| `sendSomeOfASnapshot` in `AbsentFellowTest` | The train refills a fleet's only depot. | That is the case in which a depot still takes a train's snapshot. |
| `TightDiskTest`, `CompactionTest.aSourceWithNoRoom…` | The disk is limited once the outbox is empty. | Releasing parcels made the room that the test had meant to deny. |
| `BoundsTest.fiveHundredRestarts…` | The bytes are counted once the outbox is empty. | Until then the train asks whether the writes of its recent clocks are settled, at a dozen bytes a clock. |

# Tests changed when forks replaced disputes

`DisputedTagsTest` is now `ReusedTagsTest`. Every case in which other *writes* hold a train's tags at its depot is unchanged, also with a damaged disk,
and so is every case of a rollback that must bring nothing back. These were removed:

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `writesOutliveAForgedSnapshotAndARestart…`, `writesThatANewLogHasTakenBack…`, `whatACoachHasHanded…`, `andAForgedSnapshotOnce…`, `evenThoseThatMayHaveBeenSent…`, `evenIfItsMapNamesOnlyAMadeUpSuccessor…`, `afterACleanStopAClaim…`, `aPatchToARecordOfVeryManyFields…`, `writesThatWereConfirmedBefore…`, `aSnapshotThatTheThiefLeftHalfSent…` | A depot installs a thief's snapshot that claims a train's tags, and the train's writes survive once the thief is revoked. | At feature level 1 the depot refuses that snapshot. **Below level 1 this defence is gone**, as the design decided and the known issues say. | `StolenKeyTest` and `StolenTrainTest`, at level 1 only. |
| `aWriterThatCrossesThePartition…`, `evenIfItsLinkIsReset…`, `andSoDoesOneThatReachesThatSide…` | After a revocation, a train fetches forged writes from a depot beyond a partition, though another depot has confirmed its own. | The same. A revert whose branches reach two sides of a partition is a known issue (L17), as it was without a revocation. | The same. |
| `aCleanStopDoesNotLeaveTheCopiesUnmade`, `aDisputeThatACrashCutShort…`, `aDisputeIsSavedWhileItWaits` | A dispute waits for a backlog, and is saved in `memo` meanwhile. | A fork waits for nothing, and is found again after a crash. | `ForksTest.aPowerCutAtAnyPointOfTheReissueLosesNothing`. |
| `lab/planted/account-outlives-a-link.patch` | The simulator catches a wrong account of what was handed out. | There is no such account. | None. |

| test | change | why |
|---|---|---|
| `HandedOutWritesTest`, `BoundsTest.afterASoak…` | One assertion each is gone, about `LastContact` and `memo-seal`. | Neither exists. |
| `RollCallTest.aCallerWhoseContactWasWipedToo…` | That the audit has run is asserted once both callers are restored, and not after the first too. | The audit covers only the depot, which may leave `restoring` a moment after the train. |
| `RandomRun` | Forgeries and revocations are no longer kept out of runs that restore or clone disks. Every seed's faults differ, since there is a new one. | Stricter. |
| `Nemesis.revert` | A reverted train rejoins the clients only once it holds the first branch's tags, and is repaired like any other when the faults end. No audit changed. | With no second branch it rejoined at once, and a client's write then reused a tag in a collection where the ledger allows none. A train that had been paused was never resumed. |
