# When every write is `keep`

**The problem.** `keep` is the default rule, yet with it for every write a catch-up took 1.7 times as long as the railway mix's, the train's clients
had a p99 of 0.3 to 0.4 s, and a depot fell 2.4 s behind its 30,000 writes a second. We had blamed the look-up that each such write makes.

**A profile blamed the hottest records.** Writers that change a field within a quarter of a second of each other leave conflicts, so the hottest reading
has a value from nearly every writer: 6,500 conflicts in 178 KB. Merging it took 5 ms, nearly all in hashing field names and sorting, and it was merged
twice for each GET, once for each write, and again in every fold and flush.

| step | measured by | before | after |
|---|---|---|---|
| `EntryReducer` numbers a record's clocks and lists of names once, and then works on tables of longs. Only the removals that are needed are sorted | the hottest record, read and hashed | 5.1 ms | 1.0 |
| | applying 12 million writes, CPU seconds (the railway mix: 21.1 and 21.2) | 28.7 | 25.4 |
| the same, and a writer that overwrites its own value looks at no conflict | a local write, µs | 81 | 64 |
| the cache protects blocks that have been hit | a local write, µs, in one later set of runs | 49.2 | 48.5 |
| and `LiveValueCache` keeps every record that was costly to merge, not only those written twice in a moment | | | 44.4 |
| and RocksDB's blocks are 8 KB, not 16 | | | **39.9** |
| or 4 KB | | | 39.3 |

These are the store alone, in a throwaway harness that checked no answers, on a shared machine. The runs of a comparison ran side by side, since the same build
took 42 to 62 µs as the load changed. Blocks of 8 KB cost 4% more disk and twice the index. Those of 4 KB cost 9%, for nothing more.

The hottest records also passed the size at which a row's entries move to a blob, which cost a catch-up 0.8 CPU-seconds in compacting them. That size is now 256 KB, not 128.

**Whole replicas**, at `d4b95a5`, on a quiet 32-core machine. Each run's two catch-ups and its `local-writes` overlapped with another's preparation, on other cores.

| `bench catch-up --writes 12000000`, a train on 4 cores | railway mix | `--shape all_keep` | target | |
|---|---|---|---|---|
| seconds to current | 4.70 / 4.51 / 5.24 | 6.02 / 6.03 / 7.04 | | |
| the ratio, run by run | | 1.28 / 1.34 / 1.34 | 1.3 | just missed |
| the train's clients, write p99 ms | 26 / 30 / 30 | 30 / 27 / 35 | 25 | missed |
| the train's clients, read p99 ms | 17 / 18 / 14 | 30 / 27 / 30 | 25 | missed |
| the depot's batches meanwhile, p99 ms | 23 / 19 / 26 | 75 / 75 / 103 | | |

On one core a replica took **49,600 / 42,100 / 36,800** `keep` writes a second, against a target of 30,000 (`bench local-writes --shape all_keep --train-cores 1 --held 3000000 --seconds 20`).
That replica was a train, which writes exactly as a depot does, but had only one link to feed.

## What is left

- A write's tail is now the railway mix's own: [waiting for a core and for the collector](client-latency.md). Half of the reads timed are of the hottest record, whose answer is 400 KB.
- Half of a look-up is RocksDB, reading a block of each file that has the record. A larger store has more such files, and we have not measured one core against a full-size one.
- A `LiveValueIndex` is built afresh whenever another writer has touched its record. If a replica's clients and the rest of the fleet *both* wrote the hottest records thousands of times
  a second, that would take cores. Feeding it the remote entries would cure it, at the price of a second copy of the merge rules.
