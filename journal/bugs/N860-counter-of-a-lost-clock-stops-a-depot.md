# N860. A blind reset of a counter whose clock is lost stops a depot

Status: mended

Found by: the simulator, in `--counters --seed 674419305859` on the commit that added link version 9. By reading, 0.5.0 has the bug too.

## How it showed

The depot failed with `clock … is not in the lineage`, just after `accept-loss`.

## Cause

A counter's total is named after the clock that made it, and a copy keeps that name. To see what a blind write had cancelled, the depot looked for that clock's increments in its log, and the search assumed that the clock was known. Here every disk that knew it had been lost.

## Mend

The log has no write of an unknown clock, so the search now finds none, and the counter shows both sums as it does when the log is too short. `UnknownClockTest` shows it, and the seed passes with only this change.
