# W9. `current` and 404 each time an idle graft is pruned

Status: mended

Scripts: `current-each-time-a-graft-is-pruned`

## How it showed

`current` and 404 each time an idle graft is pruned. `current-each-time-a-graft-is-pruned`
A lag counts only on a streaming link. Not pruning passes this script, but the simulator then still found two false `current`s, so honour lags on standby links too.

## Cause

A lag counted only on a streaming link, and an idle graft was pruned.

## Mend

A named lag counts on a standby link too, if this depot lacks its witness, and lasts until the write is here or the peer turns out not to have it. A graft into another tree stays while that peer has lags. A depot also goes on saying that a fellow's heartbeats are queued once that link is on standby: `FreshnessAudit` found that in 2 of about 2,500 seeds, after the first mend.

## Test

`BacklogTest.aDepotInAnotherTreeStaysCatchingUpWhileNothingArrives` failed on the code before the mend. So did `aDepotGoesOnSayingThatHeartbeatsAreQueued…` on the first mend. `FreshnessAudit` now runs in every random run. The script passes.

## Attack

Only read, apart from the simulated meshes told under W3 and W4.

A later attack: In the random fleets told under W3, depots below a stalled one said `current` and 404 for a moment whenever a link above them was made again, which a waiting `wait_for=current` caught. That was mended and rechecked. The script passes with `control`.

## Cost

A depot sends its standby peers a map when a lag of a second or more ends.
