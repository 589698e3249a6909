# Tests changed with the roster

All are in the simulator's `scripted` package unless they say otherwise.

## The simulator's audits

| what | it demanded | why it changed | now |
|---|---|---|---|
| `StateAudit`, trains' maps | A depot is not `current` while a train's writes are overdue. | A train's map is never a target. | Only depots' announcements bind. |
| `StateAudit`, restoring depots | Nobody is `current` while it streams with a restoring depot. | Others stay `current` while a depot restores. | A train is not `current` at a depot that is restoring and marks its maps. `WireTap` checks that an empty disk never sends an unmarked map. |
| `StateAudit`, the word | An empty disk must hold a map of a depot that was neither offline nor behind. | It needs a level depot's, and then its roll call. | It must hold an unmarked map. The new `RollCallAudit` demands all that its last disk held and that survives, which nothing demanded before. |
| `StateAudit`, a depot's backlog | A depot that streams with a late one lacks none of that backlog. | A depot that hears the holder itself is not sent the target. | The same, unless it has had its own link to the holder within 5 s, its first targets are still on their way, or there are clones. `FreshnessAudit` is unchanged. |
| `StateAudit`, a first map | A depot's map at a handshake is due at once. | An empty depot whose clients had written made every other depot and train `catching-up` for a second or two. | The same, unless a depot has it from one that marks its maps. It is then due in 5 s. A backlog whose holder has since lost its disk binds nobody downstream. |
| `Operator` | `accept-loss` for any claim that no disk can meet, unless its holder is a depot. | Claims became targets. | Stricter: never for a target, unless there are clones or old releases. |

## Scripted tests

