# N820. A probe takes two writes of a fork for one

Status: mended

Found by: the simulator, in `--counters --seed 629633337502` on 2f94b811 and `--counters --seed 964824514882` on 42294490.

## How it showed

A machine is [reverted with its memory and its old time](L17-reverted-machine-reuses-tags.md), and the first set of writes has left the depot's log. A counter then lacked all the increments of the first set, and showed no conflict. A plain value could be lost in the same way. If it was the only write that differed, the fork was never found, and the train differed from its depot.

## Cause

A probe sent the writes without their values. The depot took a write for its own if the record had a value with the same tag and stamp. We had assumed that two sets never agree in tag, stamp and record. But a writer whose stamps are ahead of its wall clock only counts them up, so both sets get the very same stamps. A program that writes the same few records in turn does the rest. Nothing about this is special to counters. Their runs found it because only there do both sets write one record.

The test of plain values found a second cause. Where a new store will bring the first set, that set is not copied. But the second set's copy removes all of its clock's earlier values in its fields, and so removed the first set's value there too.

## Fix

- A probe has a digest in place of each value: the value itself up to ten bytes, or else its CRC. Release 0.4.0 sends `0` for every value, which still matches anything, so no message changed.
- The first set is always copied in the records that the second set writes. We accept that such a copy can undo an absent train's delete, since the second set's copy brings that record back anyway.

`OldForksTest.twoWritesThatDifferOnlyInTheirValuesBothSurvive` fails without either part. `ForkedCountersTest.andThoughBothBranchesEndWithTheSameTagAndStamp` fails without the first.

## What is left

Only the records of one probe counted as written by the second set. That became [N911](N911-longer-second-set-of-a-fork-erases-a-report.md), which is mended.
