# Tests that changed with the ranks of blind writes

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `BlindStampsTest.aWriteWithoutItsStampCountsAsUnsentUntilTheRefillHasEnded` | While a stamp is far ahead, a blind write stays at its writer and counts as unsent. | No parcel is held back any more. | `aDepotRaisesABlindWriteBeforeTheRefillHasEnded`, with the same faults and times. The depot must show the write above the value from ahead while the train still restores. |
| `StampAudit`, for writes outside a scope | Exactly one above the highest stamp, while that is far ahead. | That rule lost writes. | Exactly the writer's own time. `WritesOutsideScopeTest` demands that such a write still outranks its record. `RaisedRankCheck` demands the same at the end of every random run, for each cause that no other write has removed. With raising taken out, 2 of 120 seeds failed it. |
| `StampAudit`, for all writes | A write follows any stamp that is under a minute ahead. | The threshold is one second once substamps are allowed. | The same exact rank at the new threshold. A delete of a clock that is known to be fast must also have a substamp. |
| `audit/known/write-outside-a-scope-inherits-a-wrong-clock` | It was expected to fail. | It passes, unchanged. | `WritesOutsideScopeTest.aStampFromFarAheadInAnotherRecordMakesNoWriteOutsideTheScopeHideALaterOne`. |
| `lab/planted/stamp-from-far-ahead-spreads.patch` | The simulator catches a stamp that spreads. | A method was renamed. | The same patch. |
| `CounterTraffic` | It excused every blind reset of a total that had grown unseen. | That is fixed while the log has the increments. | It excuses one only after an accepted loss, or if an early holder was down or had cut unseen writes from its log. With the fix taken out, 1 of 120 seeds failed. |
