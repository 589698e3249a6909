# N392. A blind write does not resolve a value that is reissued

Status: mended

Found by: a model that tested the merge rules on real processes.

## How it showed

A damaged train took a patch whose `resolves` named a value that was stranded behind a destroyed write. After `accept-loss` that value was back as a conflict. The same happened if release 0.3.0 had taken the patch.

## Cause

`accept-loss` gave the value a new tag, and the patch kept its own tag and contents. `OwedRemovals` looked only for the tag that the client had given.

## Mend

`FormerWrites` now knows the copies of a write, and a resolved tag stands for them too. That holds wherever the patch is admitted, and for the outlines of release 0.3.0.

## Test

`AcceptLossTest.aBlindWriteResolvesTheCopyOfTheValueThatItNames` shows it. Before the fix the copy stayed as a conflict.

## Cost

Admitting a blind write searches the parentless clocks once for each tag that it resolves.
