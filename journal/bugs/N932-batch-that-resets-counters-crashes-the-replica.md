# N932. A batch that resets counters stops the replica

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A record had 2,000 counters, and a batch of 800 KB put it 10,000 times. All other writes stopped for minutes, and the replica then ran out of memory. A single delete of a record with 70 full sets got no answer either.

## Cause

Every put or delete repeats a mark for each total that its record has ever had. Those were made on the heap inside the commit, and nothing counted them. A delete also loaded every element of every set, which it had no use for.

## Mend

`RecordUpdater` counts the bytes that it adds, and the parts that it looks at. Beyond 4 MB the request leaves the commit and is drafted, so that others do not wait. Beyond the `REPLACED` share it gets 413. The tester's batch is now refused within seconds, and the other client's longest wait rounded to 0 s.

Fields that no edit names are read one at a time, and without their elements.

We could have let only the last whole write to a record carry the marks. But a peer may show the earlier writes without the last, and would then count cancelled increments. Nor would it have bounded a batch over many records.

## Test

Two scenarios of `SmallHeapTest`, and `ManyPartsTest.manyPutsOfOneRecordAreTooHeavyForACommit`.

## Cost

A request that cancels more than about 800,000 totals on the default heap must be split. One that cancels more than about 20,000 takes the slower way of a draft.

## What is left

The marks of a blind write are made by the replica that admits it, and are not counted or split.

## A wrong audit

With the simulator's tiny thresholds nearly every reset is now drafted, and `--store --counters --seed 766022783716` failed. An increment had arrived while the reset was being drafted. A draft leaves such a write as concurrent, but the audit of sums took all that was shown at the draft's end for what it had read. It now demands that a reset cancels exactly what it read, which is the same as before for any other write.
