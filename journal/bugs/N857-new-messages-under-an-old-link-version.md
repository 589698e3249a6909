# N857. Two new kinds of message and a new form of block went out under a released link version

Status: mended

Found by: comparing this build's messages with those of df9984c0. No release had the bug.

## How it showed

We recorded the fixtures of df9984c0, and the list of messages no longer matched: this build had two more in the middle. Reading the other changes since that commit showed a third case.

## Cause

`TargetsHeld`, `TargetsWanted` and [split slices](../stored-ranges.md) were written while version 8 was thought to be unreleased, and df9984c0 then became 0.5.0. A replica of that release ends its link at each of them. Among ten depots or more, an old depot would have lost its links just when it was behind. An old scoped train with a fast link would never have caught up from an upgraded depot.

The simulator could not see it, because both ends of its links run this build's code.

## Mend

There is now a link version 9, and all three wait for it. Three places that meant "version 8" by `NEWEST` now say so, or 0.5.0 would have been refused as 0.4.0 is. Half of the newer machines in the simulator's mixed fleets speak 8.

`BusyDepotTest.unlessItsTrainIsTooOldToReadThem` and `HeldTargetsTest.aDepotThatIsTooOldForTheNoticeIsSentNone` show it.

Until it is upgraded, a depot of 0.5.0 keeps N841, and a scoped train of 0.5.0 costs its depot the packing that it did before.
