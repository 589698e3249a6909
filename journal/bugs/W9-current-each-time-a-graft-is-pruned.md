# W9. `current` and 404 each time an idle graft is pruned

Status: open

Scripts: `current-each-time-a-graft-is-pruned`

## How it showed

`current` and 404 each time an idle graft is pruned. `current-each-time-a-graft-is-pruned`
A lag counts only on a streaming link. Not pruning passes this script, but the simulator then still found two false `current`s, so honour lags on standby links too.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
