# C12. A train on a slow link between tunnels never gets another write

Status: open

Scripts: `prepared-transfer-stuck-between-tunnels`

## How it showed

A train on a slow link between tunnels never gets another write. `prepared-transfer-stuck-between-tunnels`
It was switched from a delta that would have worked. Count resumptions that reach no new key, and then go back. Trap: keeping half a shard brings deleted records back.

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
