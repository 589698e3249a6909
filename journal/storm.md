# What a depot pays for in a storm

**Problem.** `bench storm` shipped 3.9 million writes a depot CPU-second against a target of 20, and the depot's live stream fell
3.6 s behind. The figure counts all of the process, which also takes 30,000 writes a second over HTTP.

**Result.** 7.3 million, so **the target is still missed**. Full size, 32 cores, one run each:

| commit | flags | seconds | depot's CPU | million a CPU-second | live lag p99 |
|---|---|---|---|---|---|
| `37741ac` | | 107 | | 3.9 | 3.6 s |
| `f08969e` | | 93 | 110 s | 6.1 | 6.6 s |
| `d1d1808` | `--crowd-dir`, on a host that was short of cores | 99 | 150 s | 4.6 | 0.49 s |
| `a6fbfdf` | `--crowd-dir` | 60 | 91 s | 7.3 | 0.44 s |
| `a6fbfdf` | `--crowd-dir --rate 0` | 61 | 58 s | 10.6 | 0.93 s |

The last two also gained from faster trains. By thread, the 91 seconds were about:

| | CPU seconds |
|---|---|
| the depot's own writes: HTTP, commit, store, repacking | 32 |
| one compaction of the prepared history, which the first flush sets off | 22 |
| TLS and sockets, for 6 GB and 700 handshakes | 14 |
| the JIT compiler, in a process four seconds old | 10 |
| the loop | 7 |
| reading and choosing blocks, and the feed | 6 |

The target allows 33. Shipping itself (TLS, loop and blocks) takes 27, and does nothing for each write for each train.

## The lag was the benchmark's disk

We blamed cores. But at `f08969e` the depot's CPU stood still for nine seconds, and the measured train's reads had a p99 of 0.18 s while
its writes had 4.8. Thirty-four replicas were waiting for one disk. `--crowd-dir /dev/shm` moves the 31 trains that are only load to
memory, where their fsyncs are free, and off the measured train's four cores. That train is then timed only until it is current. Its
p99s became 78 ms for writes and 43 for reads. The depot, its follower and that train keep the real disk. Without the flag nothing has changed,
and times with it cannot be compared with times without.

## What was tried

Shares are of the depot's CPU in a scaled-down storm (3 trains, 12 million writes, 8 cores of a shared machine), one profile each.

| cost | change | before | after |
|---|---|---|---|
| Working out whose values stand in a hot record, for each `keep` write | The origin knows what its own writes did. It remembers that, and reads again only once another writer has been there (`7ca8933`). | 5.3% | 1.7% |
| Jackson for each line, over a copy of it as characters | Step through the bytes, with the check that peers already make (`05adc2d`). | 4.6% | 2.9% |
| The JDK's TLS, which is slow until it is compiled | BoringSSL (`f08969e`). Dial to verdict p99 went from 1.2 s to 0.3. | 4.7 s, compiler 8.9 s | 3.1 s, 5.8 s |
| Joining the log's small last blocks for each train | Join once: see [repacking.md](repacking.md). | | |
| Reading, checking and parsing each block for each train | Keep the blocks that a second reader asks for (`bc5c2fe`). At full size: | 12.2 s | 4.0 s |

**What is left is RocksDB's `Get`**, some 40 µs for each `keep` write and up to half of the commit lane. A record lies in several unmerged files.
Against the cost of encoding in the same run, it took 2.9 as it was, 3.1 with 4 KB blocks in place of 16, and 2.2 with a cache of 192 MB in place
of 32. The cache is now 128 MB. Not to read at all, a write would have to carry all that its origin had seen, and not just the tags that it replaces.

With `--shape all_keep` these reads are the limit, so a large group is now read on up to eight threads (`bca3b3f`). On a shared machine the depot's
batches fell at most 10.9 s behind before, and 7.3 and 2.4 s after, in a run that starts cold. That takes over two cores.

## The verdict's tail

Part of it was the collector, but not for the reason we guessed. G1 shrinks the heap to twice what is live, and starts marking at 45% full. A depot could so be left
with 85 MB, and pause nine times a second. `-XX:GCTimeRatio=99` lets the heap grow (`d1d1808`); a lightly loaded replica's memory did not change (161 MB against 170).
A verdict also made an object of each of 2,400 heads, several times over, and now makes none (`e9f0185`).
With a log of 9 million writes, p99 was 2.3 to 3.2 ms in three runs on 8 shared cores (others, under more load, gave up to 9). On a freshly started 32-core machine,
with 2 to 6.5 million, five runs gave **4.8 to 5.6**, so the target of 5 is not safely met. Pauses there were one or two a second, too few to be that tail, and a ratio of 49
did no better (4.5 to 5.3). Our next guess, untested, is the line that the loop logs for each verdict, to the disk that is being fsynced.

`restarts` took its p99 from 200 handshakes, so it was the second slowest. It now times 1,000, after a warm-up of 300 in place of 200. On a loaded machine the
medians were 15.7 ms for one restart and 15.7 and 17.8 for a thousand. The p99s (30, against 21 and 164) say more of the load than of the lineage.

## Single writes

**The benchmark measured its driver.** The JDK's HTTP client passes every connection through one thread, and the driver took three cores to the replica's two.
`local-writes` now sends single requests over bare sockets (`9a49315`), which on a shared machine gave 12,700 a second against 11,000. Figures from before
are not comparable. In the replica the commit lane stood idle for 27% of the time, so the next commit now starts before the last one's clients are woken (`b420660`).
It still idles for 23%, between two threads' wakings. Three runs on a quiet machine gave 23,500, 30,300 and 24,300 a second. Four HTTP threads in place of two showed no gain.
