# N324. A depot of the previous release lets its peer off a run that lives

Status: mended

Found by: a model that traced seed 715143100783 on a5873f37. It was not shown on real processes.

## How it showed

In a row of four depots, the last spoke link version 6. The third said `current` without the first one's backlog, ten seconds after it had begun to wait for that.

## Cause

The third depot told the last that it awaited any run of the first. The last had that depot in reach, through the third, and ignores a lag that comes from the one who asks. So it answered that the wait was over.

## Mend

A depot names the run that it awaits, so version 6 lets it off only if that run is retired or replaced. The answer ends only that run's target. A train still names no run, because its depot answers for all that it lacks.

## What is left

A target that an earlier build saved or passed on names no run, and can still be ended in this way.

## Test

`LetOffTest` failed without the mend.

## Cost

In a mixed fleet, a depot's wait for the lost writes of a machine that was reverted with its memory no longer ends after ten seconds.
