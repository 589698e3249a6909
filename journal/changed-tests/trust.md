# Tests changed with the guards against a stolen train

## `OutboxAudit` missed a parcel

Seed 839532930094, at `353a4e9b`, failed with "an unsettled write is logged without its parcel". The audit was wrong, and the replica was right.
The audit read the outbox only when its size had changed. In that run `accept-loss` saved a copy of one parked parcel and discarded the original in a single step, and both took the same bytes.
Printing the outbox at that step showed 573 bytes before and after, and the parcel of `51ee9356797b872f:1`, which is the write that the audit went on to miss.

The audit now also reads the outbox when its end has moved. It demands all that it did, and looks more often. With only that change the seed is clean.

## Seals replaced signed maps as the proof of a write

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| The forgeries `SELF_SIGNED_MAP` and `BAD_SIGNATURE` | A bad map proves no streamed write. | No map proves a streamed write any more, where a depot could supply it. | The same two maps now precede a snapshot (`SELF_SIGNED_MAP`, `BADLY_SIGNED_MAP`). Streams get `SELF_SEALED`, `BAD_SIGNATURE`, `MOVED_SEAL` and `ALTERED_PART`. A map now counts only after 20 s, so `noForgeryIsTakenByAFleetsOnlyDepot` was added, where it counts at once. |
| `SignedRelayTest.aTrainThatHasLostItsSignedMapsHasThemSignedAgain` | After 15 s at a depot, such a train can carry writes again. | It now can at once. | That case, without the wait, is `…StillProvesTheWritesInItsLog`. The old name now has the train give a snapshot, which still needs the maps. |
| `SignedRelayTest.writesThatNobodySignsFor…` | Without proof the writes wait, the train's own are kept, and `accept-loss` ends the wait. | Losing the maps no longer loses the proof, and the waiver must name the train. | The train loses its certificates instead. Trusting another train must leave the writes waiting, and `acceptingALossLetsInNoForgeryThatIsWaiting` was added. |
| `Forger.awaitRequestForSignature` | The victim asks for a signature. | That request no longer shows that the write is held back. | `requireHeldBack` fails if the victim confirms the write within three heartbeats. |
| The script `thief-alters-signed-writes-at-a-cut-off-depot` | A cut-off depot takes no false contents. It failed. | The bug is gone. | `StolenTrainTest.…TakesNoFalseContents…`, and `StolenKeyTest.aDepotThatLacksAWrite…`. The script became `thief-refills-the-only-depot`, for the case that is left. |
| The script `thiefs-delete-reaches-into-a-tunnel`, without `--latest` | A delete of unused ticks removes nothing. It failed. | The bug is gone. | `StolenKeyTest.aDeleteOfUnusedTicks…`, and the forgery `UNUSED_TICKS`. The script keeps the `latest` case, and now restarts the train in its tunnel, as the proof does. |
| `FeatureLevelTest`, `StolenKeyTest` and the upgrade story | The level becomes 1. | Users and files each took a level. | It must become the newest. |
