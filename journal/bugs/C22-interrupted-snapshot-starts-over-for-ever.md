# C22. An interrupted whole snapshot starts over for ever

Status: open

Scripts: `interrupted-snapshot-starts-over-for-ever`

## How it showed

An interrupted whole snapshot starts over for ever, if it is spread over more than `--reclaim-after`. `interrupted-snapshot-starts-over-for-ever`. Trap: just removing the check brings deleted records back.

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
