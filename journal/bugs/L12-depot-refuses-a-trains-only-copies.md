# L12. A depot refuses a train's only copies for six hours

Status: partly mended

Scripts: `only-copies-wait-behind-a-slow-fellow`

## How it showed

A depot refuses a train's only copies for six hours, and all its later writes with them, while the train says `current`. `depot-refuses-a-trains-only-copies`
One absent depot of 60, or one mistyped `--peer`, is enough (`SnapshotAcceptance.awaitsAFellow`). Rule 7.

## Cause

A depot waited a whole retention for an absent fellow, or for an address that had never answered, in the hope of a delta.

## Mend

It waits 25 s, counted over all that train's links. A depot with fellows offers a compacted transfer only of writes that another depot is known to hold, but for the last two or three seconds' while one is linked.

**What is left.** A depot that is still taking a *linked* fellow's backlog takes no snapshot from a train until that is over, which on a thin link was 457 s. Nothing is lost unless that train is. Dropping the wait would make every depot that returns from an outage take a snapshot, and force one on the fleet.
The depot must learn whether the fellow's map covers the train's *cutoff*, which no message says, and it may lack the lineage to compare their maps. A message for that has yet to be tried.

## Test

`AbsentFellowTest.aTrainsOnlyCopies…` and `evenIfNoLink…`, and `CompactionTest.aTrainThatMovesBetweenPartitionedDepots…`, failed on the code before the mend. `depot-refuses-a-trains-only-copies` passes in its modes `lost`, `typo` and `compacted`.

## Attack

Rule 7 does not hold at a depot that is taking a fellow's backlog over a thin link: it refuses a train's only copies, and its later writes, until that backlog is over. That took 457 s in the simulator, and real processes had taken nothing after 45 s. This is still open, and `slow-fellow-keeps-only-copies-out` shows it.

## Cost

A train that brings skipped writes across a partition of over 25 s costs every replica on that side a snapshot. Trains at a depot that is cut off with new writes catch up write by write.
