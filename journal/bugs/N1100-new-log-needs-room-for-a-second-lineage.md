# N1100. A new log needs room for a second lineage

Status: mended

Found by: a model tester, who read the code behind N1042.

## How it showed

It was not seen on a real full disk. In a test, a start after damage to the log failed with `no room` if the lineage could not be copied. A large fleet's lineage is larger than the reserve of 1 MB.

## Cause

`Quarantine.bequeath` always copied the lineage into the new log. N1042 makes room for that by deleting the store, but after damage nothing may be deleted.

## Mend

It moves the lineage if a copy does not fit. It still copies where there is room, since the old file lies beside damage. It moves only a file that reads whole, and a second try after a crash leaves the moved file alone.

Test: `ScopeChangeTest.aNewLogInheritsTheLineageWithNoRoomForACopy`, for a damaged log and a retired one.

## What is left

If the lineage itself is damaged and its sound part does not fit, the start still fails until there is room.
