# Looking for another quarter in the ten-minute catch-up

**The problem.** A train on four cores should take 18 million writes 1.25 times as fast as it did at `0424b4a`. **We did not get there**, and kept none of the changes below.
[Run alternately](benchmark-history.md#against-0424b4a), the medians are 6.57 s then and 6.82 s now, which is within the noise. [A second attempt](#a-second-attempt) ended at 6.84 and 6.79.

## Where the time goes

One run of `bench catch-up` at `62efa03` under async-profiler took 5.05 s, and the first write was logged after 0.45 s of that. From then on all four cores are full, so only less work can help:
a little over a fifth less. These are the train's 6,945 samples during the transfer.

| work | share |
|---|---|
| decoding blocks, which also verifies them | 15% |
| making a row of each write | 8% |
| sorting a block's keys | 6% |
| copying its rows into that order, and merging those with one key | 12% |
| a flush: merging the runs | 8% |
| a flush: RocksDB building files, of which LZ4 is 5% | 13% |
| the JIT compilers | 17% |
| the log | 4% |
| the collector | 1% |
| all else, which includes TLS and the train's own clients | 16% |

The 18 million writes become 1.8 GB of rows, which is 100 bytes each. Merging within each block leaves 14.2 million rows, and 1.5 GB.

## What we tried

The machine was shared, and whole runs of one commit took from 17.6 to 25.4 CPU-seconds. So each trial ran the store alone, on the same 18 million railway writes, in two new JVMs at once, one with the change and one without.
Each had three cores, and they swapped cores between pairs. That small driver was not committed, and checked no data. The figure is the ratio of their CPU time, so the goal is about 0.75.

| change | pairs | median | lowest | highest |
|---|---|---|---|---|
| none, to show the noise | 4 | 1.02 | 0.95 | 1.04 |
| **A smaller row:** a reading's field names and its collection cut to one letter each (`d1b6c60`) | 4 | 0.97 | 0.96 | 1.07 |
| Folding in one pass, fetching 64 rows ahead so that their cache misses overlap (`b982c7d`) | 16 | 0.97 | 0.84 | 1.21 |
| Flushing without compression (`b982c7d`) | 4 | 0.94 | 0.85 | 0.97 |
| Those three together | 4 | 0.95 | 0.91 | 0.98 |
| The optimising compiler waits 10 to 20 times as long | 4 | 1.13 | 1.03 | 1.25 |
| It starts 3 to 4 times as soon | 4 | 1.08 | 1.00 | 1.14 |
| Short array copies inlined (`-XX:ArrayOperationPartialInlineSize=64`) | 4 | 1.02 | 0.96 | 1.07 |
| **Never flushing,** in a heap of 6 GB (`b982c7d`) | 4 | **0.72** | 0.66 | 0.84 |
| No change, but a JVM that has done it once before | 4 | 0.83 | 0.78 | 0.85 |

`50b43a9` removed them. Earlier we had tried a backlog in the JVM's rehearsal, so that its start-up cache holds profiles of this code (`4b9a396`), and a radix sort of a block's keys (`a0efec9`).
`28f26c7` removed those as gaining too little, and their figures were lost.

**Our wrong guess was the smaller row.** The trial gives wrong answers on purpose: it shows the most that a dictionary of names could gain, before paying for the dictionary. Rows shrank by a fifth, and the time by no more than the noise.
The cost seems to go with the number of rows and not with their bytes. Each one is fetched from a random place, plays a tournament, and is handed to RocksDB.
We did not try to shrink the 16 bytes of stamp and clock as well.

**Never flushing would about meet the target, and we refused it.** It avoids no work: the same flush comes after the train says `current`. It holds 1.5 GB of rows where the budget is 0.4, and a train already peaks at 3.5 GB of its 4 after a long gap.
And it would help only a gap that happens to fit, which the benchmark's does.

**Flushing without compression** gains a little, but would write rows of about 100 bytes to a train's flash, where [compressed ones](applying-writes.md) take 26.

**A sixth of the store's cost is the new JVM.** The benchmark starts its train a few seconds before the link returns. A real train that comes out of a tunnel has compiled some of this code already.
A replica could decode a made-up backlog as it starts, but every replica would pay for that at every start, mainly to flatter the benchmark.

## A second attempt

The profile at `b3d8795` was the same: decoding 14%, making rows 7%, sorting 5%, copying and merging them 11%, merging runs 11%, building files 17%, the compilers 12%, TLS under 1%.
We looked for work that need not be done, and found only work that could be put off until after `current`. So we asked whether several gains of a twentieth, each lost in the noise before, might add up.

This time all the builds ran in **one** JVM, each in its own class loader, and took turns block by block on the same 2.4 million writes. The figure is the thread's CPU time to decode, fold and flush, against the unchanged store's 870 to 960 ns a write.
The merged rows had the same checksum in every build. The driver was not committed. The changes are in `e141152`, but for the third, and the next commit removed them.

| change | railway, two JVMs | `uuid_ids` |
|---|---|---|
| Fetching ahead, both in a fold's copy and in each run that a flush merges | 0.99 / 0.96 | 0.99 |
| That, and sorting by only the bits that differ (`Long.compress`), which saves a pass | 1.00 / 0.98 | 0.99 |
| Those, and every short copy by words | 0.97 / 1.00 | 1.03 |
| Fetching ahead in a flush, and making a row with one check for room | 0.98 / 0.99 | |
| Fetching ahead in a flush, and LZ4 at acceleration 3, for 29 bytes a write on disk in place of 27 | 0.95 / 0.98 | |
| The same at acceleration 8, for 33 bytes | 0.98 / 0.99 | |

**They do not add up.** We had reckoned on a fifth of the store's time, since the profile shows a copy waiting for memory. Fetching ahead only moved that wait into the loop that fetches.

**Profiles in the JVM's start-up cache gain nothing**, even at their best. We trained a cache on the very blocks that were then folded and flushed, 14.4 million writes on two threads.
Against a cache with no such training, in JVMs that ran at the same time, the process's CPU time was 0.94, 1.04, 1.06 and 1.01. Java 25 keeps profiles there, but no machine code, so the compilers still have their work to do.

The final timing is `bench catch-up --no-digest`, in pairs of runs that alternated between the commits, with fresh seeds, on an otherwise idle 32-core machine. Our time limit cut off the first run of `0424b4a`.
`9a0fbec` has only [a change for the clients' sake](waiting-for-a-core.md) that was later removed, and was timed before it was rebased on unrelated commits.

| 18 million writes, 4 cores | seconds to current, every run | median | the train's CPU seconds, median | the depot's |
|---|---|---|---|---|
| `0424b4a` | 7.97 / 8.16 / 7.33 / 6.01 / 6.27 / 7.09 / 6.47 / 6.84 / 6.60 | 6.84 | 25.9 | 8.5 |
| `9a0fbec` | 7.32 / 8.05 / 6.86 / 6.23 / 6.11 / 6.71 / 7.66 / 7.58 / 6.72 / 6.07 | 6.79 | 26.2 | 10.2 |

That is **1.01** times as fast, against 1.25. With 6 million writes, `free_text` took 4.65 s against the old commit's 4.50, and `nested` 3.59 against 3.69, once each. Our time limits cut off one or both runs of the other shapes.

## What is left

No stage is above a sixth of the whole, so tuning any one cannot give a fifth. A real gain must remove a stage. The source could send blocks that are already sorted by key, which would spare the train up to 18%.
But a block's stamps and ticks are cheap on the wire because they are in the order of arrival, and bytes are what a train lacks. We have not built it.
