# The unreleased work

The work's own commits are gone. Its last tree is kept as commit f4bca686, and the next commit, 7b4a37e4, returns to d8a37b6d. The tree is kept so that its features can return later: users, files, runs, scopes, grants, the sync feed, the mirror, tablets, counters and sets.

This page comes from reading. A model compared that tree's journal and changelog, and parts of its code, with main at de7403b0. It built and ran nothing, so it has not reproduced these bugs, and may have missed fixes that the journal omits.

## Its fixes that apply to d8a37b6d

The worst come first. Classes and tests are those of f4bca686, and `git diff d8a37b6d f4bca686 -- '*/Name.java'` shows each. That tree's journal explains them, mostly in `bugs/`, `checks/proofs.md`, `seed-causes.md`, `damage-seeds.md` and `fork-*.md`. A dagger (†) marks a bug that was found only with the new features, so that its presence in d8a37b6d is a guess.

| bug | effect | fix | test | main |
|---|---|---|---|---|
| L17: a reverted machine reuses tags. | Writes are lost, or replicas differ. | The package `sync.fork`, `RecordRepair`, `OvertakenParcels` | `ForksTest`, `ForkOrderTest`, `CopiedDiskTest` | **Should not take it.** This repair of forks caused a wrong answer: a wiped depot revived a replaced value. Copied disks still saw false forks at the end. N82 and N93 fix two cases. |
| S1, W46: a thief forges a snapshot during an upgrade. | Unsent writes are lost. | The same repair | The script `forged-snapshot-claims-unconfirmed-writes` | **Should not take it,** for the same reason. |
| S16: a thief deletes ticks that a train has yet to use. | Later writes are lost. | `WriteCheck`, `SuspectRemovals` | `StolenKeyTest.aDeleteOfUnusedTicks…` | Has yet to take it. |
| S1: a thief shows a dead depot's signed map of unsettled writes. | A sound depot takes a forged snapshot. | `SignedMaps`, `WriteCheck` | `StolenTrainTest.theUnsettledWrites…` | Has yet to take it. |
| S1: contents and order are unsigned, and an unknown clock passes as the sender's. | A thief alters or reorders others' writes. | `LinkSealer`, `SealedOrder`, `OwnClocks` | `StolenTrainTest`, `RelayedOrderTest`, `NewcomersClockTest` | Has yet to take it. It changes formats. |
| `accept-loss` waives signatures on every link. | A forgery is logged. | `--trust` in `AcceptLossCommand` | `StolenTrainTest.acceptingALoss…` | Has its own fix (N91). |
| A refill of the log runs out of room. | The log drops unsent writes. | `Confirmations` | `RefillOnAFullDiskTest` | Has it (N84). |
| `accept-loss` drops mixed parcels, copies writes twice, or frees later parcels. | Writes are lost, or deletes are undone. | `ParcelRescue`, `ReissueMarks` | `OrphanedParcelsTest` | Has its own fixes (N3, N4). |
| W34: a value returns after `accept-loss`, or has a stamp from far ahead. | A replaced value shows, or hides a newer one. | `LateRemovals`, `FreedBlindWrites`, `RaisedCopies` | `BlindWritesTest`, `GivenUpStampTest` | Has its own partial fix. **Should not take** raised copies, which repeat a write in the feed. |
| W33: salvaged writes are imported twice, or their originals arrive. | They are applied twice. | `EarlierCopies`, `AbsentHolders` | `SalvageModelTest`, `SalvagedLinesTest` | Has its own partial fix. |
| W55: `salvage` reads a store that has lost its `MANIFEST`. | Deleted records return. | `ManifestCopy` | `SalvageOfReclaimedTest` | Has taken the copy of the list. |
| L29: an intact delete follows a destroyed write. | A deleted value stays. | `ImpliedRemovals` | `ImpliedRemovalsTest` | Has yet to take it. |
| W13: a record has a stamp from a fast clock. | An older write wins. | `Rank` | `RankTest`, `WrongWallClockTest` | Has yet to take it. It needs a feature level. |
| W34: another field changes beside a blind write. | A replaced value stays as a conflict. | `LoggedHistories` | `BlindWritesTest.aReplacedValueGoes…` | Has yet to take it. |
| A blind write omits a snapshot that its store shows. | It is shown without its causes. | `LostWrites` | `BlindWritesTest.aBlindWriteNeeds…` | Has its own fix (N70). |
| W24: a wiped replica asks too few members, or holds no roll call. | It denies its own confirmed writes. | `Reach`, `OwnEntry`, `Joining` | `FirstMeetingTest`, `RollCallInAnUpgradeTest`, `UnrecordedMemberTest` | Has a depot's wait for a listed address, and has yet to take the rest. |
| S1: the roster and its answers are unsigned. | A thief ends a restore early. | `RosterSignatures` | `ForgedRosterTest` | Has yet to take it. |
| A roster edition ends a backlog, or a depot hears of one late. | A replica says `current` too early. | `MetTargets`, `TargetRelay` | `BacklogDatesTest`, `LostLinkTest` | Has fixes, partly its own (N12, N14, N60). |
| An empty depot's first map gets a grace period. | The same. | No grace; clients are let in later. | `BacklogDatesTest.theYoungWrites…` | Has its own fix (N15), which keeps the grace in a depot's first 10 s. |
| A depot's new run is dated before its old one. | The same, or an endless wait. | `MetTargets` | `BacklogDatesTest.aDeadRun…` | Has yet to take it (N64, N65). d8a37b6d would reject its new message. |
| A depot of 0.3.0 ends the wait for a holder that it reaches only through the asker. | A replica says `current` too early. | The package `sync.previous` | `BacklogDatesTest.aDepotOfThePreviousRelease…` | Has yet to take it. |
| W3: a disk that can only delete forgets a backlog. | The same. | `Marks`, `MarkedBacklogs` | `FullDiskBacklogTest` | Has yet to take it. |
| Under TLS, a train keeps no proof of settled writes. | Wiped depots refuse the last copy. | `Trust`, `OutboxRelease` | `OwnWritesProofTest` | Has yet to take it. |
| Only a coach's store holds a write. | The write never leaves. | `SnapshotAcceptance`, without TLS only | `NeighboursTest.aWriteThatOnlyACoachs…` | Has yet to take it (N72). |
| A parked write's author has lost its disk, or parcels need each other. | Plain `accept-loss` frees nothing. | `ParcelRescue` | `OrphanedParcelsTest`, `CircularNeedsTest` | Has yet to take it. |
| W2, C57: a store is given up before its replacement comes, or a footer is unreadable. | Reads are refused, or a refill stalls. | `SpareStore`, `SpareFilling` | `SpareStoreTest`, `SnapshotRoomTest`, C57's script | Has yet to take it. |
| A roll call meets a dead disk, an early answer or a cloned depot. | It never ends. | `RollCalls`, `FleetTracker` | `RollCallAmidFaultsTest`, `WaysOutTest` | Has fixes (N81, N86, N88). **Should not take** the guess that a clone is live (N81). |
| An answer waits for the writes of its sender's clone. | The same. | `RollCalls.offer` | `RollCallsTest.anAnswerDoesNotWait…` | Has it (N255). |
| A train whose snapshot is refused keeps taking the permit. | A depot never catches up. | `CatchUpPermit`, `PermitClaim` | `FailedSourceTest.trainsWhose…` | Has not taken it, since the bug did not show. Even with the trains' signed maps deleted, so that their snapshots were refused, the depot caught up within 10 s on all of 8 seeds. |
| † A parent cannot prove a write of its follower's backlog. | The follower never catches up. | The watchdog runs while the stream is held. | `UnprovenBacklogTest` | Has yet to take it. |
| † A snapshot waits for parcels that its receiver has reissued. | It is never installed. | See `damage-seeds.md`. | `SnapshotAfterReissueTest` | Has yet to take it. |
| Parcels use up `--uplink`. | No snapshot finishes. | `UplinkScheduler` | `DepotLinkTest` | Has it (N87). |
| Two copies of a joining disk outbid each other. | The roster changes without end. | `OwnEntry` | `WaysOutTest` | Has it (N95). |
| A parked write enters the log, or own writes return in parcels. | `unsent_writes` is wrong. | `Confirmations` | `UnsentBlindWritesTest`, `OwnWritesInParcelsTest` | Has fixes (N83, N85). |
| † An offer lists hundreds of clocks. | Uploads fall behind. | `ParcelSender` | `ManyClocksTest` | Has yet to take it. |
| Nothing wakes the committer after a hold. | A write waits over a second. | `LostWrites` | `UnsentBlindWritesTest` | Has it (N89). |
| An import saves nothing. | It advises `--skip 0`. | `ImportCommand` | `UsersFilesIT` | Has yet to take it. |
| The send window overshoots. | Flaky test: `FetcherTest.onlyOneTrainTakesOver…` can fail when timing shifts. | `SendWindow.growthAfter` | `SendWindowTest.aGrowingWindow…` | Has yet to take it. |
| A test forbids a train's rightful wait for a second depot. | Flaky test, likewise. | In the test | `WaysOutTest.norIfThatRunWasItself…` | Has yet to take it. |
| The simulator misses a parcel, demands a wiped backlog, allows no time after `accept-loss`, or waits for a dead process. | Flaky seeds. | `OutboxAudit`, `StateAudit`, `Convergence`, `Revert` | Seeds only | Has [its own fixes](failing-seeds.md). |
| The simulator demands what W24 proves impossible, or a catch-up that a tiny log or link cannot give. Its revert drops `--new-fleet`. | Flaky seeds. | `RollCallAudit`, `LogOverflowWatch`, `FullLinkWatch`, `Revert` | `UnrecordedMemberTest`, and seeds | Has yet to take them. The first three excuse more, so they need a review. Main counts the small log as a bug (N94). |
