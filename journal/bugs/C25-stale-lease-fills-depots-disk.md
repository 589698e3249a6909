# C25. A lease that is renewed for ever fills the disk, and clients get 507

Status: open

Scripts: `stale-lease-fills-depots-disk`

## How it showed

A lease that is renewed for ever fills the disk, and clients get 507. `stale-lease-fills-depots-disk`. Trap: a flapping train that does advance needs its lease.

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
