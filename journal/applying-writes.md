# Applying writes: no memtable, and sorted runs from the source

The plan was RocksDB's memtable for live writes, ingested files for a backlog, and a size at which to switch.

| RocksDB's CPU, ns a write: storing + compacting (`0705a3c`) | in batches of 3,000 | 30,000 | 500,000 |
|---|---|---|---|
| through the memtable, already folded and sorted | 4,190 + 720 | | |
| as an ingested file | 3,330 + 320 | 410 + 1,000 | 310 + 950 |

That is 3 million railway writes, one run each, on a busy shared machine like every figure here unless it says otherwise.
Ingest was already the cheaper at a tenth of a second's writes, and three times cheaper at a second's. It would also
stop the memtable while it ran, and flush it whenever their keys overlapped, with local writes waiting.

**So there is no switch, because there is no memtable.** Every write is folded into a sorted run on the heap, where readers
see it at once. Small runs are merged four at a time, and a flush turns them all into files, and ingests those with the
applied map. That happens at 48 MB, after a minute, or during a backlog at a tenth of the heap. A local write touches no
disk but the log's. The price is that a read searches each run, and a restart replays what was not flushed.

| the store alone, from verifying a block to the end of compaction | |
|---|---|
| live: 27 million writes in blocks of 3,000 | 3.7 µs a write, or 0.11 core at 30,000 a second |
| 18 million in full blocks, on 4 cores, before compaction | 2.2 to 3.0 µs a write in a new JVM; 1.4 in a warm one |
| 97 million onto 10 million preloaded assets, on 10 cores | 2.6 million a second; 3.4 µs a write; 2.1 GB at the peak |

[The benchmarks' history](benchmark-history.md) has whole replicas on a quiet machine. We took the limit with many cores to be that flushes
take turns. It was [something else](long-backlogs.md).

## What helped, and what did not

We guessed 0.5 µs a write, and the first version took 9.1 with compaction. Making no object for each write, decoding a
block once, and folding it while it is being verified did most of the rest. Then:

- **The JIT compiler was a quarter of a cold train's catch-up**: 13.6 of 56 CPU-seconds. With less inlining and unrolling it
  took 7.6, and the store's own time did not change.
- **RocksDB rewrote every file that was ingested at the bottom level**, which would be the whole of a full snapshot. A crash
  test that missed a file showed it. An option that Java does not expose turns it off.
- Adding rows to a file through the C API took 270 to 410 ns, against 490 to 530 through JNI.
- **No gain:** touching memory ahead of the sort's copies and of the merge, and copying short values by words. What the
  profile showed as slow copying seems to be the first touch of fresh memory; huge pages did help.
- Heavy work runs at a low priority, which about halved the hottest record's median read (8.0 to 4.4 ms) but not its p99.

## Sorted runs that the source builds once

Could a returning train do almost no work for each write? We measured what the source would have to send, over 10 million assets:

| bytes for each missed write | 1.8 million | 18 million | 97 million | the train's CPU, for 18 million |
|---|---|---|---|---|
| the log's blocks | 9.2 | 9.3 | 9.5 | 40 s |
| the store's own files, as they are flushed | 26 | 26 | | only the ingest, and it cannot check them |
| the same, merged into one run | | 18 | | likewise |
| a trimmed snapshot: one sorted run in columns | 5.9 | 4.0 | 1.9 | 14 s |

Ready-made files cost two to three times the bytes, and links are what a train lacks. The surprise was the last row. A
trimmed snapshot has only what survived, and is *smaller* than the delta even after one minute. (As plain rows under zstd,
`07d2028`, it was 11.9 bytes at 18 million.) We still send the delta whenever the log has it:

- The source pays by the size of its store, not of the gap. With 12 million records it took 112 CPU-seconds.
- Nothing is readable until the end, and a cut at 90% leaves a train no better off until it resumes.
- The writes never reach the train's log, so it cannot relay them, and its change feed breaks.

The gain also shrinks as ids outnumber writes. Choosing a snapshot for a long gap on a slow link would be a good next step.

## What is left behind

[snapshots.md](snapshots.md) has snapshots at size. `bin/tideline bench residue`, last in `accebff`, measures what stays for good, in snapshot bytes, beside 41 for a live record:

| | `keep` | `latest` |
|---|---|---|
| a replaced value | 3.3 | 0.9 |
| a deleted record | 7.9 | 3.7 |

A later run, compressed and beside 40 bytes for a record, found that a delete leaves 5.7 bytes (`latest`: 4.7), and a replaced value 2.0 (0.9).
