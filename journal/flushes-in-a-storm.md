# Flushes in a storm

## The problem

In [the storm of `4f16a9b0`](fleet-with-the-index.md) a connected train went from 0.11 core to 0.20, and a returning train spent much of its CPU time after `current`. We had supposed that all the stores reached their first flush and compaction then. **That was wrong.** These are the same run's samples of every thread, as means over all trains, with the time counted from the first sample.

| thousandths of a core | calm, 660 s | 780 s | 810 s | 840 s | 870 s | 900 s |
|---|---|---|---|---|---|---|
| a connected train | 106 | 157 | 241 | 216 | 158 | 132 |
| its store's workers, with the threads that ended | 15 | 38 | 91 | 86 | 53 | 28 |
| its live and apply lanes | 14 | 18 | 29 | 26 | 18 | 18 |
| a returning train | 69 | 112 | 420 | 515 | 278 | 164 |
| its store's workers, with the threads that ended | 0 | 24 | 216 | 287 | 142 | 38 |

A calm train flushes every 25 s from the start, and RocksDB's compaction threads were not among the 14 busiest kinds. Two other things explain the rise.

- **A connected train takes about twice the writes.** The 700 trains upload about 2.5 million, in two minutes that would otherwise bring 3.1 million, and they write live again. We had called that a seventh, by dividing by the whole outage.
- **The flushes that were put off all started together.** A store waits while its machine is over 75% busy, but it judged that by the last two seconds. In the first lull, up to 11 connected trains each spent 3 to 4 CPU-seconds on a flush, and each train that had returned spent 7 to 9. That is ten seconds of the whole machine, at the same priority as the next return's decoding. We read the samples of three machines. On one, which stayed 92% busy, nine connected trains flushed within the same ten seconds, in the middle of another train's return.

## The change

If other processes take half of a busy machine, it counts as busy for a while longer. Each process draws that while once, from 20 to 60 s, so the flushes also start at different times. The old bounds still hold, among them five minutes and 1,000 runs.
A train that has its machine to itself flushes as soon as before. That matters, since a scratch file that lasts over half a minute is written to the flash.

**This moves the work out of the storm, and hardly makes it cheaper.** By the samples above it is about 90 of the 500 CPU-seconds that a machine spent in those two minutes. That was an estimate, and we did not run a storm to choose the figures. [The next storm](last-runs-of-0.5.0.md#the-storm-of-2400-full-trains) showed about 41, and no better p99.

These are the store alone, with the storm's flags, a million assets, and 6 million writes in blocks of 12,000. The three ran at once, three times, on a busy machine. The driver was not committed.

| flushes | CPU-seconds | MB of tables left to compact |
|---|---|---|
| as they come due | 11.1 / 11.0 / 10.7 | 149 |
| in four lulls | 11.1 / 11.4 / 10.8 | 119 |
| one, at the end | 10.7 / 10.7 / 11.4 | 61 |

So the only saving is in later compaction. The cost is that reads on a crowded machine meet [spilled runs](packed-runs.md#what-it-costs) for up to a minute longer.

## Making the flush itself cheaper

We did not succeed. This is the flush of a backlog of 15.6 million writes to 1.25 million records, which took about 6 CPU-seconds, or 380 ns a write.

| work | share |
|---|---|
| the tournament among 260 runs | 15% |
| reading their pages, mostly in the kernel | 16% |
| parsing items | 7% |
| ranking `latest` patches | 13% |
| unpacking and reducing the writes that are kept | 25% |
| RocksDB's table builder | 16% |

The floor for this design is to read 700 MB of pages and write 87 MB of tables, which is about 1.5 s by those shares.

- **Interning the names of patches** ([the patch](attempts/interned-patch-names.patch)) removes three dependent loads from each ranking. In four pairs of JVMs that ran at once, the flush took 0.97, 1.07, 0.95 and 0.90 of its time, with the same checksum of all rows. That is within the noise, so we left it out.
- We only reckoned a hash table for each narrow range of keys, in place of the tournament. It might save 30% with a million assets, and would lose with 100 million, where every key must still be sorted.
- We refused the lowest priority for a flush that can wait. A collection needs every thread, so on a full machine the whole replica would wait for that one.

A real saving still needs [runs that depots sort](packed-runs.md#what-is-left).
