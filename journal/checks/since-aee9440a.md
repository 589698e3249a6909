# The promise checks since aee9440a

A model that wrote none of the product's code ran these on real processes, once each. They had four cores of a machine whose load was 30 to 170 on 32 cores. The new promises begin at D92 in [the list](../../audit/history/PROMISES.md).

## What they found

- [N781](../bugs/N781-damaged-scoped-train-erases-an-outside-value.md): a damaged scoped train erased values outside its scope. It is mended.
- [N780](../bugs/N780-salvaged-users-stop-a-trains-import.md): a train refused its own salvage in a fleet with users. It is mended.
- [N782](../bugs/N782-stranded-train-stays-restoring.md): the manual's steps left a stranded train `restoring`. The manual is mended.
- A scoped train died of a slice with no rows, within seconds and with no fault. The simulated store had hidden that. 0f6465ee mended it.
- An update with only `$set` was saved outside a scope, where it added to a counter. It gets 421 from 2f26a27a on.
- A read that met a damaged scratch file got a bare 500. It gets 503 from ed2716e1 on.

## What had not been run on aee9440a

All had TLS, and all passed.

| check | faults | writes | power cuts | full disks |
|---|---|---|---|---|
| `strict-history/run` | plain, power, full | 10,750 | 8 | 4 |
| `check-history` | `known`, and damaged and lost outboxes | 13,426 | 4 | 7 |
| `check-history` | `known`, and mostly power and full | 16,862 | 16 | 14 |
| `check-exactly` | its usual ones | 14,564 | 9 | 23 |
| `strict-history/run`, with neighbours | power, full, disks | 10,889 | 9 | 3 |
| `strict-history/applications`, with users | plain, power, full | | 4 | 6 |
| the same, with short retention | power, full, disks | | 7 | 8 |

`check-the-rest tls` passed too.

## How the new features are judged

An abandoned tree had checkers for scopes, counters and files in `check-history`. We carried their rules into `strict-history` instead, because its model already knows what each write surely followed, and because a write outside a scope now replaces nothing. So these features have one judge, where records have two.

`--spoil` falsified clean records in 18 new ways: nine for scopes, five for counters and four for files. The right rule caught each.

## While the features were built

These are runs of `strict-history/run`, with 9,000 to 18,000 writes each, and TLS unless the row says otherwise. A branch is the author's, shortly before it landed.

| commit | with | faults | result |
|---|---|---|---|
| ba2aa866 | scopes | none | **It failed,** with the empty slice. With that one line mended, it passed. |
| the same, mended | scopes | plain, disks; and plain, transfers, power, short retention | **Both failed,** only because the scrub compared records outside the scope. 718a41ef mended that. |
| 0f6465ee | scopes | plain, damage, disks | **It failed,** with N781, the scrub's alarm and the first limit below. |
| 4ea364fe | scopes | plain, transfers, power, full | It passed. |
| a branch | counters | plain, disks; plain, damage; and plain, power, transfers | All three passed. |
| a branch | files | plain, disks, power | It passed. |
| 8d967f72 | scopes, counters | plain, disks, transfers, in a chain | **It failed,** with the `$set`. |
| e92843dd | scopes, counters | plain, disks, full; and plain, power without TLS | Both passed. |
| e92843dd | counters | plain, damage, with neighbours | It passed. |
| e92843dd | | plain, disks, upgrading from 7f750409 | It passed. |
| e421c8eb | all three | plain, power, rotting files | It passed. |
| e421c8eb | files | plain, disks, full, with neighbours | It passed. |
| 98c22e9b | scopes | plain, damage | It passed. |
| 98c22e9b | scopes, and counters or files | plain, changes of scope; and those with disks and power | Both passed. |

`applications --scoped` passed on 0f6465ee, and `check-exactly` on 560e7e90. `backlogs` passed on 4ea364fe, with faults that struck beside a scratch file. With `--rot` it failed on 8d967f72, with the 500, and passed on 98c22e9b. We never ran its `--spoil`.

We also sent about 300 requests by hand, many with bad input. They covered the three features, their commands, and a user who tries to reach a file by its hash. None got a wrong answer.

## Three failures that we left standing

We changed no check for these.

- **A replaced value stayed as a conflict** (0f6465ee). A damaged train wrote blind, and another replica changed the record before that write was admitted. [The failure model](../../docs/failure-model.md) lists this, and the strict judge does not excuse it.
- **A wiped depot stayed `restoring`** (`check-history --seed 104 --with known,damage-outbox,lose-outbox`, on 560e7e90). It listed a dead address, and its status said so. D69 and the known issues allow that, but the checker's operator never takes the address out. All other rules held.
- **The upgrade story missed its times** (`--story upgrade --seed 105`, on 560e7e90). D59 and D61 broke while the first depot was upgraded. It shared four cores with another fleet of nine, at a load of 320. Issuing one certificate took 72 s, and the replicas that lagged were still of 0.4.0. No write was lost, and no answer was wrong. We did not run it again.

## On the last code

All had TLS. "All three" are scopes, counters and files.

| commit | check | result |
|---|---|---|
| 617f013b | `check-bad-depots`, an upgrade of 24 replicas from 7f750409, depots first | It passed, and kept all 12,448 batches. |
| 83b406eb | The same, trains first | It passed, and kept all 12,441 batches. |
| 83b406eb | `strict-history/run` with all three: plain, disks, power, full | It passed. |
| 83b406eb | `applications --scoped`: plain, disks, power | It passed. |
| 2607ad2f | `strict-history/run` with all three: plain, disks, changes of scope | It passed. Damage was allowed, and none was drawn. |
| 2607ad2f | `check-history --seed 107 --with known,damage-outbox,lose-outbox` | It passed. We had begun it without `dead-peer`, and stopped that after seconds, because it left out the fault that had failed. |
| 2f94b811 | `strict-history/run` with all three: plain, damage, power | It passed. Replaced disks were allowed, and none was drawn. |

In both upgrades, eleven or twelve depots were named stragglers at some time. The 24 replicas shared four cores, and we did not trace that.

## What was not run

- The new features ran on five or six replicas with small data, and never with wrong clocks, reverted machines or PostgreSQL.
- No fleet had more depots than `--file-copies`, so the choice of a file's keepers was not checked. No file was over 3 MB.
- No scoped train had a gap long enough for a trimmed range snapshot, unless the log was gone.
- No fleet began to use the new features during or after an upgrade.
- The bad-depot phases of `check-bad-depots` and most scripts of `audit/known` did not run.
