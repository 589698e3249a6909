# N322. A lease cannot overrun the log's size in a fleet of several depots

Status: mended

Found by: a model that traced `--revocations` seed 409550386584 on 13a74e00. It was not shown on real processes.

## How it showed

Trains of a depot with a 3 kB log took up to five snapshots in a row, although the mend of [N94](N94-small-log-causes-one-snapshot-after-another.md) should have made the second the last.

## Cause

A depot that knows of other depots truncates its log twice at each tick, with two ages. Only the first truncation was told which leases hold against the size limit. N94's tests had one depot.

## Mend

Both truncations are told.

## Test

`SmallLogTest.theSecondSnapshotIsTheLastInAFleetOfSeveralDepots` saw five snapshots without the mend.

## Cost

That of N94's mend, now in every fleet.
