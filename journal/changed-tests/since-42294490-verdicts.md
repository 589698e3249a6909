# A second judge's verdicts on tests changed since 42294490

A model that wrote none of the code or tests made these verdicts, by reading the changes up to ead1b084 beside the manual. It ran no test and no fleet. [The changes to the outside checks](since-42294490.md) have their own page.

## Excuses that were wider than the manual

| excuse | what was too wide | what it needs |
|---|---|---|
| A 503 for a write with `replaces` during a refill | The manual named only conditional writes. | A phrase in `docs/disk-faults.md`. |
| A tablet's lost edit | It passed if its depot's disk was replaced at any later time. | The disk must be replaced before the fleet next rests. A request to a dead depot saved nothing, and must excuse no loss. |
| `may_lack_rules` | It covered users' tokens and old disks, and any status in place of a 421. | An anonymous token and an empty disk, except for a put to an append-only collection. |

All of these were mended by f6634d6d. A third model read the result: the manual now names `replaces`, `may_be_lost` needs a disk that was replaced before the next rest and leaves out a dead depot, and `may_lack_rules` needs a wiped disk.

## Looser, and accepted

- `may_await_ranges` and `may_be_fetching` are within `docs/scopes.md`, apart from `replaces`. The first no longer demands the word "scope" in a 503, which the manual does not promise.
- An old copy counts as a change of scope, and a feed's places are compared only between resets. The manual says that a backup restores to its own scope, and that feeds get a `reset`.
- `StorageAudit` allows outside rows in slices from before a start, even if the scope never changed. It also lets a scoped train drop another writer's settled write, since such a train is no copy.
- The simulator reverts no scoped train that is down or changing its scope, so those cases are untested.
- The clients' option tests excuse history's `after`, and the calls that only an offline copy makes.
- `theScrubReadsOnlyWhatIsFlushed` went with the method that it tested.
- `CrewPageIT`, `TabsIT` and the other tests of the old crews' page went with that page. The new application has one test. We found no successors for very large integers, odd values, or what it says on a silent link.

## As strict, or stricter

These are the other changes to `audit/strict-history`, the limits on subscribers, `Revert`, `Clients`, `Convergence`, the large random fleets, `StrandedTrainTest`, `StragglersTest`, `RangeIndexTest`, `MergeModelTest`, `EveryRouteTest`, `IdempotencyRecordFileTest`, `OldFoldersTest`, `OpenApiIT` and the tablet's full store.

`.ci/run` still runs everything. We replaced its seven steps with stubs, left out the network namespace, and failed each step in turn. Each failure failed the run, including those in the background. A run that times out loses the background's log.
