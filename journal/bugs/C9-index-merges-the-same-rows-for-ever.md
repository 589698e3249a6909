# C9. An index merges the same rows for ever

Status: open

Scripts: `index-merges-the-same-rows-for-ever`

## How it showed

An index merges the same rows for ever, writing over 50 MiB a second while idle, on every replica. `index-merges-the-same-rows-for-ever`. Each small merge makes another small level. Trap: a lower constant only moves the edge.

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
