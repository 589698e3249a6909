# Scans on several cores

A count of 5 million records took 18 to 20 seconds on one core, and the last 20 ids took as long, because they too read everything. A profile put 40% in decoding and sorting every field of every record, and 33% in RocksDB's iterator.

All figures here come from four cores of a machine whose load was between 70 and 190. Wall times are therefore poor evidence, and CPU times are inflated for both builds.

## What each change gained

| change | data | before | after |
|---|---|---|---|
| decode only the wanted fields, and keep decoded lists of names | 2 million records with random ids, a filtered count, CPU-seconds in two alternating rounds | 9.1, 8.3 | 5.5, 5.9 |
| helper threads, beyond that | the same, CPU-seconds | 5.5, 5.9 | 6.3, 6.5 |
| both | 5 million with ascending ids, a filtered count, seconds | 18.0 | 5.0, 5.3 |
| both | the same, a digest, with the same hash | 25.0 | 7.4, 7.3 |
| read descending ids from the end | the same, the last 20, in ms | 20,072 | 65, 36 |
| compare keys without encoding them | the same, CPU-seconds of a count | 15.9, 16.1 | 12.3, 10.7 |

The last row mends a fault of the first version, which encoded the 256-byte upper bound as UTF-8 for every record.

## How the work is shared

A read must be able to pause for a slow client, end when its client goes, and wait for memory at a large record. A prototype ran ranges on a parallel stream, and could do none of that.

So helpers only *read ahead*. They take parts of about 256 KB of files, and stop at a large record, a full batch or any failure. The reader takes their results in order, and finishes each part by the old path. A helper never waits, and a reader never depends on one. Counts, queries, exports and digests use the same class.

Helpers have the store's low priority, so writes come first. A catch-up's threads have that priority too, and would have lost half their time, so no part begins while the store takes a backlog. The price is that a saturated machine gives a scan about one core, as before.

We tried letting the reader take waiting parts itself, at its ordinary priority ([the patch](attempts/reader-takes-parts.patch)). A count took 4.2 to 5.6 s with it and 3.7 to 4.8 s without, so it was left out.

A query first runs for a second on an ordinary view, and then starts again on a lasting one. It now estimates its length after 100 ms, which saves most of that second. That gain was not measured by itself.

## Backwards without a backward cursor

A true reverse cursor would be needed for plain runs, packed runs, the merge and the detour round damage. Instead the store guesses an id that lies some records before the end, and the query reads that stretch forwards. Each next stretch is four times as long. A wrong guess costs time and never an answer.

## What limits the rest

The target was twice PostgreSQL's time, and it is missed.

- We tuned on ascending ids, whose files do not overlap. With random ids an import leaves a dozen overlapping layers, and 68% of a count is in RocksDB's iterator. It merges them, decompresses each block, and calls back into Java for each row, because rows are merge operands. PostgreSQL reads an uncompressed heap in no order, in under a second on four cores, where we take 2 to 3 µs of CPU a record. A count needs no order, but it does need each record's operands together.
- The last 20 ids were asked for only three times, so that code was still being interpreted. We did not time it warm.
- A page of 100 records makes a new iterator and seeks in every layer, outside the block cache.
- An indexed top 20 spends 22% on 20 point reads, 15% on seeking in each of the index's 33 segments, and 18% on the request's own thread. Not waking the index's thread for every query removed work that had been 8% of the profile. Only merging the segments into one sorted table would remove the seeks.

[Everyday calls](everyday-calls.md) goes on from here, and corrects the claim about the index's thread.
