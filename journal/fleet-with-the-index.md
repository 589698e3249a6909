# The fleet of 2,400 with the index of key ranges, and with cheaper live streams

## The questions for many machines

[The last runs](fleet-with-scopes.md) left two limits, and one machine can show neither at the customer's size.

1. The scoped storm was bound by its depots' filtering. With the index of key ranges, is it bound by the trains' links? [`storm-scoped.rig`](../scenarios/storm-scoped.rig) gets the same 100 machines of 8 cores.
2. In the full storm, a machine's connected trains cost more than its returning ones. How much of their saving shows in [`storm.rig`](../scenarios/storm.rig), on the same 149 machines?

## Full trains

**`storm.rig` kept every promise for the second time. Its depots are much steadier, but its trains are no quicker: the median is 12 s and the p99 65 s, against a target of 20.** This is [one run](fleet/storm-2400-4f16a9b0.html) of `4f16a9b0`. Each run gets other machines, so differences of a tenth mean nothing.

| | `4e555bda` | `4f16a9b0` | target |
|---|---|---|---|
| seconds to current: median, nine in ten, p99 | 11.1, 22, 72 | 12.4, 27, 65 | p99 20 |
| the floor that the links set, p99 | 9.6 | 9.4 | |
| seconds until own writes are safe: median, p99 | 1.1, 7.1 | 1.3, 8.0 | p99 3 |
| lag p99 in seconds: calm, storm | 0.9, 2.7 | 1.5, 2.7 | storm 2 |
| the longest that a depot was not current, in seconds | 3.9 | 1.4 | |
| lines on stragglers in the depots' logs | about 1,900 | 71 | |
| cores when calm: a depot, a train | 0.46, 0.12 | 0.46, 0.11 | 0.25, 0.07 |
| the median machine's busy share in the storm | 67% | 67% | |

