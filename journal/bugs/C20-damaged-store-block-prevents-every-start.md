# C20. One flipped bit prevents every start

Status: open

Scripts: `damaged-store-block-prevents-every-start`

## How it showed

One flipped bit prevents every start. `damaged-store-block-prevents-every-start`. `IndexSet` reads the store outside the loop that mends it.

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
