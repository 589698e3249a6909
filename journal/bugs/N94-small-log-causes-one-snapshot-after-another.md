# N94. A small log causes one snapshot after another

Status: partly mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seed 730000001488 on d8a37b6d, a train was not `current` after a minute under load. It installed three snapshots in the last 25 s, and converged afterwards.

## Cause

Its depot's log held 20 kB, and the size limit overrides a lease. Each snapshot took about 10 s, in which more than that was written. So the writes since the snapshot had gone when it ended.

## Mend

Once a peer has been sent a whole snapshot, its lease holds against `--log-max-size` until it has caught up, or has been away for a minute. So the second snapshot is the last. The log may exceed its size by a quarter of the disk that is still free, so a slow train cannot fill a depot's disk.

## What is left

The first snapshot is still followed by a second. More can follow if the source restarts, if the peer changes its source, or if the disk has too little room.

The first form of the mend protected the lease from the start of the first snapshot. It was dropped after reading the audit `log_over_its_size`, which requires a depot to keep to its limit while a slow train catches up, if need be by snapshot. So the limit gives way only after it has cost a snapshot.

## Test

`SmallLogTest.theSecondSnapshotIsTheLast…` saw four or five snapshots without the mend. Two more cases show that the log shrinks again and that it does not fill the disk. `oneSnapshotIsEnough…` is still expected to fail.

## Cost

A log can be larger than `--log-max-size` during such a catch-up. A replica measures its free disk twice a second.
