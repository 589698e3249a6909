# The evening, full and scoped

## The questions for many machines

In the evening, 39 trains return to one depot within ten minutes, after one to nine hours. That has not been run since the store gained packed runs, and never with today's scopes. An earlier design of scopes broke promise 4 in it. One machine has no room for 41 stores of real size.

1. Does [`evening-real-data.rig`](../scenarios/evening-real-data.rig) keep every promise with full trains, and is its p99 within 75 s?
2. Does it with 5% scopes, and is its p99 within 10 s?

A full train needs a disk of its own, so each gets a machine of four cores. Scoped trains come 15 s apart and are small, so four share such a machine. The scenario first passed on one machine, with three trains and a hundredth of the writes.

## The answers

**Both keep every promise. Full trains meet their target, and 38 of the 39 scoped ones meet theirs.** These are single runs of `42294490`, [full](fleet/evening-42294490.html) and [scoped](fleet/evening-scoped-42294490.html). With 39 trains, the p99 is the worst.

| | full | target | 5% scopes | target |
|---|---|---|---|---|
| seconds to current, median | 38.0 | | 6.6 | |
| the second worst | 57.1 | | 9.9 | |
| the worst | 62.2 | 75 | **16.7** | 10 |
| the floor that the link sets: median, worst | 26.2, 32.7 | | 1.2, 1.7 | |
| seconds until own writes are safe: median, worst | 1.0, 2.9 | 5 | 1.0, 4.1 | 5 |
| megabytes, median | 986 | | 48 | |
| the train's CPU-seconds, median | 121 | | 11 | |
| trains that came write by write, compacted, by snapshot | 1, 23, 15 | | 0, 24, 15 | |
| lag of connected replicas, p99 in seconds | 0.30 | 2 | 0.30 | 2 |

TLS, fsync on the trains, the 30,000 writes a second, the nine hours of history, the trains' links and the depots' cap of 1 Gbit/s were real. These were scaled down:

- There were 40 million assets and not 100 million, since a machine had 24 GB of disk.
- A depot had 8 cores and not 16, and its six hours of log lay in memory, since its disk had only 4 GB to spare with them. So its log's syncs were free.
- The final comparison covered 5% of each full replica.

**A full train is bound by its cores.** Its machine was 88% busy during a return, and the link was sending for two thirds of that time. The slowest was the train with the shortest gap, whose hour came write by write for 212 CPU-seconds, of which 111 were the store's and 46 RocksDB's compaction. The depot's estimates for compacted transfers count only the link: it reckoned 13 and 16 s for two that took 25 and 24.

**A scoped train is bound by its depot.** Its link needed a fifth of its time, and a second went on dialling. The depot scanned nothing, since its prepared snapshots served every train. The slowest train waited 15 s for one. It had a million writes of its own, but so had others that took half as long, and we have not traced it.

**Uploads did not hold up live writes,** since the trains came 15 s apart. So [pacing them](depots-share-of-the-storm.md#pacing-large-uploads-not-finished) would gain nothing here, and it would delay the only copies of writes. When the last train brought two million writes, connected full trains said `catching-up` for up to three seconds.

## How to repeat it

    bin/tideline bench history HISTORY --assets 40000000 --shape LINES

That took six minutes on eight cores, and the folders were filled from it meanwhile, in 17 minutes. One web server would have been too slow for 53 machines, so each train's machine kept a share of the parts, and a redirector on each found a part's holder. Run the rig on every host with `--depots-alone --history URL`, first with `--prepare` and then with `--start`. Add `--set scoped=train-1..39` for scopes.

## What went wrong

We moved the depots' logs to memory after their folders had been filled. Each depot rightly took its folder for a copy that might be old, and began as `restoring`. In the full run both became current when the first train brought a sound disk, at 60 s. A scoped train is no copy, so in the first scoped run they stayed `restoring`, and no train could become current. We stopped that run after eight minutes, and filled the folders again with the links already in place.
