# N1020. An `$addToSet` with an empty `$each` is missing from the feed and the history

Status: mended

Found by: two model testers, on df9984c0.

Scripts: none

## How it showed

The update made the field `[]`, but the change feed and the history showed a patch of `{}`.

## Cause

Such a write has only the marker that makes a field a set, which `UpdateWriter` passed over.

## Mend

A marker with no addition or pull beside it is shown as an `$addToSet` with an empty `$each`.

## Test

`HistoryTest.itShowsTheMakingOfAnEmptySet`.

## Cost

None.

## What is left

Entries that are already in a history stay as they were written.
