# N283. A lagging depot makes a train drop its snapshot

Status: mended

Found by: a model that tested dee485f8 on real processes. d8a37b6d has the bug too.

## How it showed

A train had 23 MB of a 30 MB snapshot, and moved to a depot that was linked with the first but 3 s behind. It fetched all 30 MB again.

## Cause

A source says that a transfer has diverged if its log lacks any staged write at that instant, and the train dropped the snapshot at once.

## Fix

The train keeps the snapshot and asks again every second (`LaggingSource`). It drops it after 7 s if the depot is `current`, after 40 s if the depot is `catching-up`, and at once if the depot is cut off or restoring. The time is counted across links.

The wait has a limit because a depot may be waiting for writes that are gone, and the train gets no other writes meanwhile. So a depot that is over 40 s behind still costs the train its snapshot.

## Test

`InterruptedSnapshotTest.aDepotThatIsSomeSecondsBehindIsWaitedFor`, and the case after it for the limit.

## Cost

A transfer that really has diverged starts again up to 40 s later.
