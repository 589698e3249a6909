# N390. A blind write erases its replica's conflicting value in a mixed fleet

Status: mended

Found by: a model that tested the merge rules on real processes.

## How it showed

One member still ran d8a37b6d. A damaged train rated a defect 5, a newer rating of 1 reached it during its refill, and it then rated the defect 3. The 5 vanished everywhere, although only the 1 had been shown.

## Cause

The fix of [N2](N2-write-erases-its-replicas-own-conflict.md) makes such a write sparing, which needs feature level 2. Below that level `BlindWriter` dropped the mark and kept its clock, so the write replaced that clock's earlier value.

## Mend

`BlindWriter` now makes such a commit under a new clock.

## Test

`BlindWritesTest.itAlsoOutlivesThemBeforeTheFleetIsUpgraded` failed before the fix.

## Cost

Below level 2, each such commit opens a clock. The daily allowance of `SpareClocks` does not apply, because it would erase values and a refill ends. A record of over 512 KB counts as contested whenever any peer's newer write has arrived.
