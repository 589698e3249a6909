# N471. A neighbour that links during a fork's repair never gets the first set

Status: mended

Found by: a model that traced `--wider` seed 3420002203. That seed passes on 4a476015, and fails on 9fdf3145 with the commits `c8bc15a6..4a476015` applied. It was not shown on real processes.

## How it showed

A neighbour was switched off while a train was reverted and found its fork. It came back and linked with that train, and then lacked all four records of the first set for good. Every other replica had both sets.

## Cause

The first set had left the peers' logs. By reading, `ForkCheck.isNewStoreEnough` then drops the copies of that set, because the second set has not yet spread. But the writer can still send its second set, under the disputed tags, before it replaces its store.
8b4dea73 added that rule with its fix for a neighbour that took the second set earlier ([L17](L17-reverted-machine-reuses-tags.md)). Before it, the first set was never copied from records, so this looks like a gap in that fix and not a regression.

## Fix

From finding such a fork until it has replaced its store, the writer sends no stream and no parcels to a train that lacks the disputed ticks (`Forks.wouldSpreadTo`). The wish for a new store is saved, so this outlasts a restart.
A neighbour that holds those ticks is still served, because it may be the writer's way to a depot.

Always copying the first set was rejected, since a copy undoes an absent train's delete of its original.

## Test

`LateNeighbourOfAForkTest` was expected to fail, and now passes.

## Cost

Such a train gets none of the writer's writes until one of the two has reached a depot, and asks again ten times a second. By reading, a reverted depot can still give its second set to a lagging depot, since withholding it could stall the repair.
