# C27. A small disk fills with replaced values, and never recovers

Status: mended

Scripts: `small-disk-never-recovers`

## How it showed

A train with 20 MB of much rewritten records filled a disk of 300 MB with replaced values, and then had no room for the merge that would have freed it.

## Cause

`CompactionTuner` let 1 GB of files pile up before a merge, or 4 GB during a backlog, whatever the disk.

## Mend

It lets at most an eighth of the free space pile up, and looks again before each flush. Its files shrink in step, so that each round needs little room. With under 1 GB free, a flush waits for the round that is running.
The first mend had only the lower trigger, and an attack filled the disk all the same, since flushes outran the round. The second waited for ever for a round that RocksDB kept refusing for lack of room, so the wait now ends when a round fails (`aFlushDoesNotWaitForARoundThatHasNoRoom`, which hung without that). A disk that an earlier release has already filled in this way still needs room to be made on it once.

## Test

`FileGrowthTest.replacedValuesAreMergedAwayBeforeTheyFillADiskThatIsAThirdFull`, which fails with the first mend alone. The script passes, also with `--control` (first mend), and so does the attack's copy with 95 MB of records on the 300 MB.
With 143 MB the store stayed at 171 MB. But on a busy machine the train fell behind a log of 10 s, had only 54 MB free for its snapshot, and was not current 60 s later. It was after a restart.

## Attack

The first mend held only at the script's size: with 47 or 95 MB of records, the disk of 300 MB still filled for good, in three runs of three. Flushes took the room that the running merge needed. That was mended, and both sizes then passed, once each.

## Cost

With under 8 GB free, or 32 GB during a backlog, the store merges more often, and with under 1 GB a backlog is applied no faster than it is merged. That was not measured.
