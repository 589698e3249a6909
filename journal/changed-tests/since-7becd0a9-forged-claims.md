# Changed tests of forged claims

| test | change | why |
|---|---|---|
| `sent-salvage-gives-way-to-a-forged-snapshot` | It has a new mode, `crash`, which kills the train where the others stop it. That is now the only mode that is expected to fail. | The modes `thief` and `restart` pass since the fix of W46. Their steps are unchanged. |
| `StolenKeyTest.belowLevel1AConfirmedWriteOutlivesASnapshotThatClaimsUnusedTicks` | Its forgery and revocation have moved into a method. | A new test shares them. Its steps are unchanged. |
| `StolenTrainTest.aThiefCannotAnswerARollCallForAnotherTrain` | Its set-up has moved into a method. | Likewise. |
