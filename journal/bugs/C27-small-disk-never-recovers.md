# C27. A small disk fills with replaced values, and never recovers

Status: mended

Scripts: `small-disk-never-recovers`

## How it showed

A train with 20 MB of much rewritten records filled a disk of 300 MB with replaced values, and then had no room for the merge that would have freed it.

## Cause

`CompactionTuner` let 1 GB of files pile up before a merge, or 4 GB during a backlog, whatever the disk.

## Mend

It lets at most an eighth of the free space pile up, and looks again before each flush. So merges come sooner as the disk fills, while there is still room for their output. A disk that an earlier release has already filled in this way still needs room to be made on it once.

## Test

`FileGrowthTest.replacedValuesAreMergedAwayBeforeTheyFillASmallDisk`. Without the mend its store passed half of the disk. The script passes, also with `--control`.

## Attack

None yet.

## Cost

With under 8 GB free, or 32 GB during a backlog, the store merges more often. That was not measured.
