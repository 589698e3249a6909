# W10. `current` two depots below a stalled one

Status: open

Scripts: `current-two-depots-below-a-stalled-one`

## How it showed

`current` two depots below a stalled one. `current-two-depots-below-a-stalled-one`
Holding the one witness is taken for holding the backlog. Trap: just dropping that filter lets one late depot mark a whole mesh.
The simulator missed W3 to W10 because it holds `current` only against what was announced. `simulator-takes-current-on-trust.patch` holds it against the truth.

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
