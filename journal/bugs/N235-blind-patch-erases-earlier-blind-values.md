# N235. A blind patch erases the earlier blind values of its record

Status: mended

Found by: a model that was fixing N2, by reading the code. The unreleased work of f4bca686 had found the first case too.

## How it showed

A damaged replica patched field `a` during its refill. A later batch set `b` and then removed it, and `a` was gone everywhere. So it was in a record of over 512 KB, if two later patches set the same 257 or more fields. Both were shown by unit tests, and not on real processes.

## Cause

A list of replaced values names a whole clock if that clock has nothing older in the record. Both lists were made from a part of the record: one from the batch alone, and one from the writes that were admitted together.

## Mend

A blind write now lists no values, not even those of its own batch, and leaves them to its removals. A removal that is worked out from the latest part of a record names each field.

## Test

`OwedRemovalsTest.aCommitThatSetsAndRemoves…` and `manyFieldsThatAreSetTwice…` each failed before the mend.

## Cost

A batch that replaces its own values during a refill makes one more write for each such edit.
