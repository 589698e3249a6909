# N204. A reverted train loses new writes that a neighbour took, if the depot has reclaimed

Status: mended

Scripts: none

## How it showed

A model found it with `simulate --wider`. A train is reverted with its memory by more than `--reclaim-after`. A neighbour that never had the first set of writes takes the second set, before either train reaches a depot. The second set then never reaches the depots, and every replica says `current`. Unlike [L17](L17-reverted-machine-reuses-tags.md), it needs no restart.

## Cause

The depot can no longer compare those ticks. `ForkCheck.judgeUnseen` then takes only the ticks that the process never sent for a fork, since the neighbour might have carried the others to the depot.

## Mend

The depot searches its store for other values under those tags, which proves the fork, and gives the writer copies of them for the neighbour. We first thought that this needed lasting hashes. [L17](L17-reverted-machine-reuses-tags.md#with-the-records-as-evidence) has the cost, and the case in which nothing of the first set stands.

## Test

`OldForksTest.writesThatOnlyANeighbourHasTakenSurviveThoughTheDepotHasReclaimed` failed without the fix.