| old test | it demanded | why it changed | replaced by |
|---|---|---|---|
| `AwaitedUploadsTest`: `soDoesATrain`, `soDoesATrainOnANewDiskButNotOneThatIsNew`, `norDoesARestartMakeItPassForNew`, `norThatItsDepotHadYetToHearOfIt`, `anUploadIsWaitedForThroughAShortOutageOfItsDepot`, `alsoByATrainThatAsksWhileThatDepotsLinkIsBeingReset`, `aRunThatFinishedRestoringElsewhereAsksAfreshWhenItMustRestoreAgain`. `SendingFromSalvageTest`: `aTrainThatIsRestoringWaitsForThem`, `evenThroughResetsAndAtAnotherDepot` | A new or wiped train waits for any upload under way, of writes that it never held. | That stood in for asking who holds its past. It now asks. | `RollCallTest.aWipedTrainWaitsFor...`, `aCallerWhoseContactWasWipedToo...`, and `RollCallAudit` in every run |
| `AwaitedUploadsTest.evenIfTheUploadsLinkIsResetAgainAndAgain` | The same, through resets. | The same. | It now wipes the depot that held those writes. |
| `AwaitedUploadsTest.aTrainThatLeavesIsNotWaitedFor` | A wiped depot stops waiting for a train that leaves. | That was the wrong answer of W22. | `RollCallTest.aWipedDepotWaitsForAnAbsentTrainThatHoldsItsLastWrites`, `retiringTheContactOrAcceptingTheLossEndsTheWait` |
| `RelayedWordTest`, now `TrainWithoutDepotTest`: the eight cases about others' uploads and askings, `norWhileATrainOnTheWayIsBehind`, `butNotWhileTheEngineIsInATunnel`, `unlessThatDepotHasNoOtherAndSoGivesNoWord` | A wiped train that lists no depot waits for a depot's word, and for writes that it never held. | It asks its neighbours. | `aCoachIsRestoredInATunnelOnceItsNeighbourHasAnswered`, `aCoachWaitsForTheUncoupledCoachThatHoldsItsWrites`. The cases about its own past are unchanged. |
| `RestoringTest`: `anEmptyTrainDoesNotTakeTheWordOfADepotThatIsBehind`, `norOfOneThatIsOffline` | It stays `restoring` there. | A level depot serves it, and its roll call covers its past. | `RollCallTest.aWipedTrainAtADepotThatIsBehindHasItsPastAndIsNotCurrent`, `aNewTrainIsServedAtADepotThatIsCutOff`, `aWipedTrainWaitsForADepotOutOfReachThatHoldsItsWrites` |
| `RestoringTest`: `orHasNeverHeardOfOneThatTheAskerLists`, `aHubWaitsForAnAddressThatDoesNotAnswer...`, `emptyDepotsWaitForAnAddress...`. `AwaitedDepotsTest`: `aHubWaitsForAnAddressThough...`, `aNewcomerThatHasOnlyCopiedAStaleDepot...` | A wiped depot waits for an address that has not answered, since a depot that nobody in reach has recorded may be there. | **This is weaker, on purpose.** Replicas wait for members and never for addresses, which ends C39. The case is now among those that cannot be prevented. | `RollCallTest.anAddressThatHasNeverAnsweredHoldsUpNeitherAWipedHubNorItsFleet` |
| `OfflineTest.thatIsNotRestoring` | A hub upgraded from 0.1.0, which saved no names, restores nobody until a sound depot links. | The same: no member has recorded the wiped name. | Nothing. The hub still says `offline` until a depot links. |
| `RestoringTest.aDepotIsRestoringAgainOnceAFellowsLaterMapShowsItsOwnWrites` | A wiped depot is `current` without an absent train's writes, and then restoring again. | It no longer gets that far unaided. | It runs `accept-loss` first. |
| `OfflineTest.aTrainIsCatchingUpWhileItsDepotIsForAFellowThatIsRestoring`. `TrainWithoutDepotTest.aFellowThatStaysRestoring...` | Replicas behind a restoring depot are `catching-up` until its wait ends. | That was the stall of the whole fleet. | `aDepotWhoseOnlyLinkIsToAnEmptyHubIsOfflineUntilThatIsLevel`, and `CURRENT` in the second |
| `NeighboursTest.aFollowerIsCatchingUpWhileItsDepotIsRestoring` | `catching-up` | Its depot is also cut off. | `offline`, which claims less |
| `StatesTest.aTrainStaysCurrentWhileItsDepotOnlyTakesIn...`, `HandshakeStormTest.aDepotIsNotCurrentWhileATrainsAnswerWaitsForItsTurn` | The depot is not `current`. | A train's map is never a target. | They demand `current`. |
| `BacklogMarksTest`, three cases of `BacklogTest` about marks, and the count of marks in `BoundsTest` | A backlog is remembered by deleting files, where not even reserved room can be written. | The marks are deleted. A disk that recorded nothing cannot be told from one that never linked (W3). | `BacklogTest.norDoesATrainForgetOneThatItHeardOfWithItsDiskFull` remains for a full disk. |
| `ForgedRetirementTest`, `RelayedOverdueTest` | What a thief retired as a depot is taken back at its revocation. A thief's `Overdue` is cut to size. | Certificates state roles, and `Overdue` is no longer sent. | `RosterTest.aTrainCanNeitherRetireNorSpeakForADepot` in `sync` |
| `WaysOutTest.aFounderWhoseWordNobodyHasTakenMayFoundTheFleetAgain` | A founder founds while a spoke is away, and again after a clone. | It now waits for that spoke. | `aFounderAndItsCloneDoNotLeaveANewFleetRestoring`, with the same faults and the same end |
| `HandedOutWritesTest.norDoesOneWhileItIsRestoring` | It needs a restoring train. | A new train is now served. | The train is wiped instead. |
| `ParcelsTest.aParkedParcelOutlivesAPowerCut...` | All become `current`, though a contact of the wiped depot is scrapped. | The depot waits for that contact. | It retires the train. |
| `ReplicaMetadataTest.anEarlierReleaseFindsAContact...`, in `sync` | A mark for going back to an earlier release. | An upgraded folder cannot go back. | Nothing |
| `SnapshotChainTest.theUnsentWritesOfDamagedLogs...` | After 15 s two trains' writes are in, and a slower train's are not. | The slower train now finishes within those 15 s too. | The two must be in within the same 15 s, and at that moment the slower is not. |
| `AbsentFellowTest.aScrappedFellowThatIsStillListedIsForgottenToo` | A damaged train stays `restoring` at an offline depot, though it has all its writes back. | A level depot restores it. | `offline`, with the same check of its writes |
| `AwaitedUploadsTest`: `aTrainWaitsForANeighbourThatCanDeliverOnlyThroughADepot`, `aTrainWaitsForItsNeighboursWritesThatItsDamagedLogNames` | The train stays `restoring` for 30 s, since those writes cannot reach it. | They now come as parcels, from the neighbour or from its own outbox. | Renamed. At the step at which it stops restoring, it must show all those writes. |
