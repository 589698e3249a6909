# W55. `salvage` of a store brings back what was removed and reclaimed

Status: mended

Found by: the tester of the operator's tools.

What the last section leaves now goes to [a review file](../hearing-every-holder.md#rows-that-nothing-vouches-for), and the replica refuses reads until a person has judged it.

Regression scripts: `salvage-prints-records-that-were-deleted`, `salvaged-store-forgets-its-reclaimed-deletes`

## How it showed

A depot's store was set aside, and no peer in reach had its writes. The operator followed the runbook. Records that had been deleted for longer than `--reclaim-after` came back, in two ways:

1. `tideline salvage` printed them as live.
2. A train that had been away refilled the depot with its old records. `salvage` printed the later puts and none of the removals, so a deleted record, a removed field and a replaced value were back everywhere.

## Cause

`salvage` merged the rows of all the tables, in no order, and printed the tombstones that it found. A sweep drops a tombstone by replacing or deleting its row, which such a merge ignores. So once a compaction has dropped the tombstone, an older table's value stands alone.
And nothing read the reclaimed map, which says that a value that the store no longer has was removed.

## Mend

Both matter only if the replica lacks some of that store's reclaimed map, and nothing changes otherwise (`SetAsideStore`).

1. If the store's `MANIFEST` is sound, and names just the tables that are there, each row is read through RocksDB, which knows their order (`ListedRows`). Where that meets a bad block, the merge is used as before.
2. The replica's own records are joined with the store's, [as with a whole snapshot](../../docs/reclaiming.md#how-it-works), and the implied tombstones are printed.
   A missing table or a bad block would look like a removal, and so lose data. So a removal is printed only if every block that could have the record was read, and the `MANIFEST` shows that the tables are all there. Otherwise a warning names the record.

The same tester saw that a store which was set aside for a missing table was printed with no warning, though that table's deletes were lost with it. It now gets the warning for parts that cannot be read.

## Test

`SalvageOfReclaimedTest.whatItHadRemovedStaysRemoved` fails without the second mend, and the two cases after it fail if a doubt is ignored. `ListedRowsTest` holds the first.
Both of the tester's scripts pass with `listed`, and show what is left without it.

## Attack

If the replica had been killed before `salvage`, the records that were only in its log were not visited, and 1,990 deleted ones stayed, with no warning. They now are. `evenFromRecordsThatOnlyTheDepotsLogHas` failed before that, and the tester's script passes.

**One part lost data, and was undone.** Where the `MANIFEST` was lost, the copies in `ends/` were at first taken to show that no table was missing. But a running replica drops the copy of a table that has vanished. The same tester removed a table and then the `MANIFEST`, and `salvage` printed deletes for 2,000 live records.
`butWhatMayLieInAMissingTable…` now has that case, and failed before.

Before that undoing, nine random histories with bad blocks, missing tables, two stores and a kill lost no live value. One with a missing table left 437 stale records, with the warning. Tables that were empty, halved or refused gave no false removal. A store of which only some tables were set aside was not tried.

After the undoing, three random salvages with the `MANIFEST` were exact. Without it nothing was lost, but 561 records kept removed values, and the warnings counted 561.

## Cost

Such a `salvage` reads the replica's whole store too, and looks up each record in the one that was set aside.

## A copy of the list

The store keeps `store/list-copy`, and adds to it after each flush and compaction (`ManifestCopy`, from the unreleased work). `salvage` reads by that copy if the `MANIFEST` is lost. Both scripts then passed, so they now destroy the copy too. `SalvageOfReclaimedTest.evenIfItHasLostItsManifest` and `aValueInAnOldTable…` have their earlier cases.
Each flush and compaction costs one small read and write more, with no fsync. Earlier releases ignore the file.

The copy counts only if it names just the tables that are there, so it does not help if the replica was also killed during a compaction. The unreleased work's option that prints doubtful values apart was not taken.

## What is left

**If the `MANIFEST` and its copy are lost, the first way remains,** and `salvage` says that it may. The tables cannot say what it said. Let one have a record's value, and another, made by a later compaction, the sweep's delete of that row.
If the value is the older, the record was deleted. If it is the newer, somebody made the record again, and the delete has only been carried along. A table that was ingested, and never compacted, has no sequence number but the one in the `MANIFEST`, so the files look alike, and leaving the value out would lose a saved write.
RocksDB's Java interface does not even show a table's deletes.

The second way remains for the records that the warnings name, which with neither list are all of them. Nothing else tells a record that was removed from one whose table is gone, as the attack showed.
