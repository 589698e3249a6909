# N204. A reverted train loses new writes that a neighbour took, if the depot has reclaimed

Status: open

Scripts: none

## How it showed

A model found it with `simulate --wider`. A train is reverted with its memory by more than `--reclaim-after`. A neighbour that never had the first set of writes takes the second set, before either train reaches a depot. The second set then never reaches the depots, and every replica says `current`. Unlike [L17](L17-reverted-machine-reuses-tags.md), it needs no restart.

## Cause

The depot can no longer compare those ticks. `ForkCheck.judgeUnseen` then takes only the ticks that the process never sent for a fork, since the neighbour might have carried the others to the depot.

## Mend

None was tried. It needs the lasting hashes that L17 needs.

## Test

`OpenForksTest.writesThatOnlyANeighbourHasTakenSurviveThoughTheDepotHasReclaimed` is expected to fail.
