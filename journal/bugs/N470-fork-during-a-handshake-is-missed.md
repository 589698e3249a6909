# N470. A reverted train never compares a reused tag

Status: open

Found by: a model that traced `--wider` seed 3420000235 on 4a476015. It was not shown on real processes.

## How it showed

A reverted train acknowledged a write under a tag that its depot already held. No other replica ever got that write, the train never got the first write with that tag, and all said `current`.
The depot's log still had the first write and no neighbour was linked, so this is none of the open cases of [L17](L17-reverted-machine-reuses-tags.md). The seed loses the same write on the parent of 8b4dea73.

## Cause

The depot's map arrived 2 ms before the write was acknowledged, and the train never asked to compare it. By reading, `RunningClock` had already counted the tick as used, while `Confirmations.checkFirst` did not yet count it as written.
Why `Confirmations.confirm` did not catch it at the depot's next map was not traced.

## What is left

No fix has been tried, because it was found as the code froze. `checkFirst` should probably count the ticks of a commit in progress.

## Test

There is no scripted test yet. Two scripts that ended a slow commit around the expected arrival of the map lost nothing, so the cause above is incomplete or wrong. Run `bin/tideline simulate --wider --seeds 1 --seed 3420000235` on 4a476015.
