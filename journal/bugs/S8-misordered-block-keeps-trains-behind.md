# S8. One misordered block keeps returning trains out for good

Status: open

Scripts: `misordered-block-keeps-trains-behind`

## How it showed

One misordered block keeps returning trains out for good. `misordered-block-keeps-trains-behind`. `Block.verify` lets a clock's row come before its parent's. Trap: refusing in `decode` makes existing logs unreadable.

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
