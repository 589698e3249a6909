# C73. A depot of release 0.3.0 leaves writes in its train's outbox

Status: open

Found by: the author of the outbox.

Scripts: `old-depot-leaves-writes-in-a-trains-outbox`

## How it showed

An upgraded train whose only depot runs release 0.3.0 keeps each of its writes in both copies of its outbox for a whole `--log-retention`. That costs disk, and nothing else.

## Cause

That release cannot say that two depots have a write.

## What is left

All of it, until the depot is upgraded. The script needs `AUDIT_PREVIOUS` to name that release's `bin/tideline`, and reports that it missed its case without it.
