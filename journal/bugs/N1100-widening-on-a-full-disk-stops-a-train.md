# N1100. Widening on a full disk stops a train for good

Status: mended

Found by: a model tester, during the work on 0.5.1.

## How it showed

A train with 72,000 clocks in its lineage and 100 KB free was given another range. It exited in the second step, and every later start failed with "no room".

## Cause

`ScopeChange.replaceRetired` copied the lineage and the metadata into the new log before it deleted the store, with only the reserve of 1 MB to do it in. A log that is set aside for damage needed the same room.

## Mend

The store and the indexes go first. That alone would not do for damage, where nothing may be deleted, so `Quarantine.bequeath` moves the lineage if a copy does not fit. It still copies where there is room, since the old file lies beside damage. It moves only a file that reads whole, and a second try after a crash leaves the moved file alone.

Test: `ScopeChangeTest.aNewLogInheritsTheLineageWithNoRoomForACopy`, for both kinds of predecessor.

## What is left

If the lineage itself is damaged and its sound part does not fit, the start still fails until there is room. A disk that fills during a start can still end that one start.
