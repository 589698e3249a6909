# L5. Losing `log/` loses the unsent writes in a sound store

Status: open

Scripts: `sound-store-is-set-aside-with-the-only-copies`

## How it showed

Losing `log/` loses the unsent writes in a sound store. `sound-store-is-set-aside-with-the-only-copies`
`StoredReplica.openAsItIs` sets the store aside for want of the lineage, and nothing reads it again. Keep a copy of the lineage with the store, and let `salvage` read stores.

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
