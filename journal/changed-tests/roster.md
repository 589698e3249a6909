# Tests changed with the signed roster and the wider roll call

The first five follow from one decision. A known name on a lost disk again waits for a listed address at which no member is known to have answered, since [the alternative is a wrong answer](../bugs/W24-replaced-depot-takes-the-word-of-an-offline-fellow.md). Each now demands a delay where it demanded none, and none allows any other replica to be held up.

| old test | it demanded | now |
|---|---|---|
| `RollCallTest.anAddressThatHasNeverAnsweredHoldsUpNeitherAWipedHubNorItsFleet` | The hub and its spoke become `current`. | `aMistypedAddressHoldsUpOnlyTheReads…`: the hub holds everything, the spoke and a new train become `current`, the hub's only wait names the address, and taking that out ends it. |
| `AwaitedDepotsTest.anAddressThatNeverAnswersIsNotWaitedFor…` | The wiped depot becomes `current`. | `acceptingTheLossEndsTheWait…`: the same faults, the others stay `current`, and `accept-loss` ends the one wait. |
| `RollCallAmidFaultsTest.aTrainRefillsEveryDepotThoughOneLists…` | All three become `current`. | The other depot and the train do. The depot with the address holds everything, and is `current` once that is taken out. |
| `WaysOutTest.threeWipedDepotsOfARing…` | All four become `current` with one link still cut. | Three do. The fourth holds everything and waits only for the address of the cut link, which it cannot put a name to across an old depot. It needs no operator once that link is back. |
| The history check's D69 | A dead `--peer` keeps nobody `restoring`. | Its operator takes the address out, but only on a replica whose sole wait is a roll call that names it. |

These changed for other reasons.

| old test | why it changed | now |
|---|---|---|
| `RollCallTest.aNeighbourThatIsNotListedIsNoLongerAsked…` | The absent neighbour still listed the train, so the two could have met again in a tunnel. Not asking it was W24. | `aNeighbourThatNoLongerListsTheTrain…`: the neighbour first drops that setting. |
| `RollCallTest.aWipedTrainWaitsAtACutOffDepot…` | The wait for "a depot that is not cut off" is gone. | It demands the wait for the very depot that holds the writes. |
| `OfflineTest.andThatItHadOneUnderTheFirstRelease…` | Its set-up replaced the hub's metadata by that of 0.1.0, while the train kept a roster with the hub's later disk. The hub now hears of that from the train, and rightly holds a roll call. | The train's metadata is replaced too. The faults and assertions are the same. |
| The last assertion of `RosterTest.aTrainCanNeitherRetireNorSpeakForADepot` | It checked a filter of depots' answers, which signatures replace. | `ForgedRosterTest`, for any member's answer. |
| `RollCallAudit` | It seldom applied. | It is stricter: damage, revocations and old trains no longer turn it off. |
