# L20. One flipped bit in the MANIFEST makes RocksDB delete the store's sound tables

Status: open

Scripts: `flipped-manifest-bit-deletes-the-store`

## How it showed

One flipped bit in the MANIFEST makes RocksDB delete the store's sound tables, which may be the last copy. `flipped-manifest-bit-deletes-the-store`
A length past the end passes for a torn tail. Open it read-only first. Trap: C30 needs a really torn tail to be accepted.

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
