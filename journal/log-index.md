# Finding the start of a delta

**Problem.** A verdict must cost about the same against six hours of log as against four minutes, and one old missing write must
not cost hours of reading. Maps are only partially ordered, which has misled others into searching them wrongly.

**Options**, of which only the last was built.

- Scan back from the end: the cost is the gap, and the whole log for a refusal.
- An index for each clock: exact, but 2,400 entries to keep up for every block, and a second structure to recover.
- A checkpoint at the head of each 4 MB segment. Each covers the one before, so "does the requester hold this checkpoint?" is true
  and then false along the log, and binary search is sound. A segment has something missing only if a head that moved between its two
  checkpoints is not held, so the rest are skipped without IO. The heads are the index; there is nothing else to keep in step.

**Measured** with 2,400 writers on a shared machine, page cache warm. The large log has the 2,000 checkpoints of an 8 GB one,
in segments of 1.6 MB. `find` includes building the requester's coverage, over 3,000 random maps from a cold JVM.

| | 20 segments | 2,000 segments (two runs) |
|---|---|---|
| open | 64 ms, 1 MB read | 422 and 655 ms, 65 MB read |
| heap after open | 6 MB | 49 MB |
| `find`, p50 | 0.17 ms | 0.25 and 0.34 ms |
| `find`, p99 | 0.89 ms | 1.44 and 0.85 ms |
| one write missing, five sixths of the way back | 1.6 MB read | 1.6 MB read, 63 to 109 ms |

The index costs about 22 KB of heap a segment, so a log at the 64 GB size limit would take about 350 MB.

**A miss.** We wanted 2.4 million clocks (53 MB) to load in a second or two. It takes 2.9 to 3.6 s. A profile put the largest share, a third,
in the lineage's hash table, and the collector made no difference. It is paid once a start, after a thousand restarts of every replica.

## Appending

Times for a 1,500-byte append and its sync, on ext4, three runs each, with another thread writing 32 MB files:

| | p50 | p99 |
|---|---|---|
| growing the file | 307 to 421 µs | 1.8 to 2.3 ms |
| into zeros written 256 KB ahead | 169 to 203 µs | 1.2 to 1.7 ms |

So small commits write ahead, by a quarter of the file at most. In a separate run, `fdatasync` alone gained 3% to 27% on `fsync` at p50.

## A torn tail, or damage?

"Cut at the first bad frame" silently drops confirmed writes after a flipped bit. "It is damage if a good frame follows" is wrong the
other way, since a power cut can keep the end of the last commit and lose its start. So each frame says how much was synced before it.
That left the last commit with nobody to vouch for it, hence the unsynced receipt. `DamageTest` flips a bit in every byte of a log to check.
