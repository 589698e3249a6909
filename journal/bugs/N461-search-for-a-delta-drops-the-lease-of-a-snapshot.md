# N461. The search for a delta drops the lease of a snapshot

Status: mended

Found by: a model that tested d3559f2c on real processes.

## How it showed

A train that listed two depots with small logs took a third snapshot, when each took over a minute. The mend of [N94](N94-small-log-causes-one-snapshot-after-another.md) should have made the second the last.

## Cause

The train cancels its request while it asks its other depots for a delta. That released its lease, and with it the mark that lets the lease hold against the size limit.

## Mend

A cancelled request leaves a marked lease to expire, as a cut link does.

## Test

`SmallLogTest.theSecondSnapshotIsTheLastThoughTheTrainLooksForADeltaBeforeIt` saw three snapshots without the mend.

## Cost

A peer that has had a snapshot and then goes elsewhere pins the log for a minute more. One that keeps asking and cancelling can keep its lease meanwhile. The log still exceeds its size by no more than a quarter of the free disk.
