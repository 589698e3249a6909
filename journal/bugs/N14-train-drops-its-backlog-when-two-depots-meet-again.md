# N14. A train drops its backlog when two depots meet again

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train had a part of one depot's writes, and was linked to another. The two depots met, and half a second later the train's link was cut. At a third depot it said `current`.

## Cause

The holder made a new edition of its entry as it met the other depot. That ended the train's target, and the new target was due only a second later.

## Mend

An edition of the same run [ends nothing](N12-train-of-a-new-depot-forgets-its-backlog.md). After a real restart the new target must still come first. So a depot sends its untold targets ahead of any depot's entry, and its map ahead of a new run's target.
A depot is not sent the targets of depots that it hears itself. It now says which runs it hears, since its link may be to a run that has ended.

## Test

`LastingTargetsTest.aTrainKeepsItsBacklogIfItIsCutOff…` and `evenIfTheHolderHasRestarted` failed on every seed without the mend. The runs that a depot hears have no scripted test.

## What failed

Sending every target to every train failed `WaysOutTest`, because a train then waited for a backlog that its depot had fetched within a second. It would also cost a map for each depot and train whenever a depot starts.
So a train says whether it has another depot's target, and only such trains are sent them early.

## Cost

Two numbered fields in `Standing`. A train of d8a37b6d does not set them, and keeps the bug until it is upgraded.
