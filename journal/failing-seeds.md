# Random seeds that still fail after custody

The suite's 550 fixed seeds pass. Fresh ones do not all pass, and CI draws 100 of them, so about one CI run in three will meet a failure. That is a real bug each time, in the system or in an audit. Do not rerun it away.

| commit | plain | `--revocations` | `--damage` |
|---|---|---|---|
| `9b23a5c0` | 9 of 600 failed | 4 of 200 | 2 of 300 |
| `353a4e9b` | 4 of 1,000 | 2 of 400 | 1 of 500 |

These are the failures on `353a4e9b`. None is fixed. Replay one with `bin/tideline simulate --seeds 1` and its options, on that commit, because any change to the protocol changes how a seed unfolds.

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
