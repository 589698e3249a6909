# C19. A rotten staged file costs the whole sound store

Status: open

Scripts: `rotten-staged-file-costs-the-store`

## How it showed

A rotten staged file costs the whole sound store. `rotten-staged-file-costs-the-store`. Verify before the install. Trap: RocksDB's own check reports it as damage to the store.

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