The calm lag rose, as [the longer rest between live batches](calm-train.md) should make it, though by more than the 0.2 s that one machine had shown. No depot heard more than 75 verdicts from depots, so the restarting streams of [an earlier run](depots-share-of-the-storm.md#what-a-fleet-of-2400-showed-afterwards) did not recur.

**The tail still belongs to machines that did not get their cores.** Each of the 14 slowest trains was on one that was 88 to 93% busy, and lost 13 to 30% of its time to the hypervisor. A return cost 28 CPU-seconds among the slowest tenth, and 17 among the rest.

| CPU-seconds of the whole process, from 618 to 738 s | how many on a machine | each |
|---|---|---|
| a returning train | 4.7 | 42 |
| a connected train | 11 | 24 |
| a depot of the storm | 0.1 | 114 |
| the rig | 1 | 44 |

These count threads that have ended, so they cannot be held against [the last run's table](fleet-with-scopes.md#where-the-time-goes), which is by thread. Two things stand out.

- **A connected train took 0.20 core during the storm, against 0.11 just before it.** The returning trains' uploads add only about a seventh to its writes in that time. We suppose that the rest is the store's first flush, which every train reaches after about as long, and cores that are slower when full. We did not separate them. [Both guesses were wrong](flushes-in-a-storm.md).
- **A returning train spent 42 CPU-seconds, of which only 17 to 28 came before `current`.** So work that one train has put off competes with the returns of others on its machine. Real trains have cores of their own, and would not meet that.

We had guessed that the rig's own process took a third of a machine's busy time. It is under a tenth.

## Scoped trains

**The median halved, to 16 s, but the p99 rose from 83 s to 130, and the run has no complete verdict.** This is [one run](fleet/storm-scoped-a4e13ddc.html) of `a4e13ddc`. Each run gets other machines, and these lost more time to their hypervisor: 11% for the mean return.

| Mbit/s down and up | trains | median | before | p99 | before | floor, p99 | target |
|---|---|---|---|---|---|---|---|
| 300 and 100 | 65 | 15 | 33 | 132 | 78 | 0.4 | 3 |
| 100 and 20 | 184 | 13 | 35 | 123 | 91 | 1.2 | 4 |
| 20 and 5 | 251 | 11 | 34 | 134 | 84 | 5.8 | 7 |
| 5 and 1.5 | 119 | 21 | 35 | 132 | 80 | 27 | 20 |

The other 81 trains had scopes with over 6% of the writes. Nine trains in ten were current within 68 s.

**The depots are still the limit.** All of the 14 slowest trains were at `depot-16`, whose machine lost 45% of its time to the hypervisor, the most of the storm's 18. They became current only after the fleet had stopped writing. So a depot that is short of cores does not just finish late. It can fail to finish at all, while its trains' other depots have cores to spare. It quotes no queue, so none of them moved.

| CPU-seconds from 618 to 738 s | a depot of the storm | before | another depot |
|---|---|---|---|
| the bulk lane, which filters backlogs and makes the index | 98 | 139 | 35 |
| the live lane | 28 | | 34 |
| the collector | 13 | 32 | 7 |
| all | 212 | 270 | 156 |

The other depots' column shows how much is not the storm's: they took 1.3 cores then, and 0.7 before it. That is the time at which the store first flushes and the machines are fullest. The rig itself took 0.4 core of each machine. [The index's own page](range-index.md) has the profiles.

**The report marks promises 1 and 4 as broken, because we stopped two machines too early.** After the last write, each depot exports the scope of each of its trains for the comparison. Two were still in that phase after 200 s, and we needed the machines' budget for the next run. So `depot-36` and `depot-39` have no final record, and 39 trains have nothing to be compared with. We did not show that those two depots had settled. The other 2,398 replicas had every last write within 17 s, the other comparisons were equal, and no read showed a hole or a false `current`.

Before this run we wasted six minutes of the machines, by giving the rig a start time that had already passed.

## One full train

**A return seemed to have become about an eighth slower, which was noise.** These runs of `bench catch-up --no-digest` alternated on a quiet machine, and each passed its check of the data. That machine grew quicker from run to run, but the later commit was slower than both of its neighbours each time that it had two.

| | `42294490` | `2013915a` |
|---|---|---|
| seconds to current | 4.87, 4.48, 4.37 | 5.75, 5.08, 4.75 |
| the train's CPU-seconds | 18.1, 16.4, 15.8 | 21.5, 18.6, 17.6 |
| the depot's CPU-seconds | 10.3, 9.5, 8.3 | 12.4, 10.4, 9.8 |
| the train's clients' write p99, ms | 75, 71, 52 | 76, 64, 64 |
| their read p99, ms | 23, 44, 17 | 23, 24, 22 |

The mean return in the storm also took 17.2 CPU-seconds among the quickest nine tenths, against 14.8 before, though on other machines. We tried to bisect this on a busy machine, where single runs took 8 to 19 s and showed nothing. The commits to time on a quiet one are `89d131e1` (the live stream and the scrub), `27a19046` (rules, which changed `Key`) and `dcbce1ed` (scans, waking readers, and the start-up caches).

**More runs showed that there is no such slowing.** Four builds took turns on a quiet machine, five times each, under one build of the benchmark. Each run passed its check of the data.

| | seconds to current | median | the train's CPU-seconds, median |
|---|---|---|---|
| `42294490` | 4.55, 4.44, 4.98, 4.67, 4.72 | 4.67 | 17.1 |
| `89d131e1` | 4.63, 4.92, 4.94, 4.69, 4.25 | 4.69 | 17.1 |
| `dcbce1ed` | 4.52, 4.99, 4.96, 4.80, 4.56 | 4.80 | 17.5 |
| `df9984c0`, with a trace of slow calls | 4.18, 4.46, 5.02, 4.44, 4.64 | 4.46 | 16.7 |

One build's runs differ by up to a fifth, so three pairs could not show an eighth. Our first suspect was the new limit for large blocks, but a backlog's blocks unpack to 9 MB, far above both limits.
