# Tests changed with the spare store and blind writes

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `StoreReplacementTest.peersThatHoldItAllOnlyBetweenThemAreEnough` | A depot gives up its store once two trains hold everything between them, and not before. | It hung the depot's bulk lane, so that none of its snapshots ended. The depot now needs that lane to fill its spare store. | The same test and assertions. From the damage on, the lane runs and the depot's snapshots fail at a bad block. |
| `StoreFaultTest.aLatestWriteOutranks…` | A blind write outranks its record's stamp. | Its second assertion had been cut. | That assertion is back: the stamp spoils no other record. |
| `BlindTwinTest` | No removal takes a value that the twin keeps. | Removals may now use the log. | The same histories with and without the log, and a new test that none is left in a field that nobody else wrote. |
| `audit/known/replaced-value-stays-as-a-conflict` | No conflict is left when another field changed. | That passes now, and is its `--control`. | The script waits until the other write has left the log. |
| `audit/known/train-gives-up-its-store-on-a-one-way-link` | A train that is not heard goes on serving. | It passes now. | `SpareStoreTest.aLinkOnWhichTheTrainIsNotHeard…` |
| The simulator's store | Staging a snapshot took no room. | A transfer can now do without its spool. | Such a transfer needs room for its chunks. `SnapshotRoomTest`'s old cases are unchanged. |
| `StampAudit` | Each write has exactly one allowed stamp. | The rule after a stamp from far ahead has changed. | The same check, with its own arithmetic for the new rule. |
