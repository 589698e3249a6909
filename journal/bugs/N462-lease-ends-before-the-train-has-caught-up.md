# N462. A lease ends before the train has caught up

Status: mended

Found by: a model that tested d3559f2c on real processes.

## How it showed

A depot with a log of 1 MB took 75 kB of writes a second, and the link to its train carried 105 kB. The log was cut ahead of the delta that followed the second snapshot, and the snapshots began again.

## Cause

`DeltaSender` released the lease once the peer had all that the verdict named, unless it lacked over 100,000 later writes. Far fewer writes can exceed the size limit, which counts bytes.

## Mend

A stream also keeps its lease while its peer lacks more than half of the size limit in bytes.

## Test

`SmallLogTest.theSecondSnapshotIsTheLastThoughALiveStreamsWorthOfWritesOverflowsTheLog` saw six to eight snapshots without the mend.

## Cost

A log can stay over its size for longer, within the bound of [N94](N94-small-log-causes-one-snapshot-after-another.md).
