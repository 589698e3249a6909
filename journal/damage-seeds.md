# Fresh `--damage` seeds

CI failed twice running on random seeds. This page has every batch of `--damage` seeds that we then ran, and the cause of each failure.
Each test that it names was run without its fix, and failed.

## Batches

| commit | first seed | runs | failed |
|---|---|---|---|
| `86d23b63` | 41000000 | about 1,780 | 7: 41000104, 41000122, 41000142, 41000562, 41001492, 41001532, 41001750 |
| `fe9d54b0`, before its rebase | 42000000 | 3,000 | 3: 42000316, 42000344, 42002180 |
| `9b947775`, before its rebase | 43000000 | about 800 | 5: 43000152, 43000202, 43000228, 43000432, 43000452 |
| `9b947775` | 44000000 | 2,899 | 5: 44001896, 44002045, 44004116, 44004813, 44005576 |
| `e991eb38` | 45000000 | 1,336 | 0 |
| `43247663` | 46000000 | 2,163 | 2: 46002801, 46004040 |
| `91efc481` | 47000000 | 2,087 | 9: 47000264, 47000637, 47001476, 47001909, and five through a new audit's bug, which 77161cef fixed |
| `46c43a0b`, with this page's last changes to the simulator | 48000000 | 1,121 | 0 |

From 44000000 on, a batch has only the seeds that leave 0 or 1 when divided by four. So half of its runs have scoped trains, against a quarter of CI's.

## False forks

A replica writes its own writes again if a peer holds ticks of their clock that never left this disk, and has no trace of the writes. We call that evidence a *claim*.
A reverted machine hears a claim, but so does every copy of a running disk, because the original goes on writing. So does the original, if the copy sends first.

| seed | cause | test |
|---|---|---|
| plain 880000298, 730948, 41000104, 41000142 | A claim put every write of the clock in doubt, at every start, for as long as the outbox or the log had it. That included writes that a depot had confirmed, or had shown to be the same. The metadata now keeps what depots have ever confirmed, and only proof of a fork has those written again. | `CopiedDiskTest` |
| 41000142 | Also, a write counted as doubted though the peer had found it superseded, if the peer held only part of the span. | none of its own |
| 42000316 | A claim to 21 ticks put all 46 in doubt. The later ones had not even been sent. | `CopiedDiskTest` |
| 730948, perhaps 42002180 | A damaged replica held its parked writes only against its own store, which has no trace of a write outside its scope. It now asks its depot for a fingerprint from the log first. | `CopiedDiskTest` |
| 43000152, 43000202, 43000228 | A copy that `accept-loss` had made lost its origin when it was held against its record, so the store seemed to lack it. The bug was minutes old, and 39aa4e9a fixed it. The batch's other two failures look the same, and were not traced. | |

What lost, by reasoning alone:

- *Writing nothing again without proof, once the process has restarted.* That ends every false fork, but loses saved writes of a machine that is reverted and then restarts.
- *Going by the saved `confirmed` map.* It falls when a depot lacks something and when the log is damaged, and a depot's includes what only its trains hold.
- *Keeping the new map in the outbox's root.* Each confirmation would cost two more fsyncs. The metadata is saved on those occasions anyway.

