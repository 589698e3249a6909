# Queries and indexes

*The index that this describes, which followed the log, has been [replaced](index-merge-state.md). The decisions about order and sorting still stand.*

**The problem.** "Open defects of severity 4 or more on line 12, newest first" took a 10 s scan by the client at 1.5 million defects, and the railway has 25 million.
An index has to answer that exactly, at one instant, without slowing a catch-up, which applies millions of writes a second precisely because it never reads.

## Where the entries come from

| option | verdict |
|---|---|
| update the index with each write | A patch does not know its record's other fields, so every remote write would need a read. Not built. |
| write entries blindly beside each value, and check them at the query | It serves only one field, and stale entries pile up. Not built. |
| find changed records by scanning the store for tags beyond the index's map | Every step costs a whole scan, and a delete whose tombstone has been reclaimed leaves nothing to find. Not built. |
| **follow the log, and scan only when the log has a gap** | Built. |

The follower is told nothing. It compares clock maps, and either the log accounts for the whole difference or the collection is read again. That one rule covers snapshots,
compacted transfers, truncation, reclaiming and a salvaged log, none of which needed a hook. A second map, of what entries may reflect, catches a store that has gone backwards.

**Exact answers from an index that trails.** We first meant to merge the index's candidates with the records changed since. Every query would then repeat the same reads, and
the index could also be *ahead* of the query's view. Instead the query takes the index's lock and does the last step itself. The work is done once, and there is nothing to merge.

## RocksDB or Lucene

That design needs the index to take a few dozen changes and show them, a hundred times a second. We tried both on just that (`27fe3a0`): 2 million records, one
index on line, status and time, and no store. One run each. The machine was busy, so these are CPU times.

| | RocksDB 11.8 | Lucene 10.3 |
|---|---|---|
| building | 11 s | 25 s |
| 45 changes, made visible | 1.1 ms | 14 ms |
| the newest 125 of a line's open defects | 0.2 ms | 2.7 ms |
| on disk | 72 MB | 39 MB |

Lucene makes a segment at each refresh, so following the store would take more than a core. It is half the size, and can intersect single-field indexes, which we give up.
RocksDB was also already shipped.

## Smaller decisions

- **One order.** Values are encoded once as bytes that sort as they do, and selectors, sorts and entries all compare those. Numbers are encoded from their text, so none loses a digit.
- **The index only proposes.** The same code checks and orders whatever a scan or an index hands it, so a poor plan costs time and never a wrong answer.
  Arrays, objects and long strings have no one place in an order, so their records are also listed apart, and read in full by the queries that they could affect.
- **Long sort values.** A page keeps keys and not records, and of each value only the first 256 bytes. It reads two records again when those tie. We first kept whole values within 8 MB, and scanned
  again when that was full. The independent check showed what that costs: 2,400 records with a 1 MB sort field took 300 scans, and gave no answer in four minutes.
- **The index of conflicts starts at the first call.** Knowing whether a remote `keep` write conflicts takes a read, 4,500 times a second on each of 2,400 replicas, most of which nobody
  will ever ask. So the first call still scans, and that is a miss. Readings, which are 85% of writes, are passed over when their stamps show that they cannot conflict.
- **A patch of other fields** reads nothing but one key of the index, to learn that its record is not new.

## Checking

`audit/mingo` ran 5,000 random queries against mingo, each with and without indexes, and all agreed. Its first run differed in order on a quarter of them: we had expected mingo to
sort a missing field before null, as our interface does, and like MongoDB it has them tie. We kept ours, and the check now tells mingo which fields exist.

`IndexesTest` holds indexes to scans through conflicts, a snapshot, older files, an older store and flipped bits. We broke the code in four ways to try it, and it missed one: passing over
*every* reading for the index of conflicts. That case now has a test of its own.
