# L5. Losing `log/` loses the unsent writes in a sound store

Status: mended

Scripts: `sound-store-is-set-aside-with-the-only-copies`

## How it showed

Losing `log/` loses the unsent writes in a sound store. `sound-store-is-set-aside-with-the-only-copies`
`StoredReplica.openAsItIs` sets the store aside for want of the lineage, and nothing reads it again. Keep a copy of the lineage with the store, and let `salvage` read stores.

## Cause

The store's writes mean nothing without the lineage, and the only copy of that was in `log/`. Nothing could read a store once it was set aside.

## Mend

`store/lineage` is a second copy (`LineageCopy`), brought up to date before each ingest. So the store is kept, and its unsent writes go by snapshot.
If a store is set aside all the same, `tideline salvage` reads its tables (`TableRemains`), with no need of the MANIFEST, and steps over bad blocks.
Before a store is set aside, its labels are read, and its rows too if the log is lost (`UnloggedWrites`). Whatever no log names is awaited, so the store is kept, and the replica is `restoring` and counts its own as unsent.
Trusting any log that was not empty had let one from an older copy get the store deleted. What is printed has each record's removals, nulls and losing values (`SalvagedEdits`).

## Test

`RecoveryFromDamageTest.theUnsentWritesInASoundStoreOutliveTheWholeLog` and `StoreFaultTest.whatOnlyAStoreThatWasSetAsideHasIsPrintedButForItsBadBlocks` failed with the mends taken out. The script passes, also with `--control`.
`StoreFaultTest.aStoreThatIsAheadOfItsLogIsAwaitedAndKept` and `whatIsPrintedFromAStoreHasItsRemovalsAndNulls` cover what a second attack found. Each failed with its mend taken out, and its three scripts pass.

## Attack

Deleted `log/`, `store/`, `CURRENT` or the lineage, and cut the lineage or the MANIFEST short: nothing was denied or lost. After a kill in a flush, L20's first mend set the sound store aside when `log/` was lost, and 100 unsent writes did not reach the depot. That was mended and rechecked.

A later attack: With an older copy of `log/` and a bad MANIFEST, the store was set aside and then deleted, with 100 unsent writes in sound tables. And `salvage` of a store left out values that had lost a conflict, removals of fields, and nulls. Both were mended and rechecked, the first also on a lone depot.

## Cost

The lineage is on disk twice, and read twice at a start. A flush that follows a new clock has one more fsync. What is printed from a store is a record's fields, not its writes. For deletes that had been reclaimed, see [W55](W55-salvage-of-a-store-ignores-reclaiming.md).
