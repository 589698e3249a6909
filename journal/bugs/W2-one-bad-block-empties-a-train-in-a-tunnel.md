# W2. One bad block empties a train in a tunnel

Status: partly mended

Found by: the search for bugs at the start of the round. The refused scans, and the table ends, by the history check.

Scripts: `train-gives-up-its-store-on-a-one-way-link`, `store-is-given-up-for-a-snapshot-that-cannot-fit`, `bad-block-refuses-records-that-never-lay-in-it`

The scripts for the parts that are mended are not kept in the project: `bad-label-table-refuses-every-scan`, `bad-table-end-refuses-its-whole-range`.

## How it showed

One bad block empties a train in a tunnel. `one-bad-block-empties-a-train-in-a-tunnel`
All its other records give 503, the port closes for up to 3 s, and a record that the crew then deletes comes back. `HttpApi.diskProblem` condemns the store with no peer to refill it.

## Cause

Whatever met a bad block stopped the replica to have its store replaced, whether or not anything could refill it.

## Mend

Damage is only noted (`StoreHealth`), and fails the read, the `keep` write or the snapshot that met it. `StoreReplacement` alone gives a store up: once the log, read through, or the linked peers between them hold all of it. A peer that has said that its own store is damaged (`StoreUnsound`) does not count, here or for `--until-synced`. The first form wanted one peer to hold it all, and a depot and two trains then waited for each other for ever.
The clients' port and their connections stay open across the restart (`ClientPort`, `HandlerGate`): requests under way are answered first, and new ones wait. A compaction that meets the block no longer stops flushes (see C24).
A store also opens around a table whose end is damaged or refused. It still cannot open, and is set aside at once, if the damage is to its MANIFEST or its newest label, or a table is missing. A train in a tunnel is then `restoring`, and gives 503.

A replica whose log was sound ends its restoring as soon as it holds all that this log names (`Salvager.hasRefilledTheStore`). It used to need a depot's word as well, which the survivor of two depots cannot give.
A flush that begins at a key in the bad block is saved all the same: RocksDB is made to put it in the top level, for which it reads nothing (`RocksDatabase.ingest`).

**One case needs an operator, and must.** If no log and no peer has some write of a damaged store, nothing can tell whether that write lay in the bad block. A snapshot without that block would claim the write, and deny its record for good.
So the store is kept and served, and is refilled if the write's other holder comes back. A peer that needs its snapshot now says so in `waiting_for`, with the way out.
A refusal is asked for again every two seconds, and forgotten once it is answered. The history check had seen two short faults, 30 s apart, count as one that had lasted (`StoreReplacementTest.twoShortRefusals…`, which fails if an answered refusal is kept).

**Scans go round damage that took none of their rows.** The history check found that one table whose index or footer was damaged failed every scan and query, even if it held only an old label. RocksDB's iterator opens every table of the top level, and the next one of each other level, whatever their keys.
When it fails, `DiskCursor` now goes on with `TableKeys`. That opens each table by itself, only on reaching the first key that the MANIFEST gives for it, and each row is then read by its key. Nothing on the disk is changed, so this holds for a refused read too, and the damage is still noted.
Exports, snapshots and the building of indexes use the same cursor.

**A table's end is restored from a copy.** RocksDB cannot open a table whose properties, index or footer is damaged, so every read of a key between that table's first and last got 503, though its rows were intact. A recent table is small, but spans nearly all keys.
In the history check that cost 30 of 59 records that were asked for (seed 7112), and so broke B12. The replica now copies all that follows the rows of each table to `store/ends`, within a few seconds and at a clean stop (`TableEnds`).
A start that cannot open a table writes that back, and the store is then sound. Rebuilding the table from its blocks would have needed a second reader of RocksDB's format, and a change to its MANIFEST.

## Test

`StoreFaultTest.onlyTheCallsThatNeedTheBlockFail…` failed when the store was given up at once, and `aTableThatCannotEvenBeOpened…` without its mend. `StoreReplacementTest`, whose `peersThatHoldItAllOnlyBetweenThemAreEnough` failed without its mend. So did `HandoverTest.aFellowWhoseStoreIsDamaged…`, for the check in `--until-synced`. `one-bad-block-empties-a-train-in-a-tunnel` passes, also with `--control`.
`StoreFaultTest.aTrainThatHasRefilledItsStoreAnswers…` and `aConnectionOutlivesTheReplacementOfTheStore`, `StoreDamageTest.aFlushThatBeginsInABadBlockIsStillSaved` and `StoreReplacementTest.aPeerThatWaitsForItsSnapshotSaysWhy` cover the later mends, and each failed with its own taken out.
So did `RefusedSectorIT`, which refuses a real process the end of a table. `store-is-given-up-where-restoring-cannot-end` passes in all three modes, and `refused-table-end-empties-a-train-in-a-tunnel` needed no further mend.
`DamagedScanTest` damages each table of rows in three places, and allows only the scans of that table's collection to fail. Both its cases, and `StoreFaultTest.norTheScansAndQueries…`, failed with the detour taken out. `TableKeysTest` deletes and compacts in the middle of one. `bad-label-table-refuses-every-scan` passes, though there the log can also refill the store.
B12 held in the history check's seeds 621, 652, 653 and 658, which had broken it. But 621 broke D16 and D17: digests now succeed beside a bad label, so the checker took a depot to be at rest just before it replaced its store. It now waits for that too.

