# N1021. A narrower scope keeps the dropped ranges on disk

Status: partly mended

Found by: a model tester, on a build of 0.5.1.

Scripts: none

## How it showed

A train was restarted with a scope that kept 1% of its records. Of 98 MB, 67 stayed until its next start. On a full disk all of them stayed.

## Cause

This is inferred from the tables' numbers. The deletion of the ranges starts one of RocksDB's own compactions while the old view is still held, so that one keeps the rows. The store's planned compaction then skips the tables that were written after it began.

## Mend

Once the planned compactions are done, the store looks at the gaps of its scope once more. The tester's case then left 1 MB in four runs of four.

## Test

None in the project. The fault needs a race inside RocksDB, which the test of narrowing in `ScopedStoreTest` does not meet.

## Cost

One more compaction of a gap that still takes over 1 MB.

## What is left

A compaction needs room, so a narrower scope frees nothing on a full disk. Deleting the tables that lie wholly in a gap would need none, and has not been tried.
