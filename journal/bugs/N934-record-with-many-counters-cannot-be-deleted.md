# N934. A record with many counters cannot be deleted

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

Every delete of a record with 600,000 totals got 500.

## Cause

The delete carries a mark for each total, and that one write was larger than a block. Only the list of replaced values was ever split over several writes.

## Mend

Such an edit is now always drafted (see [N932](N932-batch-that-resets-counters-crashes-the-replica.md)), and `EditCopy` shares its parts out over several writes too. The marks go before the lists that remove the totals. Of a `latest` edit only the first write is `latest`, since a second would hide the marks of the first.

Refusing the update that takes a record past some size would not have been enough, because the totals of many replicas meet only when they merge.

## Test

`ManyPartsTest.aRecordWithMoreMarksThanFitABlockIsRemovedAndEveryMarkHolds`.

## Cost

The change feed shows such an edit once for each of its writes.

## What is left

The marks of one delete must fit the `REPLACED` share, which is about 800,000 totals on the default heap. A larger record gets 413, and can be deleted only at a replica with a larger heap.
