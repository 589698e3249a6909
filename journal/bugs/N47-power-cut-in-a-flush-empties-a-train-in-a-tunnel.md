# N47. A power cut in a flush empties a train in a tunnel

Status: mended

Scripts: none

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

If a power cut tears the last sector of the store's `MANIFEST`, a train refuses reads for the rest of its tunnel.

What it takes: a power cut tears the sector being written.

## Cause

Unlike the log, the `MANIFEST` has no copy of its last sector.

## Mend

RocksDB no longer appends to its `MANIFEST`. Each change writes a new one, and a rename makes it current. This also ends the lead that the file may grow to 1 GB.

A copy of the last sector, as the log has, cannot work here. RocksDB appends after a compaction by itself, and deletes the inputs without waiting for us.

## Test

`StoreCrashTest` requires that an ingest writes to no `MANIFEST` that is in use, and cuts the new one at every length. The finder's script can no longer reach its case, which was a kill in an append.

## Cost

Each flush and compaction writes the whole list of tables, and syncs two more times. The format is the same.

We suspected this fix when a depot's batch p99 doubled in `bench catch-up`, and that guess was wrong. In alternating runs it was 48, 78 and 81 ms just before the fix, and 88, 62 and 56 ms with it.
