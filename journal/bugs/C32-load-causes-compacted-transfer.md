# C32. Load causes a compacted transfer

Status: open

Scripts: `load-causes-compacted-transfer`

## How it showed

Load causes a compacted transfer, which the README says never happens. `load-causes-compacted-transfer`. `LinkMeter.ownRate` ignores fewer than four urgent streams.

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
