# C23. Ids that only ascend use up the open files

Status: mended

Scripts: `ascending-ids-exhaust-open-files`

## How it showed

With ids that only ascend, every flush left one more open file. At a limit of 400 descriptors the replica died within 500 flushes, and could not start again. At the service's limit that is about 45 days.

## Cause

A flush that overlaps no older file goes straight to RocksDB's last level, which it never merges. `max_open_files` had no bound.

## Mend

RocksDB may keep at most a quarter of the process's descriptors open. While all tables fit in that, each is still opened at the start, so that a lost one is found then. Once a minute `SmallFiles` looks for 32 or more neighbouring small files in the last level, and has them merged, 256 at a time, so a store that already has thousands shrinks too.

## Test

`FileGrowthTest.theFilesOfIdsThatOnlyAscendAreMerged`, which failed without the mend, `theOpenTablesHaveABound`, and `anOldTableThatIsLostIsStillFoundAtTheStart`, which failed with the first mend. The script passes, also with `--control` (first mend). It ends before the first merge is due, so it shows only the bound.

## Attack

With the bound on open files, a lost or torn older table was no longer found at the start, but by the first read of it, which got 503. That was mended, and rechecked with a lost table. The script still passes after the second mend. The merging of small files was only read.

## Cost

Such a collection's newest 4 MB are rewritten for every 32 flushes. A store with more files than the bound opens some again to read them. Neither was measured.
