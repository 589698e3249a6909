# N272. `accept-loss` undoes the deletes that a damaged replica took before its upgrade

Status: mended

Found by: a model that tested the fix of [N270](N270-salvaged-writes-are-saved-beside-their-reissued-copies.md), which exposed it.

## How it showed

Damage destroyed one unsent write in the log of a train that ran 0.3.0. While it was restoring, clients deleted and changed records whose writes were stranded behind that one. The train was upgraded, and an operator ran `salvage`, `accept-loss` and `import`. A deleted record and a removed field came back, and a replaced value showed as a conflict.

## Cause

Release 0.3.0 kept an outline of each such edit, with the map of the writes that it followed. `OldOutlines` removed only the values in that map. Since N270, `accept-loss` reissues the stranded values even after `salvage`, and their new tags are in no outline's map.

## Mend

`OldOutlines` adds the copies of a map's missing writes to that map. `CopyFinder` finds them by their marks, so a restart between the copies and the removals changes nothing.

## Test

`AcceptLossTest.aDeleteThatAnOldReleaseOutlinedRemovesTheCopiesOfEarlierWritesOnly` and `anOutlinedDeleteSurvivesAPowerCutAtAnyPoint` failed before the fix.

## Cost

A folder that has outlines searches the lineage once for each map in each step of 1,000 records. No format or message changes.
