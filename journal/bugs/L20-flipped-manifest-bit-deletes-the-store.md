# L20. One flipped bit in the MANIFEST makes RocksDB delete the store's sound tables

Status: mended

Scripts: `flipped-manifest-bit-deletes-the-store`

## How it showed

One flipped bit in the MANIFEST makes RocksDB delete the store's sound tables, which may be the last copy. `flipped-manifest-bit-deletes-the-store`
A length past the end passes for a torn tail. Open it read-only first. Trap: C30 needs a really torn tail to be accepted.

## Cause

RocksDB takes a length that runs past the end for a torn tail, and then deletes every table that the later records name.

## Mend

`ManifestCheck` verifies every record's checksum first. A bad one with a sound one after it is damage, and the store is set aside whole. Otherwise the store is opened read-only, to see which tables it no longer lists. They may be deleted only if the log has every write beyond the rest. If the log is new, and the MANIFEST's end was bad, they are moved to `salvage/`.
The first form set the whole store aside whenever the log was empty, which an attacker showed to happen after an ordinary kill. The second missed a lost last record of a compaction, since RocksDB opens only a few tables: now every listed table must be there.

## Test

`StoreDamageTest.noFlippedLengthInTheManifestCostsATable…` and `StoreFaultTest.aTableThatAKillLeftBehindIsNoDamage…` failed with their mends taken out, as did `StoreDamageTest.aListedTableThatIsMissing…`. The script passes in both modes.

## Attack

The first mend took an ordinary kill in a new train's first install for damage, for good, and set a sound store aside after a kill in a flush together with any damage to the log. The second still let RocksDB delete the only tables, if the last record of the MANIFEST was a compaction's and the store had more tables than are opened at a start; that was shown on a store built by hand. Both were mended and rechecked.

A later attack: A bad MANIFEST was combined with damaged, lost and older logs. The last cost the tables, as told under L5, and was mended and rechecked.

## Cost

One read-only open at each start.
