# Packed runs, and one flush for a whole backlog

## The problem

In [the storm of 2,400](storm-after-the-collapse.md) a returning train spent 53 CPU-seconds, of which the store took 25 and compaction 7. [Tuning the store](faster-catch-up.md) had gained nothing twice.

With the storm's heap of 768 MB, a train flushed every half million writes. So it wrote nearly every write to RocksDB, and compacted it again, though the next minute would replace most of them.

| `bench catch-up` with the storm's flags, on a busy machine | ns a write |
|---|---|
| decoding | 356 |
| making rows | 256 |
| sorting | 140 |
| copying rows into order, and merging those with one key | 230 |
| flushing | 726 |

## The design

1. **A batch of 3,000 writes or more becomes a packed run.** It has no field names, its keys are front-coded in pages of 4 KB, and it merges only what is cheap or contended. That is 44 bytes a write in place of 81.
2. **During a backlog, those pages go to a scratch file.** An index and a Bloom filter stay on the heap, and reads find the pages through them. The file is never synced, since the log has the same writes.
3. **One flush follows the backlog.** It unpacks only the newest of a record's `latest` patches.
4. **That flush waits while the machine is busy,** and so do the live stream's.

Nothing changes on the wire, in the log or in RocksDB's files.
