# N915. After a pause, a scoped train's second put conflicts with its first

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A scoped train put a record outside its scope, was paused for 5 s, and put it again. The fleet kept the first value as a conflict.

## Cause

Outside the scope a write replaces only its own clock's values, and a pause makes a replica open a new clock, in case it was a revert.

## Mend

`OutsideWrites` keeps the last tag of each clock that the process has left, with a filter of the keys that it wrote outside the scope. A later `keep` write to such a key lists that tag as replaced in the fields that it sets. The tag is taken as the clock is left, so after a real revert it does not reach the writes that the process has never seen. A clock that has forked is forgotten.

A map from each key to its last tag would have needed a bound on the keys. A wrong yes from the filter only adds a tombstone that removes nothing.

## Test

`OutsideWritesTest.aWriteReplacesTheTrainsOwnValuesUnderEarlierClocksAndNoOthers`.

## Cost

Up to 4 KiB for each of the last 64 clocks that wrote outside the scope.
