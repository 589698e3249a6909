# Records larger than memory

**The problem.** One write is at most 1 MiB, but patches add up, and promise 5 forbids refusing them. At `9e0b540` a record was one
RocksDB value and one Java array wherever it went, and memory was bounded by counts of rows and operands. An outside check ended a
replica in five ways: 1,200 patches of 1 MiB (again at every restart), a 15 MB record rewritten across 60 flushes and then snapshotted,
the same at 1 MB with 32 readers, a put over 560,000 fields, and one batch that deleted 10,000 wide records.

## What we weighed

Only the last of these was built. The others were rejected on paper.

| | why not |
|---|---|
| Reduce earlier, and keep the row whole | Cures rewrites, but not a record whose *live* values outgrow the heap. And RocksDB keeps a whole value in native memory for each file that an iterator has open. |
| RocksDB's own blob files | They cannot be ingested, and a merge still builds the whole value. |
| A row for each field once a record is large | Reads and look-ups would be seeks. But a flush reads nothing, so it does not know that a record is large. A name can be 1 MiB, which makes a poor key. And a snapshot must carry each write's fields together, because `9e0b540` takes any one copy of a version for all of it. |
| Sort the fields in temporary files | *n* log *n* for any record, but a read would then need disk, and reads must go on when it is full. |
| **Blobs of entries, merged in passes** | Writing stays blind and linear, reading needs no disk, and the merge rules still exist once. The price is time that grows with the square of the number of fields, past about 100,000. |

## How it works

- **On disk** no value is long. Entries over 256 KB go to a *blob* in 32 KB chunks, and the row gets a reference, as one more merge operand.
  `BlobCompactor` rewrites a record's blobs on a thread of its own when that frees half, or merges blobs of like size.
- **A row can also grow by small operands**, which no flush sees. So a flush reads one row for every 512 KB that it writes, picked at random in proportion to
  bytes, and makes it whole. That needs no state and survives restarts. A hook in the merge operator would have needed both a queue and a rule for when it is full.
- **In memory**, a record with over 512 KB of entries is never copied together. `SortedFieldScan` goes through the entries and keeps the lowest names that fit a window
  (a 160th of the heap), with the *places* of their values. So 1,200 fields of 1 MiB take one pass that fetches no value, and a delete hides them all unread.
- **A `keep` write** indexes only the fields that its commit names. A batch's records are looked up one at a time, and dropped again.
- **A put no longer spares an older claim** that the record exists, if that would make it list over 256 fields. If it must spare a conflict, and the list outgrows a block,
  the put is written several times with a share of the list in each (`FittedWrites`). Neither needs a new format, so `9e0b540` applies both.

## What it costs

Real processes with the default heap, one run each, on a shared machine at a load of 30 to 50:

| | seconds |
|---|---|
| 1,200 patches of 1 MiB to one record; then a GET of its 1.25 GB | 23; 9.5 |
| a train takes that record, and both ends make a digest | 18 |
| an empty train does the same | 13 |
| delete it; a train then catches up | 0.1; 1.4 |
| a 15 MB record rewritten 244 times; an empty train takes it; 32 clients list it three times | 39; 7.4; 8.6 |
| 560,000 fields: a GET; a `keep` patch; a put over them all | 5.5; 0.1; 0.2 |
| one batch deletes 10,000 records of 2,000 fields | 1.8 |

Later, with a 2 GB heap, 2,300 `keep` patches made a record of 2.4 GB. It was read in 9 s, and taken by a returning and an empty train in 24 s each, digests included.

## Mistakes

- We first meant to drop a duplicate version cell by cell. A reduction that stops early would then leave a second copy with *some* of the cells, and a later
  merge could take that copy for the whole. We saw it while rereading, before any test ran. A copy now goes whole or not at all, and `MergeModelTest` runs every
  history a second time with windows of a few names, partial reductions and repeated snapshots.
- We took it that the suspicion about level 0 needed a real 60 GB snapshot to show. With 3,200 small files installed over ten flushes, the next flush
  waited 2.0 s, which was the whole compaction, and clients' writes wait behind flushes. It takes 44 ms now that only flushed files count (`UnmergedFiles`).

## What is left

- **One refusal remains.** A commit's lists of replaced values must fit an eighth of the heap: about four million concurrent values or named fields, with the default.
  A request that needs more gets 413 and saves nothing, and the same edits pass in smaller batches or with `merge=latest`. Lifting it takes a commit that is
  streamed to the log and still shown at one instant.
- A `keep` write to a large record makes two passes over its names, and other writes wait for that commit.
- Rows that only ever grow through installed snapshots are never picked, and gain up to 256 KB with each.
- A row that `9e0b540` let grow past 16 MB is read into native memory whole, until a flush picks it and moves it to a blob.
