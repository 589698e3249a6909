# Tests changed with origins

| old test | what it demanded | why it changed | what replaces it |
|---|---|---|---|
| `twins.test.ts` | The tablet removes exactly one of two standing twins, whichever receipts were repeated. | The tablet removes nothing now. The merge rules leave one twin. | `TwinRulesTest` holds that rule to a definition. In `offline.test.ts`, "an edit that two replicas saved is one value…" demands one value and no conflict on real processes, with the tablet closed. `offline-faults.test.ts` is unchanged. |
| `ReceiptsTest.removingAValueLeavesTheRest…` | `DELETE …/values` removes single values. | The route is deleted. It was never released. | Nothing. `EveryRouteTest` loses its exception for that route. |
| `RandomHistory` | | It can now make twins. | It does so only when asked, so `ProjectionStateTest` draws the histories that it drew before. |