**What stays.** A copy's writes that no depot had confirmed to it are still written again, if they have left the peer's log without a trace. [L17](bugs/L17-reverted-machine-reuses-tags.md#with-fingerprints-and-repairs) has the proof.
The audit excuses that case, and it came up in 6 of those 2,899 runs. Tracing them showed two ways to narrow it, and `CopiedDiskTest` has both.
Under steady writes a confirmation took five seconds to reach the metadata, and now takes about one. And one doubted write had the confirmed ones before it written again too.

These parts could still be prevented. They have no script.

- A confirmation of the last second is missing from the copy. It could go into the next commit's frame in the outbox, at no cost in fsyncs.
- A copy decides on the first peer that has no trace, though another peer's log could show the same write (`--counters` 9200589 at `86d23b63`). Waiting for every peer would hold up the repair of a true fork.
- A damaged scoped copy asks its depot's log about a write outside its scope, but not the depot's records.

Any held write that a record seems to lack counts as proof of a fork. So we held every write against its record at every replica, each five seconds, in 660 runs with `--damage` or `--counters` at `9b947775`. None seemed to be lacking. Those runs use the stand-in store.

## Other causes

| seed | cause | test |
|---|---|---|
| 720016175190, 41000562, 41001750 | **A follower never caught up.** Its parent had logged blind writes from a parcel and released the parcel, so it could not prove them, and the follower held the stream back. The follower's watchdog rested for as long as a backlog was due. It now runs while the stream is held, and the follower goes to its depot. | `UnprovenBacklogTest` |
| 880000049, 731392, 41000122 | The simulated store loses one prepared chunk in 50, and its snapshot then ends. A spare store waited 5 s each time. It now asks again at once, unless two snapshots in a row bring no key. | `SpareStoreTest` |
| 730724 | A replica that admits its blind writes holds clients back for 600 ms at a time. Nothing woke the committer afterwards, so a write waited for the next tick too. | `UnsentBlindWritesTest` |
| 41001532, and 74 at `e976db78` | The simulator left a store in use that its replica had given up. [It now replaces every one](changed-tests/damage.md). | |
| 42000344 | A wiped train got its old writes back from its depot in parcels. Its upload left them out, and the depot's last map was older than they were, so they counted as unsent for ever. | `OwnWritesInParcelsTest` |
| 44002045 | **A forgery could be logged.** A replica that has lost settled writes takes unsigned blocks that a signed map covers. It also took any write that lay before a parked parcel of its clock. Here a fetcher took an honest one, could never prove it to its depot, and held up its whole yard. The test has a thief fill such a hole. | `HoleBeforeParcelTest` |
| 44004116 | **`wait_for=peer` succeeded with one copy.** A depot settled a write alone and sent a scoped train its slice. It later took the write for unsettled again, and counted the train's receipt as a copy. | `ScopedReceiptTest` |
| 44001896, 44005576 | A depot had parked a damaged scoped train's writes, and `accept-loss` on the train then freed them there alone. Both said `current`, and the writes stayed hidden elsewhere for ever. The train now says that it is stranded, which names `accept-loss` on the depot. Uploading the freed parcels would spare the operator that step, but an offer cannot name a second parcel for the same ticks. | `StrandedWriterTest` |
| 44004813 | An offer lists every unsettled clock. With some hundreds, the list alone made each receipt late, so offers shrank to one parcel and fell behind the writes. The parcels now get at least as many bytes as the lists. | `ManyClocksTest` |
| 46002801 | A depot put off a snapshot for ever, for parcels that it had reissued after `accept-loss` and therefore declined. The simulated operator then ran `accept-loss` on a depot beyond it, which said `current` without those writes. `FreshnessAudit` does not excuse an operator's word, and we left it so. | `SnapshotAfterReissueTest` |
| 46004040 | A scoped train said `stranded` after 15 s, while a current depot was still waiting to take a full train's snapshot. It now waits 27 s. A snapshot that takes long still outlasts that, and only the wording of the status covers it. | `StrandedWriterTest` |

## Not fixed

| seed | what the trace shows |
|---|---|
| 41001492 | No recovery within a minute under load. The depot's log of 20 kB holds about eight seconds of writes. Each of a train's transfers loses a prepared chunk, needs a second pass and takes ten seconds. |
| 730744 | Likewise. A depot's source has a log of 3 kB, so the depot keeps installing snapshots, and each puts its trains below its cutoff. The audit excuses that only if the depot itself lags at the last instant. |
| 47000264 | The same as 730744. |
| 47000637 | No recovery within a minute under load. Three trains were still taking long backlogs, at about six writes a message and eight messages a second. |
| 47001909 | A rolled-back depot that speaks the previous version stays `restoring`, though it holds every write. Its roll call waits for the trains of a depot that has a live clone. We did not trace why. |
