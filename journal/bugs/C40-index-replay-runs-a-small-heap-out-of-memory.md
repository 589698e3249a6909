# C40. Indexes that replay large records run a small heap out of memory

Status: mended

Found by: CI, when `ExtremesIT` drew a fresh seed.

## How it showed

`ExtremesIT` failed at 07328b8 with seed 579119221678. Its depot, with a heap of 128 MB, died soon after a restart. That seed failed every time there, and at 85565ec too, so the bug is older than the latest mends.

## Cause

After a crash each index replays the log from its own checkpoint, and up to eight did so at once, with more on the threads of queries. Each unpacked and sorted the same block for itself, whatever collection it was for, and no share of the heap covered that.
The heap dump showed four threads in `LogReplay` with one block of 1.8 MB, for which they held 91 MB between them.

## Mend

The indexes share a lock, and only its holder may have blocks of the log in hand. So a replay takes the memory of one block, however many indexes there are.

## Test

`ExtremesIT.indexesThatAllReplayALargeBlockFitASmallHeap` is the draw that failed. The same command failed twice of twice just before the mend, and passed four times of four with it. It needs the threads to overlap, though: a tester saw it pass once without the mend, on a few busy cores.
So `QueryEngineTest.aReplayUnpacksBlocksOnlyInItsTurn` checks the lock itself, and fails if it is not taken. The test that draws afresh is unchanged, and passed 120 fresh seeds with the mend.

## Attack

None yet.

## Cost

After a crash the indexes take turns to replay, where they used up to eight cores. Each has at most 4 million writes to go through, which takes about two seconds, and there may be 16. Queries that need an index wait meanwhile. This was not measured.
