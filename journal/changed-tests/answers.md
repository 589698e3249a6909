# Tests that changed with the fixes of wrong answers

Nobody else has judged these yet.

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `ReplacementTest.anEmptyDepotTakesWritesBeforeItHasLinked` | No other replica ever leaves `current`, though the empty depot took writes while it was cut off. | That demands `current` without what a depot held as its link came up, which promise 3 forbids. | Two cases. `clientsWriteToAnEmptyDepot…` makes the old demand of a depot whose peers answer. In `writesThatAnEmptyDepotTookWhileCutOff…` the others must have the writes and be `current` within 2 s, and are then held to the old demand. `ReplacementIT` is unchanged. |
| `BacklogDatesTest.theGraceForTheFirstMap…` | `catching-up` once the grace has passed. | There is no grace. | Stricter: `catching-up` at every step for 30 s from the handshake. |
| `StateAudit`, a first map | It was due in 5 s if a restoring depot called its writes young. | Likewise. | Stricter: it is always due at once. |
| `ContractorTest.onlyTheUsers…` | A removed user is refused within a minute. | The list now comes first. | Stricter: refused as soon as `wait_for` passes. |

## The open rejections of [the third verdicts](verdicts-3.md)

| rejection | now |
|---|---|
| The operator wipes a stranded train on its own word. | The run fails unless some depot holds or keeps each of the train's own parcels. Four of 350 runs with scopes had a stranded train, and passed. The last check for lost writes is still off once an operator has stepped in, since `accept-loss` gives those writes new tags. |
| Nothing runs `--store --counters`. | `StoreRunIT` runs eight fixed seeds. |
| `synced-while-only-copies-wait-in-salvage` | `SalvageCommandIT.untilSyncedFails…` runs the command on a real train with a write that is gone. |
| `depot-refuses-a-trains-only-copies`, in the mode `typo` | `AbsentFellowTest.aTrainsOnlyCopiesReachEveryDepot…`. It retires the lost names first, as the runbook now says. |
| `one-peer-fills-a-depots-heap` | `HugeFramesIT`: the same 100 frames, at a real depot with a heap of 256 MB. It has no TLS. |
| `stolen-train-delays-its-revocation` | `StolenKeyTest.aFlood…`: the same 150 links, lists and 45 s. It does not try a write on a link from before the revocation. |
| `made-up-clocks-end-all-links-for-ever`, below feature level 1 | **Still no test.** The fault stands, and the known issues name it. |
