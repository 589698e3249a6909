# Packed runs, and one flush for a whole backlog

## The problem

In [the storm of 2,400](storm-after-the-collapse.md) a returning train spent 53 CPU-seconds, of which the store took 25 and compaction 7. A connected train spent 28 in the same time. [Tuning the store](faster-catch-up.md) had gained nothing twice.

With the storm's heap of 768 MB, a train flushed every half million writes. So it wrote most writes to RocksDB, and compacted them again, though the next minute would replace many of them.

| `bench catch-up` at `aee9440a`, with the storm's flags and a million assets | ns a write |
|---|---|
| decoding, which also verifies | 356 |
| making rows | 256 |
| sorting | 140 |
| copying rows into order, and merging those with one key | 230 |
| flushing: merging runs 242, building tables 401, contended records 55 | 726 |
| compaction afterwards, from the store alone | 640 |

A write is readable once it is decoded and can be found by its key. Everything from the flush on can wait, and costs less for waiting.

**Every figure here is from five cores of a machine with a load of 80 to 190 on its 32.** The same code took from 30.7 to 40.9 CPU-seconds there. So trust only paired runs and large ratios, and no wall time or latency at all.

## The design

1. **A batch of 3,000 writes or more becomes a packed run.** It has no field names, its keys are front-coded in pages of 4 KB, and it merges only like `latest` patches and contended records. That is 44 bytes a write in place of 81.
2. **During a backlog, those pages go to a scratch file.** An index and a Bloom filter stay on the heap, at about 1.3 bytes a write, and reads find the pages through them. The file is never synced, since the log has the same writes.
3. **One flush follows the backlog.** It unpacks only the newest of a record's patches, and runs on one core.
4. **While the machine is over 75% busy, that flush waits,** and so do the live stream's. Compaction then waits for twice as many files.

Nothing changes on the wire, in the log or in RocksDB's files, so no release has to know.

What waits is bounded. The flush starts at 1.2 GB, at 1,000 runs, after five minutes, when the heap's share is reached, when one record has 32 MB, or when the disk runs short. It also starts once readers have fetched each page ten times on average. That rule keeps a busy depot from paying for the delay in every query.

## The results

This is the store alone, in a new JVM with the storm's flags. The driver was not committed. A checksum over all the merged rows was the same in both builds, for every shape. Each figure is one run, in CPU-seconds.

| writes | before: until readable | now: until readable | its flush afterwards | MB left on disk, before and now |
|---|---|---|---|---|
| 18 million, a million assets | 34.0 | 18.1 | 8.9 | 438, 92 |
| 18 million, 10 million assets | 22.3 | 13.0 | 8.3 | |
| 6 million, `all_keep` | 15.7 | 9.0 | 5.8 | 223, 105 |
| 6 million, `uuid_ids` | 13.2 | 8.7 | 4.3 | 278, 110 |

**The work before `current` falls by 35 to 47%. With the flush counted, it falls by a fifth where ids are few, and hardly at all otherwise.** With a million assets the old store also still owed a compaction, and its files were two to five times as large. With 100 million assets, which we did not run, expect only the delay.

### A whole train

These are `bench catch-up --no-digest`, with `aee9440a` and `ed2716e1` in turn, and sampled data checked in every run. The newer build also has [trimmed blocks](depots-share-of-the-storm.md). The flush afterwards is not counted. The depot and the benchmark shared the train's five cores.

| 18 million writes | | before | now |
|---|---|---|---|
| the storm's flags, a million assets, 150 Mbit/s | the train's CPU-seconds | 39.7 / 40.1 / 33.9 / 33.2 | 20.7 / 23.1 / 22.0 / 22.8 |
| | seconds, against the link's 9.4 | 20.0 / 19.5 / 17.2 / 15.1 | 13.0 / 13.0 / 11.2 / 12.5 |
| | its clients' write p99, ms | 287 / 148 / 129 / 128 | 366 / 205 / 119 / 131 |
| | their read p99, ms | 98 / 112 / 102 / 100 | 76 / 48 / 62 / 47 |
| the default heap, 10 million assets, no cap | the train's CPU-seconds | 30.7 / 30.2 / 48.9 / 36.5 | 30.2 / 21.6 / 19.4 / 31.7 |
| | seconds | 20.9 / 10.9 / 21.9 / 15.6 | 13.7 / 11.6 / 9.0 / 14.2 |
| | its clients' write p99, ms | 123 / 69 / 89 / 244 | 113 / 89 / 90 / 126 |
| | their read p99, ms | 61 / 22 / 34 / 37 | 55 / 35 / 38 / 50 |

**The target was half of the CPU time, and we missed it.** The medians' ratio is 0.61 with the storm's flags, and 0.77 by default, where the noise is as large as the gain. One more run with the storm's flags took 51 CPU-seconds in 99 s, while three other benchmarks shared its cores.
In one profile of the default run the store was 42% of the train's time, and the compilers a quarter.

**The clients' write p99 is no better,** and this machine cannot show whether it is worse. Their reads of records on the commit lane took 0.2 s in all, as before. In a trial outside the replica, writing 1.2 GB without a sync did not delay another file's fsyncs: 6.1 ms at p99 against 6.9.

