# A busy train's memory

**The problem.** A train that was current, and taking the fleet's 30,000 writes a second, held up to 2.6 GB. In a long catch-up it reached 3.8. The targets are 1 and 3.

**Little of it was in use.** The collector's log showed 50 to 150 MB alive. But a flush brings five collections within half a second, G1 answers by tripling the heap,
and it shrinks the heap only at the end of a marking cycle, which a mostly empty heap never needs. Java 25's G1 has no soft limit.

**So we made one.** `HeapTrimmer` starts a concurrent cycle whenever a train's heap is over 448 MB and it is not catching up. A catch-up still gets the whole heap.
That is now 2 GB, since 2.5 GB and 0.4 of native memory passed 3 GB in an ordinary catch-up. Depots keep what they grow to.

All figures are from `bench steady` and `bench catch-up`, one run each, on a shared machine unless marked.

| the train's peak resident memory | MB |
|---|---|
| current for 3 minutes, before (with 12 writes a second of its own) | 986 |
| current for 3 minutes, with the trimmer (with none) | 489 |
| current for 8 minutes, with 100 writes a second of its own, which is eight times the fleet's mean | 811 |
| the same, all `keep` | 940 |
| all `keep`, and 2,000 a second of its own | **1,292** |
| catching up 12 million writes, on a quiet machine | 1,363 to 1,497 |
| the same, all `keep` | 1,895 to 2,084 |
| the highest in any catch-up since, of 100 KB records | 2,428 |

## What else we tried

Both ran against the heaviest row above, whose ten samples were 748 to 1,232 MB. The machine's load was 60 to 240 meanwhile, so neither comparison is close.

- **Trimming at most every five seconds while the heap stays empty** (`2ff7895`). Under that load the trimmer and G1 fight, with a cycle every 0.6 s, and we guessed that heap
  which is never used costs nothing. But G1 moves the young generation to the new top each time that it grows, and the old place stays resident: 844 MB of heap
  for 300 in use. Its first three samples were 928 to 1,032 MB, against 748 to 897.
- **Letting G1 grow less** (`-XX:GCTimeRatio=9` for 99). That gave 755 to 1,141 MB, which is no cure, and a catch-up took 38 and 42 CPU-seconds against 34 and 39.

## What is left

- A train whose own clients make thousands of `keep` writes a second passes 1 GB.
- These stores had up to 10 million assets. RocksDB keeps each file's index and filter in memory, which we reckon at 250 MB more for 100 million. That would take the
  8-minute rows to about 1.1 GB, and is not measured. Leaving the filters out of a snapshot's files would save more than half of it.
- The catch-up of 644 million writes on 28 cores had 1.1 GB of native memory, and has not been run again. It may still pass 3 GB.
