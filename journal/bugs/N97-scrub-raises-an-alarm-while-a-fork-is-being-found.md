# N97. The scrub raises an alarm while a fork is being found

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--revocations` seed 977146452308 on 4250662c, a reverted train reported that its records differed from its depot's, just after it had repaired the fork.

## Cause

The train asked for a comparison of records while its comparison of writes was still under way.

## Mend

The scrub leaves out a depot until its writes have been compared.

## Test

`ForksTest.theScrubRaisesNoAlarmWhileAForkIsBeingFound`.

## Cost

None.
