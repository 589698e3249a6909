# C40. Indexes that replay large records run a small heap out of memory

Status: mended

Found by: CI, when `ExtremesIT` drew a fresh seed.

## How it showed

`ExtremesIT` failed at 07328b8 with seed 579119221678. Its depot, with a heap of 128 MB, died soon after a restart. That seed failed every time there, and at 85565ec too, so the bug is older than the latest mends.

## Cause

After a crash each index replays the log from its own checkpoint, and up to eight did so at once, with more on the threads of queries. Each unpacked and sorted the same block for itself, whatever collection it was for, and no share of the heap covered that.
The heap dump showed four threads in `LogReplay` with one block of 1.8 MB, for which they held 91 MB between them.

## Mend

The indexes share a lock for each 48 MB of their share of the heap, which is four by default and at least one. Only a lock's holder may have blocks of the log in hand. So the memory of a replay does not grow with the number of indexes.

## Test

`ExtremesIT.indexesThatAllReplayALargeBlockFitASmallHeap` is the draw that failed. The same command failed twice of twice just before the mend, and passed four times of four with it. It needs the threads to overlap, though: a tester saw it pass once without the mend, on a few busy cores.
So `QueryEngineTest.aReplayUnpacksBlocksOnlyInItsTurn` checks the lock itself, and fails if it is not taken. The test that draws afresh is unchanged, and passed 120 fresh seeds with the mend.

## Attack

A tester killed and stopped a depot with 16 indexes in the middle of their replays, with heaps of 128 and 512 MB, wide records and backlogs. Every index agreed with a scan, and nothing hung or ran out of memory.
But the first mend had one lock whatever the heap, and made an older stall four times as long ([C44](C44-queries-that-wait-for-a-replay-hold-up-every-scan.md)). A catch-up after a crash took 41 s with it and 25 s without, in one run each on a busy machine. Hence the four locks.

## Cost

After a crash four indexes replay at once, where eight did, and only one does if the heap is under 1 GB. Queries that need an index, and a catch-up, wait for that. With 16 indexes and 600,000 writes to replay, queries waited up to 3.4 s on 32 busy cores and 7.3 s on two.
