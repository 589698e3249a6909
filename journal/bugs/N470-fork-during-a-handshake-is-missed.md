# N470. A reverted train never compares a reused tag

Status: mended

Found by: a model that traced `--wider` seed 3420000235 on 4a476015. It was not shown on real processes.

## How it showed

A reverted train acknowledged a write under a tag that its depot already held. No other replica ever got that write, the train never got the first write with that tag, and all said `current`.
The depot's log still had the first write and no neighbour was linked, so this is none of the open cases of [L17](L17-reverted-machine-reuses-tags.md). The seed loses the same write on the parent of 8b4dea73.

## Cause

The log has a write a few milliseconds before the loop hears that its commit is over. The depot's map arrived in between. `RunningClock` had already counted the tick as used, so the map did not seem to be ahead.
`Confirmations` did not yet count it as written, so there seemed to be nothing to compare. The depot's next receipt called the tag settled, and a train never compares its settled writes.

## Fix

A map that arrives during a commit, and claims ticks of the running clock beyond those written, is kept until the commit is over. It is then checked as usual. Meanwhile that link does not stream and nothing is settled.
This replaces a rule that looked at all maps again after a commit whose clock was spent.

Merely looking again after the commit also cleared the seed. But a receipt or a stream could then still come first, if the commit took longer than a round trip.

## Test

`ForkDuringACommitTest` pauses the train so that the map falls into the gap. Without the fix, 3 of its 12 seeds lose the write. Two earlier scripts had slowed the commit lane, which delays the work and does not widen the gap.

## Cost

Such a link waits for one commit. No format or message changed.