With one index and 9 million writes, two trains that ran at once took 45.7 CPU-seconds now and 55.2 before. The index's sifting now unpacks its collection, which adds 90 ns a write on the one thread that applies. An earlier pair that ran in turn, under very different loads, gave 28.8 now and 19.5 before.
A backlog of 66 million went through three scratch files, and its data was right. It took 100 CPU-seconds, and we have no fair figure from before.

### Each change by itself

The first five rows are from one JVM in which the builds took turns block by block, so they are good to about 3%.

| change | measure | before | after |
|---|---|---|---|
| Keeping the sort's buffers between blocks. A heap of 768 MB allowed 6 MB, so they grew anew for each block. | ns to fold a write | 402 | 352 |
| Sorting by only the bits that differ, with a radix sort | the same | 402 | 402 |
| The same on a processor without AVX-512, as some of the storm's were | the same | 614 | 505 |
| Packed runs in place of plain ones, with both of those | the same | 352 | 277 |
| Of which: fetching 256 rows ahead in the copy | the same | 392 | 337 |
| Packed runs that are never spilled | CPU-seconds until readable | 34.0 | 31.1 |
| Spilling, before the buffers were kept and rows fetched ahead | the same | 31.1 | 22.6 |
| Offset-value codes in the merge's tournament | CPU-seconds for the flush | 9.7 | 8.9 |

Four changes were not timed: the wait on a busy machine, the later flush on one core, a scrub that reads only RocksDB's files, and not folding ahead a block that will be logged without the train's own writes.

### The live stream

With blocks of 6,000 writes and no spilling, 18 million took 32.5 CPU-seconds against 45.0, in two JVMs at once. **Most of that is compaction put off.** The old store had compacted during the run, and the new one, whose flushes are twice as wide, had not yet reached its 128 files.
A live write now costs 305 ns to decode, 295 to pack and 750 to flush. So a calm train is still far from its target of 0.07 core. In `bench steady` the loop, the commit lane, the compilers and the scrub together take more than twice what the store does.

### What it costs

| a read of a random id, µs: median / p99 | before | while 300 runs are spilled | after the flush |
|---|---|---|---|
| an asset, of a million | 162 / 491 | 178 / 4,413 | 32 / 149 |
| an asset, of 10 million | 54 / 1,011 | 59 / 3,294 | 16 / 134 |

- A scan first reads a page of each run that has its collection.
- Ten minutes of writes take 730 MB of scratch space. If the flush comes within half a minute, Linux may never write them to the disk. Otherwise that is more wear than before, and we have not measured how writing them back delays the log's fsyncs.
- A start after a crash may replay 30 million writes, and twice that in the middle of a longer backlog.
- If something else fills the disk, the flush needs its room all at once. We considered restarting then, which frees the scratch file. But whatever filled the disk would take that room too, and the replay would not fit in the heap. A replica that waits at least serves reads.

## What failed, and the wrong guesses

- **We expected packing to cost 150 ns, and its first version cost 390.** It was bound by cache misses and by growing its buffers, and not by the bytes that it had saved. Half the bytes alone gained under a tenth, much as [the smaller row](faster-catch-up.md) had.
- Hashing keys by words in place of CRC-32C, taking them from where they lie to avoid a store-forwarding stall, and sizing the table of replaced ticks ahead each gained nothing.
- The compiler's default inlining and unrolling gained 0 to 3%.
- One write of over 32 KB at first kept its whole block from being packed. A random test showed how common that is. Such writes now get a run of their own.
- A run's own cursor at first gave a large record by reference, which an index cannot sift. The simulator found it in 33 of 89 seeds.

## Designs that we only reckoned

| design | ns a write before `current` | why not |
|---|---|---|
| What we built | 550 | |
| A hash table that overwrites patches in place | about 800 | Its gain ends when the ids outgrow the heap, and views need the old values. |
| Only an index, with the log's blocks as the values | about 300 | A read would decode a block of 60,000 writes for each value, which takes 13 ms. |
| Always spilling the live stream | | It adds 45 bytes a write to a train's flash for good, and saves little with 100 million assets. |
| Runs that depots sort once, and trains accept whole | under 100 | It changes the log, the wire, the feed and the indexes together. |

## What is left

Decoding takes 230 ns and packing 277, and both profiles are flat. Only runs that come sorted from the depot can remove them.
The store now has the half of that design which a train needs: a level of sorted pages in files above RocksDB, with reads, scans, indexes and a bounded, late merge. A depot's run would be a third kind of `SortedRun`, whose pages lie in the log. The steps, each of which can stand alone:

1. Bring back the format and the sealing of `f4bca686`, in `record` and `log`.
2. Give the store that kind of run, with a mask of the writes already held. `UnpackingCursor` shows how it joins a merge, and `RunSpiller` has the bounds. Verify it lazily, and treat a bad section as damage to the log.
3. Let a depot send sealed runs to a full train, behind a link version, and let the train's log hold them.
4. Order a run's writes for the change feed.

Smaller things that we did not try: numbering the clocks in a packed run, which would save 6 of its 44 bytes, and sifting for indexes on the workers.
