# C17. A depot's own snapshot spool costs it its log, and gives clients 507

Status: open

Scripts: `snapshot-spool-eats-depots-log`, `snapshot-spool-causes-507`

## How it showed

A depot's own snapshot spool costs it its log, and gives clients 507. `snapshot-spool-eats-depots-log`, `snapshot-spool-causes-507`. The log is cut before derived data has gone. Trap: a snapshot that does not fit must still finish.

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
