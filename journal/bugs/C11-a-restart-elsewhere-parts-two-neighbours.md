# C11. A restart elsewhere stops two neighbours exchanging writes

Status: open

Scripts: `a-restart-elsewhere-parts-two-neighbours`

## How it showed

A restart elsewhere stops two neighbours exchanging writes, for as long as their link lasts. `a-restart-elsewhere-parts-two-neighbours`. Add up every map that the peer has announced on the link.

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
