# The cell layout: a row for each record

RocksDB's Java API cannot take a merge operator, so the plan was cells that merge by the built-in `max`: one for each
field, or for each set of fields written together. Both looked bad on paper. `keep` needs a cell for each clock, so a
contended record is thousands of cells; and with sets, a record patched with arbitrary subsets of its fields gains a
cell for each subset, and none can free another's values.

The library does contain RocksDB's C API, though, and Java 25 can call it and be called back. So there is a third
layout: one row for each record, with our own merge rules running inside compaction. We built all three (`0705a3c`).

One run each, on a busy shared machine: 2,400 writers, 1 million assets, 3 million railway writes (2 million for the next
two shapes), folded 500,000 at a time and ingested. CPU is RocksDB's share alone: writing the files, then compacting them.

| records | layout | cells a write | CPU, ns a write | on disk, MB | hottest record: cells, read |
|---|---|---|---|---|---|
| railway | by field | 2.08 | 1,140 + 2,260 | 74 | 16,688, 3.6 to 8.9 ms |
| | by set | 0.75 | 360 + 620 | 56 | 11,770, 2.6 to 5.1 ms |
| | **by record** | 0.59 | 310 + 950 | **43** | **1, 0.01 ms** |
| any subset of 20 fields | by field | 3.42 | 1,710 + 3,300 | 93 | 20, 0.03 ms |
| | by set | 1.07 | 440 + 1,180 | 104 | 30,959 and growing, 8.3 ms |
| | **by record** | 0.60 | 360 + 1,150 | **64** | **1, 0.01 ms** |
| all `keep` | by field | 3.28 | 1,490 + 4,140 | 113 | 7,824, 5.2 ms |
| | by set | 1.39 | 460 + 1,970 | 85 | 3,024, 1.6 ms |
| | **by record** | 0.60 | 410 + 1,400 | **47** | **1, 0.03 ms** |

The read is only the fetch, from a compacted store. With 100 KB readings (10,000 writes) all three took 56 MB, and about
0.33 ms a write. The trial's removals of a whole write free no value in the two cell layouts, which saves them CPU and
costs them disk.

**By record won.** It costs about 30% more CPU than sets on the railway workload, all of it in compaction, and is the only
layout that no shape hurts. The merge rules exist once, and a snapshot of 100 million assets is 100 million rows.

## What it cost

- **The process hung at exit.** RocksDB joins its threads then, and one that calls into a stopped JVM waits for ever. An
  exit handler now ends the process first. It needs glibc; elsewhere the store must be closed before exit, as it is on SIGTERM.
- **An exception in a callback aborts the JVM.** The operator therefore joins its operands natively first, which is
  already a right answer, and only then tries to reduce them.
- **One row is not one read until it is compacted.** During a catch-up the hottest defect has entries in about 80 runs and
  a dozen files, and reading it took 4 to 8 ms at the median and 30 to 50 at p99. We blamed parsing, and two faster
  parsers gained little. `HotRecordCache` keeps the last state of such records and merges in only newer runs: 0.7 and 17 ms.
  The first read after a pause still pays in full.
- We depend on two structs of the C API being thin wrappers. Any test of the store fails at once if an upgrade changes that.
