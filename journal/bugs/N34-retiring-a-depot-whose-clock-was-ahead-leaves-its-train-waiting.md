# N34. Retiring a depot whose clock was ahead leaves its train waiting

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

Retiring a depot whose clock was ahead can leave its train `catching-up`.

What it takes: a depot's clock was ahead.

## Cause

`Roster.retire` dates the retirement below an edition that only the train saw.

## Mend

A train tells its depot how long ago it got each target. The fleet's reports say how long ago a name was retired. Both come from steady clocks, and `DepotRuns` ends a target that is older than the retirement.

## Test

`LastingTargetsTest.retiringADepotEndsABacklogThatItDatedInTheFuture`.

## Cost

A train does not save the age of a target. If it restarts between the retirement and its next link, the operator must retire the depot again, which now works.
