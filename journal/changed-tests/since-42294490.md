# Changes to tests since 42294490

## The outside checks, narrowed to the manual

A model that wrote none of the product's code held each excuse of `audit/strict-history` against the manual. Eleven falsified records that the earlier judge passed are now caught, and are kept in `strict_spoilers.py`. One control there has only what the manual allows, and must pass.

| excuse | it allowed | it now allows |
|---|---|---|
| `may_await_ranges` | A 503 until the fleet's next rest, for any scan, and for any update, upload or delete while `restoring`. | A 503 until the train first says `current`, or that it holds what it wants. Before `restoring`, the request must need a range that was added. While `restoring`, it must be a read, a conditional write, or a `keep` write to anything but a kept range. |
| `may_be_fetching` | `outside` for any write, for the rest of the run. | `outside` for a write to an added range, until the change is over. If a later status of that process lacks the range, the write must say so, and must replace nothing. |
| `may_be_blind` | A retried write could remove any value, if its train ever had another scope. | Only a write to a range that the train may have lacked just then. |
| `Model.damaged` | A map was not judged whenever a disk was `restoring`, once its scope had changed or any file of it was damaged. | The same, only during a change of scope, or after damage to the log or the store. |
| `was_damaged` | Any 503, to any read or write, from a replica that had ever been damaged, even on a later disk. Its changes in feeds were not compared with its requests. | A 503 from that disk which says `restoring`, or names a damaged store that we did damage. A write also needs a reason that the manual gives. A change may differ only by `keep` for `latest`, and only with wrong clocks. |
| a counter's conflicts | Any, if the field was ever removed twice. | Only the plain values of writes that had set it. |
| a file's 503 | Any with `Retry-After`. | One that came after the whole timeout, or from a replica that is stopping, restoring or changing its scope. |
| a lost file | Any that had rotted, if any disk was ever replaced. | Only if a depot's or its author's disk was replaced between its upload and the read. |
| `backlogs` | With `--rot`, any 503 to a read. Refused writes were not judged. | A 503 that names the scratch file, from the process whose file we spoilt. A write may get only 507, and only while the disk is full. |

One excuse is still wider than the manual. A 410 passes if any upload to that record may have been lost with disks, since the answer does not say which value it is for.

### Two false alarms of the judge

Runs with many changes of scope failed the earlier judge, and we traced both failures to it. So these two changes are looser.

- **An old copy also changes the scope.** A train that is put back on a copy with other ranges fetches its scope again. The judge did not know, took the emptied store's map for all that the train had ever held, and called a rightly replaced value lost.
- **Places in a feed cannot be compared across a change of scope.** The feed begins again, and then gives writes that the train had held but the earlier feed had not reached. The judge took those for later arrivals. It now compares places only between two resets, and only for trains whose scope changes.

## The new outside checks

A second model read all of the above, and the excuses of the new checks for `replaces`, rules and tablets. It accepted the two looser changes, and found three excuses wider than the manual.

| excuse | what followed |
|---|---|
| A write with `replaces` may get 503 during a refill. | The manual now says so. |
| A tablet's edit may be lost if its depot's disk was ever replaced. | The disk must be replaced before the fleet next rests. |
| A write at any `restoring` new disk is not held to the rules. | It must be an anonymous token's, on an empty disk. An old disk may still take a put to an append-only record that it lacks. |

One later change is looser. A tablet's request that is sent while a disk is being replaced counts as sent to the old disk, so the edit may stay uncertain. The second model had us keep that out of the excuse for lost edits. [The checks' page](../checks/since-42294490.md) has the run that it had failed.

## Others' changes

The model that wrote the outside checks read these diffs, and ran nothing.

| change | verdict |
|---|---|
| `Revert` allows a conflict only after a probe. Simulated clients send `keep` writes outside a scope while `restoring`. `EveryRouteTest` walks history. | They are stricter. |
| `StorageAudit` allows rows outside the scope in slices from before a start. | It is looser, as a narrowed scope needs. It also skips trains whose scope never changed. |
| `StorageAudit` lets a scoped train's log drop another writer's settled write. | It is looser, and matches the manual: a scoped train is no copy. |
| `Nemesis` does not revert a scoped train that is down or changing its scope. | We accept it, but a revert in the middle of a change is untested. |
| `StrandedTrainTest` lets the lost write leave the log first. | The old set-up lives on in two new tests, with a better outcome. |
| `IdempotencyRecordFileTest`, `WebSocketsTest`, `silent_and_surplus_connections`, `StragglersTest`, `MergeModelTest`, `OpenApiIT` and the clients' tests of options | They follow new limits, layouts or calls, and are as strict. |
