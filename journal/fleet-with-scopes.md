# The fleet of 2,400 with scopes, and with a cheaper backlog

## The questions for many machines

[The last run](storm-after-the-collapse.md) was bound by the trains' cores. There are two answers to that, and one machine can run neither at the customer's size.

1. Does a fleet of 60 depots and 2,340 scoped trains keep its promises, and how long does its storm take? An earlier design of scopes passed every small test and collapsed at this size, because its parcels flooded the depots. Scoped trains are light, so [`storm-scoped.rig`](../scenarios/storm-scoped.rig) gets 100 machines of 8 cores.
2. How much of a full train's saving on one machine shows in [`storm.rig`](../scenarios/storm.rig), on the same 149 machines as before?

## Full trains

**`storm.rig` keeps every promise for the first time since the collapse. Its median is 11 s, but its p99 is 72 s, against a target of 20.** This is [one run](fleet/storm-2400-4e555bda.html) of `4e555bda`, with TLS and fsync, in two sites 30 ms apart. Each run gets other machines, and all of these had AVX-512, which some of the last run's lacked. So part of the gain may be the machines'.

| | `0424b4a` | `aa419aa1` | `4e555bda` | target |
|---|---|---|---|---|
| seconds to current: median, p99 | 12, 41 | 60, 166 | 11.1, 72 | p99 20 |
| the floor that the links set: median, p99 | | 9.5, 10.6 | 8.0, 9.6 | |
| seconds until own writes are safe: median, p99 | | 1.6, 8.8 | 1.1, 7.1 | p99 3 |
| lag p99 in seconds: calm, storm | 0.6, 1.7 | 1.1, 15 | 0.9, 2.7 | storm 2 |
| seconds for which a depot was not current: median, worst | | 5.7, 57 | 0, 3.9 | |
| cores when calm: a depot, a train | 0.26, 0.07 | 0.55, 0.19 | 0.46, 0.12 | 0.25, 0.07 |
| the median machine's busy share in the storm | about 70% | 84% | 67% | |
| replicas that were identical within the minute | all | 2,398 | all, within 2.2 s | all |

### Where the time goes

| seconds from a train's restored link until | half | 90% | the last |
|---|---|---|---|
| it is linked, and has a verdict | 0.5 | 1.1 | 2.6 |
| its own writes are on a depot | 1.1 | 2.8 | 9.9 |
| it is current | 11.1 | 21.6 | 92.8 |

| the mean return | the quickest 90% | the slowest 10% |
|---|---|---|
| seconds in all | 11.7 | 39.1 |
| of which dialling | 0.6 | 1.0 |
| queued at its depot | 0.03 | 0.07 |
| taking its backlog | 11.0 | 37.6 |
| seconds for which its link was sending | 7.9 | 8.8 |
| its CPU-seconds | 14.8 | 24.3 |
| seconds for which its threads waited for a core, added up | 35 | 151 |
| its machine: busy | 80% | 90% |
| its machine: stolen by the hypervisor | 4.7% | 23% |

**The median train is within 1.4 times its link's floor. The tail belongs to machines that did not get their cores.** Each of the 14 slowest trains was on a machine that was 92 to 93% busy, and lost 24 to 33% of its time to the hypervisor. There a return also cost 26 to 43 CPU-seconds in place of 15, presumably because other guests shared the caches. We count those trains, since the scenario does. Only less work for each write will help them.

| CPU-seconds by thread, from 618 to 738 s | a returning train | a connected train | a depot of the storm |
|---|---|---|---|
| the store and its apply lane | 9.3 | 6.2 | 2.3 |
| committing to the log | 3.5 | 3.1 | 7.0 |
| the JIT compilers | 4.0 | 1.5 | 3.8 |
| the collector | 0.7 | 0.3 | 3.5 |
| the loop | 3.3 | 2.8 | 21.0 |
| sockets and TLS | 1.3 | 0.8 | 20.4 |
| the bulk, live and upkeep lanes | 2.7 | 3.7 | 41.5 |
| all | 26.9 | 20.0 | 105.0 |
| all, at `aa419aa1` | 55.1 | 28.1 | 123.6 |

