# Snapshots at full size

A nine-hour return to 100 million assets took 114 s and 1,882 MB, and the depot's own writes fell 13 s behind meanwhile.
A full snapshot had never been timed to its end.

| `bench snapshot --assets 100000000 --writes 972000000 --then-empty` | before (`f370762`) | at `d682081` |
|---|---|---|
| nine hours | 114 s, 1,882 MB | 55 s, 1,606 MB |
| the depot's CPU, live writes included | 1,120 s | 761 s |
| the depot's slowest batch | 13 s | 1.3 s |
| to an empty disk | not finished | 104 s, 4,948 MB |

That is one run on a quiet 32-core machine, and more was gained after it: [the benchmarks' history](benchmark-history.md) has the last figures.
Unless it says otherwise, all else here is at a tenth of the size, on 4 to 6 cores of a busy machine, where the same run's CPU time varied from 40 to 67 s.
Bytes are exact, and all from one store.

## The stall was a lock

We suspected the flush that opens a lasting view, the store's low priority, and the heap. A flight recording showed the commit
lane and the loop waiting for the **lineage's monitor** instead, for up to 136 ms at a time. To find that a write is *not* held,
`CausalContext` must ask the lineage whether its clock has a successor. So twenty threads of low priority took that lock for every entry
that they sent, and were often descheduled holding it. `CachedCausalContext` asks once for each clock. With one of those for each range of
keys there were still 347 waits of over 10 ms, against 962; with one for each thread, 2 to 7.

Two smaller causes were behind it:

- The spool was never synced, so the kernel wrote it out in one burst. In a trial with 1.2 GB, another file's fsync waited for
  221 ms, and for 93 when the spool was synced as it grew. It now is. That this was the full snapshot's 0.7 s batch is a guess.
- While a train uploads 2 million writes, the depot's `keep` writes must read through their runs on the heap, and fall behind for those
  three seconds: 0.4 s at worst in a small run, against 0.1 s with a small upload. **That is still so**, and is our best guess at the 1.3 s above.

## Speed

The train is the limit: its workers had 3.2 of its 4 cores throughout, and the depot finished making the snapshot 13 s early.

- A page is written and read with no object for an entry, and is read row by row, straight into the file. A third of the train's work
  is now RocksDB's, half of that LZ4. Installing took 31 CPU-seconds and now takes 13 to 22.
- Rows are trimmed before they are reduced. An asset's first put is then gone before anything takes it apart.
- The reducer makes no object for a field, which compaction gains from too.
- The compiler never inlines a method of an exception class, so `MalformedException.unless` was a call for every byte read.
- Making a snapshot took 95 CPU-seconds and now takes 40 to 62. The profile is flat: the largest part is RocksDB's iterator.

We did not build two designs that avoid work. Skipping the files that the receiver's map covers gains nothing once compaction has
mixed old rows with new. Keeping pages as a tier of the store would spare the train RocksDB's third, but every read would decode a page.

## Bytes: a quarter is below the floor

The floor is the entropy of what `WORKLOAD.md` draws, for the counts of entries in this store. For values it is exact: 29.2 bits for a
reading, 260 for a defect and 247 for the rest of an asset, of which the note is 174. For tags it is an estimate.

| MB, for 10 million assets and 97 million writes | measured | floor |
|---|---|---|
| 9.9 million readings: values | 36.5 | 36.2 |
| their tags and stamps; 82% follow the track | 24.7 | 20 |
| 2.4 million defects: values | 47.3 | 47.0 |
| their vocabulary, again in each page | 4.2 | 0 |
| their 3.0 million versions' and 8.9 million removals' tags, stamps and shapes | 37.2 | 28 |
| **trimmed** | **150** | **131** |
| the assets' first puts: values | 311.5 | 309 |
| their vocabulary and tags | 21 | 0 |
| **full** | **483** | **440** |
| trimmed, of full | **31%** | 30% |

So the target of 25% is missed, and a perfect codec would miss it too. Only a worse full snapshot could meet it.

| design | trimmed | full |
|---|---|---|
| before: a column for each part of a tag, and each page lists its clocks | 188.8 | 538 (another seed) |
| clocks numbered by the map; a tag is *near* a recent clock's last, or *repeats* one of the row's last 16 (`81a8429`) | 161.7 | 510 |
| it may repeat any tag of the row | 159.4 | |
| the block codec's gains meanwhile, less the cost of smaller pages | 156.9 | |
| a code for repeats apart from how far back | 157.2 | |
| removals in the order of the record's history, so that a remover is the tag before | 153.4 | |
| a column for each name, not for each shape: notes had two vocabularies in each page | 150.2 | 483 |

**Removals cannot be left out**, even those whose values the receiver never held. It may later be the source for a replica that does hold
them. They are 26 MB, so without them the ratio would still be 27%.

Left untried, for about 1% and 4%: predicting a far tick from its stamp, and one vocabulary for all pages, which would make them depend on one another.

## Cuts

A cut loses the chunk in flight, which was a whole page. Pages stay large, for the vocabulary's sake, and travel in parts of a 256th of
what went before, from 16 to 256 KB. A resumed offer no longer repeats its two maps. What remains is mostly the handshake.

| ten cuts of a 30.7 MB snapshot (2 million assets, `--rate 0`), one run each | sent again |
|---|---|
| before, of 38.8 MB | 8% |
| at 50 Mbit/s | 1.0 MB, 3.3% |
| uncapped | 1.9 MB, **6.2%** |

We take the difference to be what a reset throws out of the receiver's socket, which only a link faster than the train can fill.
At 152 MB, uncapped, ten cuts resent 6 MB, or 4%: the cost grows with the parts, up to their limit, but more slowly than the snapshot.

## Sixteen at once

| a tenth of the size, on the quiet machine, one run each (`42631e4`) | one train | sixteen |
|---|---|---|
| seconds until all are current | 6.4 | 24.7 |
| the depot's CPU seconds, live writes included | 72 | 114 |
| its slowest batch, ms | 66 | 268 |
| a train's own backlog is safe, s | 0.6 | 2.2 |
| a train's clients, write p99 ms | 25 | **364** |

We changed nothing for the upload's sake. It had taken 6.5 s on an overloaded machine, and when it shared the lineage's lock with the
snapshot's threads. The sixteen trains share 24 cores here, and not 64, which is the likely reason for their clients' latency.

## The benchmark

Preparing the full history takes 325 s, and the run 50 GB of disk. It used to wait for the depot to stop compacting before the empty train
too, which took 260 s on one core. It now waits only after the preparation, so the full snapshot is made while the depot compacts.
The digest reads every record on one thread, so runs at full size do without it, and check a sample.
