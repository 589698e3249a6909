# Random seeds that still fail

CI's 550 fixed plain, `--revocations` and `--files` seeds pass on `4858009b`, and reach their milestones. Any change to the protocol changes how every seed unfolds, so run them all again after one. Replay a failure with `bin/tideline simulate --seeds 1` and its options, on the commit named.

Fresh seeds do not all pass. About one in 500 failed in the batches below, and CI draws 170, so expect up to one CI run in three to meet a failure. That is a real bug each time, in the system or in an audit. Do not rerun it away.

## Rates

Each batch mixed plain, `--revocations` and `--files` seeds as 3 to 2 to 2. A harsh batch took mostly seeds with the highest rate of faults. [Forks](fork-seeds.md#figures) and [damage](damage-seeds.md#batches) have their own tables.

| commit | seeds from | harsh | runs | failed |
|---|---|---|---|---|
| `86d23b63` | 64000000 | no | 2,836 | 2 |
| about `03b2bdcb` | 65000000 | yes | 2,472 | 4 |
| `1beb984b` | 66000000 | yes | 2,489 | 9, five with one cause |
| `0f4a1f98` | 67000000 | yes | 2,092 | 2 |
| `43dd915c` | 68000000 | yes | 1,058 | 1 |
| `5420d642` | 69000000 | yes | 321 | 1 |
| `77198f30` with `5510d450` | 70000000 | yes | 2,664 | 6 |
| `0269686f` with `9c48de9b` | 71000000 | yes | 355 | 3, all from one bug in a new audit |
| `4858009b` | 72000000 | no | 296 | 0 |

A few short batches before these were not counted, and found one failure. **The rate did not measurably fall,** though [most of these causes are fixed](seed-causes.md#the-fourth-round). Nearly every failure had a cause of its own, and the protocol kept changing.

## Open

| commit | options | what happens |
|---|---|---|
| `1beb984b` | `--seed 66000896` | **A lost value** in a field that both sets of a fork wrote. A stream continued one set with the rest of the other before any comparison ([L17](bugs/L17-reverted-machine-reuses-tags.md#what-is-left-today)). |
| `77198f30` with `5510d450` | `--files --seed 70009320` | **The same,** at a depot that never sent a fingerprint of the shorter set. It had been paused, its syncs were failing, and its log held 3,000 bytes. |
| likewise | `--files --seed 70010208` | **The same,** at the reverted train itself. It had installed a snapshot, and then admitted the rest of its first set from a neighbour's parcels. |
| likewise | `--files --seed 70005629` | A train keeps a damaged copy of a file that the depots have reclaimed, so nobody can mend it. An operator must [delete it](../docs/files.md). A train that holds every record could do that itself. |
| likewise | `--revocations --seed 70009344` | A write is shown before its causes, after `accept-loss`. The audit is at fault: the parcel was parked in the 10 ms between the command and its effect, so `OutboxAudit` had not excused it. |
| `77198f30` | `--counters --seed 9200210` | **A fork's set is lost.** [Another page](fork-seeds.md#figures) has more on this and the next two. |
| likewise | `--reverts --seed 9100449` | **Depots differ for good.** |
| likewise | `--reverts --seed 9100128` | A copy is shown before its causes. |
| just before `366f274f` | `--reverts --seed 7700926` | **A lost value** in a field that both sets of a fork wrote. They met before any comparison. It is one of 3 failures in 1,300 runs. |
| likewise | `--reverts --seed 7700130` | The fleet does not fall quiet. |
| likewise | `--reverts --seed 7700348` | A stall, which 36ee8d1c probably fixed. |
| `33abb88d` | `--reverts --seed 176` | Replicas differ, in a fleet with scoped trains. It has not been traced. |

[Some with `--damage`](damage-seeds.md#not-fixed) are open too.

[Some earlier ones](seed-causes.md#not-fixed) were never explained or fixed. The rest of this page is history, and [another](seed-causes.md) has the causes that were found.

## After custody

| commit | plain | `--revocations` | `--damage` |
|---|---|---|---|
| `9b23a5c0` | 9 of 600 failed | 4 of 200 | 2 of 300 |
| `353a4e9b` | 4 of 1,000 | 2 of 400 | 1 of 500 |

These are the failures on `353a4e9b`. All seven have since been fixed.

| options | what the audit says |
|---|---|
| `--seed 839532930206` | A train says `current`, but lacks its depot's backlog. |
| `--seed 839532930575` | The same. |
| `--revocations --seed 553668762410` | The same. |
| `--revocations --seed 553668762432` | A depot says `current`, but lacks an overdue write. |
| `--seed 839532930094` | A depot logs an unsettled write without its parcel. |
| `--damage --seed 656377495581` | A tag names a second write. |
| `--seed 839532930109` | Not every replica is `current` a minute after healing. |

The first has a cause, found from its trace and by reading. A target is dated by its depot's `Standing`, which follows the handshake's map. Here the link broke between the two, so the target took the date in the train's empty roster.
Another depot then brought an entry that was newer than that, though older than the map, and the target lapsed. The date belongs in the handshake. Using the train's wall clock instead would swap the wrong answer for a stall whenever that clock is ahead, so it was not done.
In the next two, `Standing` had crossed, and the train then left for a depot that could serve it sooner. That is where to look.

Because seeds shift, a seed that passes after a fix proves little. Several of the last fixes have only that evidence, and need a scripted test.
A clean seed also proves less than it seems to. The simulated operator may run `accept-loss` any number of times, and each run restarts the minute: see [the verdicts](changed-tests/verdicts.md).

## Reverted machines

[Later work](fork-sets.md) has made these runs harder and changed how every seed unfolds. It has the present rate, and L17 has the causes.

On `b73af41f`, 4 of 450 fresh `--reverts` seeds left replicas different, and [two of those are fixed](fork-repair.md#wrong-guesses). These two are not. The scrub is off in both, and every replica holds the same tags.

| options | what is missing at depot-1 |
|---|---|
| `--reverts --seed 700125` | Two writes of a train's first set. The fleet reclaims after 10 s, and its depot and both trains crash repeatedly. |
| `--reverts --seed 700219` | One write of a train's second set. The sets reached different depots, which then repaired four records. Nothing is reclaimed. |

## After the fixes

On `0a6d424c`, 7 of 3,300 fresh seeds failed. [The six that were listed here are fixed](seed-causes.md#the-second-round), two of them by 727b961a. These involve reverted machines.

| commit | options | what the audit says |
|---|---|---|
| `1c2eb04d` | `--reverts --seed 779000520`, `779000185`, `779000368`, `779000384`, `779000581` | A reverted machine's writes are not all shown. |
| `1c2eb04d` | `--revocations --seed 779000324`, `779000351`, `779000464` | The same. |
| `268bfb72` | `--reverts --seed 37` | Replicas differ. |

On `dd6db70b`, 3 of 2,250 fresh seeds failed, all with `--damage`. [One is not fixed](seed-causes.md#not-fixed).

## Seen last, and not traced

| commit | options | what the audit says |
|---|---|---|
| `a688ac0d` | `--damage --seed 720016175196` | A roll call stalls. |
| `e350e61d` | `--reverts --seed 405034596628` | An unsettled write is logged without its parcel. It passes at `7673cef8`, perhaps through `9b846370`, or only because it shifted. |
