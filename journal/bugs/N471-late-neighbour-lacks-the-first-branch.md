# N471. A neighbour that links during a fork's repair never gets the first set

Status: open

Found by: a model that traced `--wider` seed 3420002203. That seed passes on 4a476015, and fails on 9fdf3145 with the commits `c8bc15a6..4a476015` applied. It was not shown on real processes.

## How it showed

A neighbour was switched off while a train was reverted and found its fork. It came back and linked with that train, and then lacked all four records of the first set for good. Every other replica had both sets.

## Cause

The first set had left the peers' logs. By reading, `ForkCheck.isNewStoreEnough` then drops the copies of that set, because the second set has not yet spread. But the writer can still send its second set, under the disputed tags, before it replaces its store.
8b4dea73 added that rule with its fix for a neighbour that took the second set earlier ([L17](L17-reverted-machine-reuses-tags.md)). Before it, the first set was never copied from records, so this looks like a gap in that fix and not a regression.

## What is left

No fix has been tried, because it was found as the code froze. The writer could withhold the disputed ticks from neighbours, or always copy the first set if it has neighbours.

## Test

`LateNeighbourOfAForkTest` is expected to fail.
