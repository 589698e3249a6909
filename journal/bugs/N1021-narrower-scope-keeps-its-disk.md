# N1021. A narrower scope keeps the dropped ranges on disk

Status: mended

Found by: a model tester, during the work on 0.5.1.

## How it showed

After a restart with a scope that kept 1% of the records, 67 of 98 MB stayed until the next start. On a full disk all 98 MB stayed, and writes went on getting 507.

## Cause

Only a compaction freed the space, and that needs room. With room, the tester inferred from the tables' numbers that one of RocksDB's own compactions began while the old edition was held, and so kept the rows. The planned compaction skips tables that are written after it begins. That was not traced.

Reading the code showed a third fault. A store that opened read-only on a full disk planned that compaction in its constructor, and so failed to start.

## Mend

A second compaction alone left 1 MB in four runs of four, but did nothing for a full disk. So `RangeDrop` deletes the tables that lie wholly in a dropped range. The compaction of the rest is planned in the background, where a full disk only delays it, and runs twice. Both of the tester's cases now have 1 MB as soon as the train answers.

The plain call to `deleteFilesInRanges` would be wrong. The table of range deletions may itself lie within the range, and without it the rows of tables that straddle the scope's end would come back. So each range leaves out its first key, and compaction is paused meanwhile. The cost is that a start which drops ranges waits for a compaction that is running.

Test: `NarrowingWithNoRoomTest`.

## What is left

RocksDB deletes no table of level 0 in this way, and none is deleted while an older edition is being read. Those wait for the compaction.