The gain is from [packed runs](packed-runs.md), which put the flush off, and from [logging blocks as they came](depots-share-of-the-storm.md). This run does not separate them, and a flush that came after 738 s is not in the table.
A machine's eleven connected trains now cost more than its five or six returning ones, so the live stream is the larger part of what is left. Depots still name stragglers too readily: their logs have about 1,900 lines on them.

## Scoped trains

Every train holds 20 lines of the 400, and has one of four links, from 300 down to 5 Mbit/s. Depots' links were not capped. A machine has 24 replicas, so a replica has a third of a core.

**The first run broke promise 4, and its storm was slower than that of full trains.** It is [a run](fleet/storm-scoped-2f26a27a.html) of `2f26a27a`. The median was 134 s and the p99 186 s, against a floor of 27 s at p99, while the machines were half idle. The mean train spent 75 s of 116 in its depot's queue, which ran filtered backlogs one at a time, on under one core. So no two shared a decoding. [That was mended](scopes.md) while the run went on.

Nothing collapsed. The calm cost a depot 0.70 core and a train 0.073, no read showed a hole or a false `current`, and no write was refused. Eighty replicas missed the minute, and 42 of those were never seen to settle, so the report also marks a check of promise 1 as failed. Three of the 42 are depots, whose records we gathered before their machines had finished. One of those had long been a straggler. We did not trace the other 39.

**The second run kept every promise, with a median of 34 s and a p99 of 83 s.** It is [a run](fleet/storm-scoped-2f94b811.html) of `2f94b811`, on as many machines, some of which lacked AVX-512. No train waited in a queue, and all replicas were identical 2.5 s after the last write.

| Mbit/s down and up | trains | median | p99 | floor, p99 | target |
|---|---|---|---|---|---|
| 300 and 100 | 63 | 33 | 78 | 0.4 | 3 |
| 100 and 20 | 188 | 35 | 91 | 1.2 | 4 |
| 20 and 5 | 257 | 34 | 84 | 5.7 | 7 |
| 5 and 1.5 | 132 | 35 | 80 | 23 | 20 |

The other 60 trains had scopes with over 6% of the writes, and a median of 24 to 37 s by class.

**The time does not depend on the link at all, so the limit is the depot's filtering.** A depot of the storm used 270 CPU-seconds in 120 s, of which 139 were in its bulk lane and 32 in the collector. It had a heap of 768 MB and was told that it had four processors, where the railway's have 16. The trains' machines were half idle, and a return cost its train 8 CPU-seconds.
The six slowest trains all ended at depot-7, two of them after their own depot was killed. So the next step is the index of key ranges that [the page on scopes](scopes.md) leaves out, with which a depot would decode only a scope's part of its log.

On the slowest links the floor alone is above the target of 20 s. That floor counts all the bytes that a train received, which include the rig's own probes and the live writes of its long wait. When calm, a depot took 0.74 core and a train 0.08.

## One full train

These runs of `bench catch-up --no-digest` alternated on a quiet machine, and each passed its check of the data.

| | `aee9440a` | `1433c002` |
|---|---|---|
| seconds to current | 7.27, 7.29, 7.05 | 4.63, 4.54, 4.39 |
| the train's CPU-seconds | 28.0, 28.1, 26.6 | 17.3, 16.4, 15.8 |
| the depot's CPU-seconds | 11.3, 12.3, 11.2 | 8.7, 8.6, 8.3 |
| the train's clients' write p99, ms | 42, 42, 48 | 50, 50, 51 |
| their read p99, ms | 12, 15, 15 | 20, 22, 18 |

The return takes 0.62 of the time and 0.59 of the CPU, without the flush that now follows it. **The clients' latencies are worse,** by a fifth for writes and a third for reads. The depot's batch p99 also rose, from 37 to 58 ms to 57 to 67. The later commit has files and counters too, unused, and we did not time those by themselves.
