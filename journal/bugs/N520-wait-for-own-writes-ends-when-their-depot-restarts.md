# N520. A wait for a replica's own writes ends when their depot restarts

Status: mended

Found by: a model that traced seed 288145366291 on 0821ee23. It was not shown on real processes.

## How it showed

A depot showed a train writes of the train's own that its disk lacked. The train lost that link, the depot restarted, and the train moved to another depot. It stopped `restoring` as soon as it heard of the restart, although the first depot still had those writes.

## Cause

A target lapses when a later run of its holder is heard of, because that run may have lost writes. A backlog's target is then replaced by the new run's. The target for the replica's own writes had no such successor.

A roll call usually hides this. In the seed, the train was one of two clones, and its roll call had just ended. A disk whose name was once retired holds no roll call at all.

## Fix

A depot's target for own writes now outlasts its run until the replica has no backlog left. The backlogs cannot say which writes are its own, since it may never have heard of their clock. A retirement and `accept-loss` end the wait at once, as before.

## Test

`LateWritesTest.aWaitForOwnWritesOutlastsARestart…` failed without the fix. The case after it is for the opposite fault. With the fix applied to 0821ee23, the seed is clean.

## Cost

If the depot has really lost those writes, the replica stays `restoring` until it has met its other targets.
