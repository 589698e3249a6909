# S10. A thief splits the depots of a fleet that has no `--fleet`

Status: open

Scripts: `stolen-train-names-depots-apart`

## How it showed

A thief splits the depots of a fleet that has no `--fleet`, by telling them different names. `stolen-train-names-depots-apart`. See `Membership.plus`.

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
