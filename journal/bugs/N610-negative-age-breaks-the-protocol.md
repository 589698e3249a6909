# N610. A depot drops an honest train for a negative age

Status: mended

Found by: a model that tested 7becd0a9, on real processes.

## How it showed

In ten recorded runs under faults, depots dropped honest trains 88 times with `it broke the protocol: number out of range`. In the case that we read, every link of that train ended at once for five seconds.

## Cause

The fix of [N256](N256-train-waits-for-a-backlog-that-a-reverted-depot-has-lost.md) caused it. `AwaitedWrites.tick` read the clock, dated a write by a second reading, and took its age from the first. If a millisecond ended between the two, the age was -1, and the train told that to every depot until its next interval.
No simulation could show it, because a simulated clock stood still within a step. The five seconds gave it away, after we had first suspected `AwaitedRun`.

## Fix

`tick` reads the clock once.

## Test

`MovingClockTest`, for which `VirtualLoop.letStepsTakeTime` lets the clock move within a step.

## Cost

None.
