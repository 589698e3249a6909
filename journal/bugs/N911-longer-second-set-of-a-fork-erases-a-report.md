# N911. A fork's longer second set erases a value of the first

Status: mended

Found by: a model tester, on df9984c0. It is what was left of [N820](N820-probe-takes-two-writes-of-a-fork-for-one.md).

Scripts: none

## How it showed

A train was reverted with its memory after eleven writes had left its depot's log. Its 32nd write after that went to a record of the first set, whose value was then gone with no conflict.

## Cause

Where a new store will bring the first set, that set is copied only in the records that the second set writes. Those were taken from the probe, which ends at the depot's last tick.

## Mend

The choice has moved to the commit lane, where the forked clock has just been left and its last write is known. It reads the second set from the log to its end, and copies everything if the log cannot give it. Choosing at the probe, as was proposed, would have missed the writes made between the probe and the repair.

## Test

`OldForksTest.aWriteBeyondTheEndOfTheFirstBranchLeavesItsValueAsAConflict`, with a first set of one write, and with one that takes two probes.

## Cost

The second set is read once more for each probe that differs, while commits wait.
