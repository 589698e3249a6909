# C48. One failed fsync of the MANIFEST empties a train in a tunnel

Status: mended

Found by: the tester of the core.

Scripts: `failed-fsync-of-the-manifest-empties-a-train-in-a-tunnel`

## How it showed

One fsync of the store's `MANIFEST` failed as a train flushed, and the process exited. No byte was damaged, but the next start set the store and the log aside, and the train gave 503 for every read until it had a full snapshot.

## Cause

When that fsync fails, RocksDB deletes the flush's tables, but the record that names them can reach the disk all the same. The start then found listed tables missing.

## Mend

The start cuts the last record off, as it does a torn one (C30), if all its tables are gone, no other is, and the log has every write beyond the label before it. Otherwise it puts the record back, and the store is set aside as before (`UnlistedTables`).

## Test

`StoreDamageTest.aLastFlushWhoseTablesAreGone…` failed without the mend. The script passes, also with `quota`.

## Attack

A tester failed 21 syncs or writes of the `MANIFEST`, and 32 of the store's other files, under load. Nothing was lost, and the train never came back `restoring`. They used stops and kills, not power cuts.

## Cost

None, but for one more reading of the list at such a start.