`StoreFaultTest.theEndOfATableIsRestored…` zeroes or cuts off the end of a table. Without the copies those records get 503, as `aTableThatCannotEvenBeOpened…` still shows. `bad-table-end-refuses-its-whole-range` failed before, and passes.

## Attack

Beside a bad block, reads, scans, queries, counts, exports and backups were right, or failed openly. Three findings were mended and rechecked: every write got 503 once a compaction had met the block, a train gave up its store for a depot whose own was damaged, and one bit near the end of any table emptied a train at its next start. After that last mend, 18 trials of damage to a table's end gave no wrong answer.

A later attack: A store given up in the middle of a dispute over tags lost nothing. A train that lists only a neighbour never gave up a store with a bad block, which was mended (see C31).

A later attack: A train's store and a depot's were replaced under load, with the other depot dead, also with kills and a SIGTERM during the replacement. No write was lost, no read gave 404, and no connection broke but by the kills. A folder that had been copied back stayed `restoring`, and writes to keys in the bad block were flushed and kept. Nothing was found.

An attack on the detour: In 71 trials a random table of a train that was cut off was damaged, and scans, queries, counts and exports were held against a model. They were right or failed openly, but for two trials that hit the newest label, where the store is set aside as described above. A depot with a bad old label built an index, and gave a new train a right snapshot. The sweeper beside damage, and large stores, were not tried.

An attack on the copies found a regression, `restored-table-end-hides-the-rest-of-a-bad-sector`: the table opened again, and the rows that the same sector had taken went unnoticed, so the store passed for sound. A table is now marked as [suspect](L30-hand-over-to-a-depot-that-has-found-damage.md) before its end is put back, and that start reads it through.
`StoreFaultTest.butRowsThatTheSameFaultTook…` failed without that. The script is lost.

The tester of the core found `train-gives-up-its-store-on-a-silent-link`: in a tunnel's first seconds the link still counts as up, and 3 s without an objection passed for a sound peer. The peer must now have been heard 3 s after it was told, and still be answering.
`StoreReplacementTest.aLinkThatHasJustFallenSilent…` failed without that, and the script passes.

An attack on that found a coach that gave its store up for an engine in a tunnel, which then sent it nothing. A parent now counts only if it reaches a depot, and has not said that its own store is damaged. `NeighboursTest.butNotForAParent…` failed without that, and the script passes.
It also found `train-gives-up-its-store-on-a-one-way-link`, **which is open**.

Another attacker found `store-is-given-up-for-a-snapshot-that-cannot-fit`, **which is open** too. A snapshot needs its room twice, so a train whose store takes 60% of its disk gives that up and is never refilled.

The history check (seed 9203) found that one bad block refused every key which merely sorted within it, so a whole collection, and new records too. RocksDB had been told to do without the filters of its last level, and now has them.
`StoreDamageTest.aBadBlockRefusesHardlyAnyKey…` failed without that. A filter is wrong about one key in a hundred, so `bad-block-refuses-records-that-never-lay-in-it` still fails, with 1 refusal in 100 calls where it had 100. Tables that an earlier release compacted into that level have none until they are rewritten.

## What is left

Each of these gives 503, and none a wrong answer or a lost write.

- **A link that fails just after the store is given up.** A longer wait, or a question to the peer, would pass the script and help no train: the link can as well fail a moment later, or while the snapshot comes.
  The mend would be to serve from the old store until the new one is whole. That means two open stores, with each new write in both, and **was not tried.**
- **A snapshot that cannot fit.** Keeping a store that takes over half of its disk **was not built,** since a trial showed that its size does not tell. With a third of the script's records deleted first, the store took the same 60% of the disk, and was refilled with no operator.
  The rule would have kept that one damaged for good, and its log [uncut](L33-log-is-cut-beside-a-damaged-store.md) until writes got 507. A mend needs the peer's estimate of the snapshot, or an install that frees its spool as it goes. Neither was tried.
- **One in a hundred keys that only sort within a bad block.** A filter is that often wrong. More bits would make it rarer, and only the block itself can rule it out, so no fix is possible short of a second copy of every key.
- **A table's end that has no copy,** as described below, and a damaged MANIFEST or newest label. Only `salvage` reads the [copy of the MANIFEST](W55-salvage-of-a-store-ignores-reclaiming.md#a-copy-of-the-list), and a copy of the label was not tried.
  Nor is an end put back while its table cannot be marked as suspect, since damage to its rows could then go unnoticed. In a trial its keys got 503, the status said `store_damaged`, and the next start that could make the mark restored it.

## Cost

Records in the bad block give 503 until a sound peer is linked, and so do scans across it. One new message, of version 4; an older peer, or one that has yet to find its own damage, is taken to be sound. A replacement waits 3 s longer.
While a store is replaced, new requests wait for those under way, for 10 s at most, and then for the start.
A scan that has met damage opens its own copy of each table, and reads each row by its key, so it is slower until the store is replaced. That was not measured.
The last level's filters take ten bits of memory and of disk for each record, so 125 MB for 100 million, by arithmetic and not by measurement.
The copies take as much disk again as the tables' filters and indexes, which was not measured, and give way on a full disk.

A table has no copy in its first seconds, while a backlog is being applied, or if under 128 MB were free, and a copy is no help if the disk goes on refusing the sector. Damage to its end then still refuses its range of keys until a peer can refill the store, since only that table can say that it lacks a key.
