# N13. A train that is killed forgets a backlog that had grown

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train that lacked 200 writes of a depot linked again, when the depot had 3,000 more. It was killed just after the first of those came. At another depot it then said `current`.

## Cause

Only a new target was saved at once. One that had grown waited for the routine save, up to 5 s later.

## Mend

Every growth of a target is saved at once, whether its holder or another depot tells of it.

## Test

`LastingTargetsTest.aTrainThatCrashesKeepsABacklogThatHasJustGrown` failed on two seeds of three without the mend. Depots run the same code, but `soDoesADepot` passed on the old code too, so the bug has not been shown on a depot.

## Cost

A replica that is behind a busy depot saves its metadata about once a second, where it did so every 5 s. The time that this takes was not measured.
