# An index that keeps its own merge state

**The problem.** A train with 25 million defects was current 7 s after a ten-minute tunnel, and its crew then waited 99 s for the list of open defects.
[The first index](indexes.md) followed the log and read each changed record, since a patch does not say what the record's other indexed fields hold. That cost 45 µs a write,
two thirds of it in point reads, so it fell minutes behind every catch-up, and queries scanned meanwhile. Ten minutes change 7% of the defects, an hour 34%, and nine hours 97%.

[docs/queries.md](queries-in-detail.md#how-an-index-keeps-pace-with-a-catch-up) describes what replaced it, and [the benchmarks' history](benchmark-history.md#queries) has the latest figures.

## The options

These figures are from a throw-away trial that came before the real thing. It had one hard-wired index and no durability, ran on 4 cores of a busy machine, and is not in the history.

| design | what it cost | verdict |
|---|---|---|
| Read the changed records again, in order of key. | 10.6 µs a changed record | Too slow for a catch-up. |
| Write entries blindly, and have the query check them. | 34 ms a query | Misses the 20 ms. |
| Keep unsorted columns, and scan them. | 17 ms a query | Leaves no margin. |
| Build the index again after each catch-up, on all cores. | 1.2 to 2.2 µs for *every* record, so 8 to 14 s | Kept as the fallback for all that goes wrong. |
| Keep the indexed fields' merge state in RocksDB, by ingested files. | 2.3 µs a changed record | Far less code of ours, but estimated to add over 20% to a catch-up. |
| **Keep that state in immutable segments, in order of id.** | 0.7 to 1.2 µs a changed record | Built. The trial answered 0.2 to 0.35 s after `current`. |

**Our wrong guess.** The trial's time to current was no worse than with no index, so we set a target of 15% and turned RocksDB down for adding 20%. The real index, which has any fields, checksums and files,
adds more than either. The index in RocksDB was never built, so we do not know what it would really have added.

## The rule, and the shortcuts that break it

The index applies a tombstone and then forgets it, which keeps a row small. Each of these further savings gives wrong answers, and `SubsetStateTest` holds the rule against the store's own merge.

| shortcut | why it fails |
|---|---|
| Keep only the value that is shown. | Deleting it uncovers a conflicting one. |
| Take every version that arrives. | A snapshot brings some again, after their tombstones have been forgotten. |
| Skip the tombstones that the index's map covers, as versions are skipped. | The tombstones that a snapshot's join makes up carry old tags. |
| Forget a `latest` write that leaves no value. | It must still hide an older value that arrives later. |
| Ignore a write that sets no indexed field. | Its tombstones may bear on one. |
| Join a step's entries for one record in pieces. | There is no order within a step, so a tombstone may come before its value. |

## What an index costs a catch-up

With 25 million defects, a backlog of 18 million writes and a train on 4 cores, at about `52e692f`, on an otherwise idle machine:

| | seconds to current | then, seconds to the first answer |
|---|---|---|
| no index | 7.43 / 7.69 / 7.06 | |
| one index | 10.7 / 9.83 | 0.75 / 0.64 |
| three | 12.4 | |

The index took 18.7 and 15.3 s to build, and 1,184 MB, which is 47 bytes a record. It had 1,375 MB after the catch-up. Queries took 7.8 ms at the median and 23.5 ms at p99.

A catch-up keeps all four cores busy, so whatever the index computes is added to it, and 15% is about 4 CPU-seconds. A profile gave:

| | CPU-seconds |
|---|---|
| joining | 4.3 |
| sifting | 1.0 |
| compiling the index's code | 1.1 |
| the store's own work being slower | 1.5 |

A later profile, with 10 million defects, put most of that last line in the allocation of the store's runs. The collector's log showed why: with an index the heap held up to 1.4 GB after young collections,
and without one about 0.4 GB, so more memory is touched for the first time. We think that the queue's survivors push the runs into the old generation, but have not shown it.

- **Kept:** gathering a segment's entries in short loops, whose cache misses overlap (`45876cd`); remembering what each list of field names comes to (`9df8be3`); and joining each beat at once while queries come (`aeb278c`).
- **Rejected, and not built:** putting off the join until after `current`. It would meet the 15%, but only by moving the cost, and the crew would have its answer no sooner. That is why the headline is from the link's return to the first answer.

At `1575803` we ran the other cases, two benchmarks at a time on one machine, so these are noisy:

| case | seconds to current | then, seconds to the first answer |
|---|---|---|
| ten minutes, no index | 9.74 / 8.21 / 8.47 / 6.68 | |
| ten minutes, one index | 10.2 / 12.9 / 12.4 / 14.0 | 0.92 / 0.66 / 0.52 / 0.70 |
| ten minutes, three | 12.4 / 15.4 | 0.37 / 0.64 |
| ten minutes, UUID ids, no index | 8.59 | |
| ten minutes, UUID ids, one index | 11.9 | 0.79 |
| an hour by delta, no index | 39.4 | |
| an hour compacted, at 100 Mbit/s, one index | 43.3 | 1.96 |
| nine hours by snapshot, no index | 49.5 | |
| nine hours by snapshot, one index | 63.3 | 0.69 |
| the same, interrupted | | **53.5** |

| also at `1575803` | |
|---|---|
| building one index | 17 to 19.6 s |
| building three | 40 to 53 s |
| three on disk | 3,558 MB |
| building one, with UUID ids | 13 s |
| that one on disk | 1,913 MB |
| the train's cores with no index | 0.094 |
| its cores with one, and no queries | 0.127 |
| a query, median | 9.8 ms |
| a query, p99 | 24.8 ms |
| a query during a delta, p99 | **11.4 s** |
| the first answer after kill -9 | 3.65 s |
| the first answer after damage | 24.6 s |

Dividing a large join among the cores was done for queries, and did not change this cost that we could see. With 10 million defects, one index took the time to current from 6.05 to 11.1 s before it, and from 5.83 to 11.6 s after.
On a shared machine at full size the cost varies widely: one index took 7.84 s at `e71c5df`, 11.3 s at `8bc203d` and 10.0 s at `421a237`, and none took 5.2 to 6.1 s. A nine-hour run at `421a237` got as far as its trial with no index, 52.4 s, in the time that we had.

## Queries during a delta

We suspected that the queue overflowed and the index was built again. It was not: a flight recording showed the queries waiting for the index's lock. Each took its own view, found that another step of the backlog
had come since the query before, and joined it on one core. That served fewer than the 20 a second that arrived, so they piled up. Those that had waited a second then started again as long reads, which flush the store, still under the lock.

One run each of `bench queries --during`, on a shared machine:

| | defects | p99 |
|---|---|---|
| as it was, at `62efa03` | 2.5 million | 8.1 s |
| the backlog waits for each step to be joined, while queries come | 10 million | 2.2 s |
| and a large join is divided among the cores | 10 million | 0.92 s |
| the same, at `8bc203d` | 25 million | 9.6 s |
| the same again | 25 million | 4.7 s |
| and the backlog then waits for the queued queries, whose second no longer counts the wait for the index (`421a237`) | 25 million | 0.86 s |

We thought it mended at the third row, and it was not. Only three reads run at once, so only about that many got through between two steps, and at full size that was too few again. Now the backlog waits up to 200 ms after each step
for the queue of reads to empty, which it does quickly while the index is level. We did not try the last two changes apart.
We did not build the alternative, in which waiting queries share one view,
since it needs views that can be copied, and that keep the store's runs on the heap between queries.

## An interrupted snapshot

After an interruption the store reuses the files that it had staged, without reading their rows, so the index saw only part of the snapshot and was built again. That build is at its slowest just then: it merges the snapshot's files
with the old ones as it reads, while RocksDB compacts them on the same cores. With 5 million defects the first answer came 8.0 s after `current`, where an ordinary build took 3.2 s.

The chunks are kept in any case, so the rows of a cached file are now decoded again for the index alone. With 10 million defects, the first answer then came 0.21 s after `current`.
A transfer that goes on with *another* snapshot still rebuilds. Its passes and its tail overlap, and reach different maps in different ranges of ids,
and the rule above has not been shown to hold for that.

## A query in the steady state

A profile at 25 million defects put 53% of a query's time in reading its 50 records from the store, and 26% in the index. Half of that went on searching every segment for records with arrays or long strings, of which there were none.
A segment's first entry shows whether it has any, so those are now passed over (`8bc203d`). The p99 was 20.3 ms before and 18.9 after, in one run each, which is within the noise.

## Faults

The store's simulator found one (`06eb6dc`). An attack with real processes found six more, which `3c1fb53` mends. `QueryEngineTest` has a test for each that fails without its mend.

| fault | cause | mend |
|---|---|---|
| **A wrong answer** from an index that was being dropped. | It was no longer fed, but still passed for built. | It is retired first, and that is checked after a query has taken its view. |
| **A new index missed a write, for good.** | It could be built from a view that lacked a step which had begun before it was fed. | It is fed, the step under way is waited for, and only then is it published. |
| Out of memory at every start after a kill. | The replay folded 256 KB of the log at once, measured as packed. | It folds one block at a time. |
| Out of memory on a heap of 256 MB. | Every worker parsed arrays of 1 MB, and every queue could sift half of the indexes' share into a copy of its own. | Large arrays are not parsed, and a queue is sifted only two batches ahead. |
| 16 indexes were never built. | Dividing the memory by 16 and by 8 cores made segments so small that they stayed on the heap, which left less memory to divide. | A build has the memory to itself, and small segments get files once a quarter of the share is used. |
| Under heavy local writes an index was never built, and a query waited for ever. | The queue overflowed during each slice of the build, which started it again. | The builders sift as they go. An overflow pauses the index, so queries scan. |

The simulator could not have found the first two, since it changes threads only at its own locks. Its rows are too small for the others.
