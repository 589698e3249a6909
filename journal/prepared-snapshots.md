# Snapshots prepared ahead

A snapshot made on demand has the fewest bytes, but the depot scans its whole store for it. At 100 million assets, a nine-hour return cost the depot
451 CPU-seconds and took 69 s, because the depot's eight cores could not keep up with the link. An evening has 39 such trains, all with different maps.
We wanted a form that costs a depot next to nothing for each train, is within 1.3 times the bytes of that train's own snapshot, and takes under half a core to keep.
[docs/long-gaps.md](../docs/long-gaps.md#prepared-snapshots) describes what we built. This page says why.

Unless it says otherwise, each figure here is from one run at a tenth of the size: 10 million assets, and a tenth of the writes in each minute. Bytes are exact. CPU time was taken on a shared
machine, where the same work varied by a third, and "cores" is ten times what that size took. [The benchmarks' history](benchmark-history.md) has the full size.

## Four designs

All keep packed pages in bands, by when their writes arrived. They differ in how replaced values get out of the old bands, and in where the newest writes come from.
The table has the bytes sent, over those of a snapshot trimmed for the same train. It is one history, with a step every 2.5 minutes, and each cell is the mean over gaps within 10% of its heading.

| design | 10 min | 20 min | 1 h | 3 h | 6 h | 9 h | cores |
|---|---|---|---|---|---|---|---|
| a plain ladder of 30 bands (`4086b64`) | 1.15 | 1.26 | 1.49 | 2.00 | 2.59 | 3.09 | 0.13 |
| a plain ladder of 11 bands | 1.54 | 1.37 | 1.67 | 2.07 | 2.49 | 2.21 | 0.16 |
| rescans, and the newest writes one by one (`4086b64`) | 1.96 | 2.37 | 1.88 | 1.53 | 1.42 | 1.38 | 0.31 |
| **rescans, and a new band at each step** | **1.20** | **1.26** | **1.27** | **1.24** | **1.20** | **1.19** | **0.38** |
| its worst single gap | 1.36 | 1.34 | 1.35 | 1.30 | 1.26 | 1.22 | |

**A plain ladder** merges neighbouring bands as they age, and never reads the store. It is cheap, but a value goes only when it meets its replacement, so a
record that is written every hour is in nearly every band. We had guessed 1.7 times the bytes. At nine hours it is 2.2 to 3.1, which is 90 to 125 s of link.

**Rescans alone** leave each shard at the map of its own last scan, so a delta must bring them all up from the stalest, 25 minutes back. Those are 40 million writes for the
train to apply, on top of the snapshot. That variant was built only far enough to count bytes: its pages, and the log's blocks for that delta.

**Rescans and new bands** keep every shard at one recent map for 0.07 of a core more. It meets 1.3 on average. **It misses, by up to 0.06, for an unlucky gap under three hours**:
one that began just before the end of a band. The table leaves out the delta that follows, of one to three minutes' writes, which adds 1 to 3% at nine hours and 4 to 11% at one.

We did not build **overlapping snapshots that all end now**, one for each of several gaps. With sizes 1.3 apart they come to four times the largest, in disk and in packing.

## Where the extra fifth goes

Our worry was that dividing a record among bands would be dear, since its key is repeated and its chain of removals is broken. We measured that first, and twelve bands cost only 5% more than one.
What matters more is staleness, and the size of a page: each has its own vocabulary.

| varied, on another history | 1 h | 9 h | cores |
|---|---|---|---|
| as chosen: a tenth rescanned at each step, bands 1.25 apart in age, shards of up to 96 MB of rows | 1.26 | 1.21 | 0.41 |
| a fifth rescanned | 1.21 | 1.17 | 0.70 |
| a twentieth | 1.36 | 1.29 | 0.18 |
| bands 1.15 apart: 46 of them, not 32 | 1.26 | 1.23 | 0.42 |
| bands 1.4 apart: 24 | 1.27 | 1.21 | 0.42 |
| shards of up to 32 MB | 1.35 | 1.29 | 0.34 |

Finer bands gain nothing, since their smaller pages cost what their closer fit saves. Smaller shards would lose less when a transfer changes source, but cost 8% every time.
A shard is 3 to 7 MB on the wire, and no larger in a larger store. With real processes, a nine-hour return took 191 MB when the train was killed ten times, 212 MB when the depot was, and 234 MB
with sixteen changes of depot. **That is 11% and 22% sent again**, against a target of 10%. The same megabytes would be 1% and 2% at full size.

A step picks the shards whose new bytes, times their age, are most for what they cost to scan. On the railway that comes to taking turns. A store with a hot part and a cold one spends its scans on the hot part.

Where every write is `keep`, a three-hour return with real processes took 1.38 times the trimmed bytes, counting the delta before the switch and the one after. That is a miss, and the only other shape that we ran.

## What it costs a depot

A rescan's profile is flat: RocksDB's iterator is 35%, filling pages 24%, packing them 18%, and trimming and sorting entries 19%. Rescanning a shard's own pages instead of the store might save a fifth,
but the scan of the store is needed anyway, to build and to mend, and one mechanism is enough.

Steps are paced by bytes written, as a share of the store, and a token bucket holds them to 0.4 of a core. When it is empty, the new bands are still made and the rescans wait.
**That is more than the rest of a depot's steady work**, which is about 0.25 of a core with one train. A live depot that had just begun to prepare took 0.43 in all, and 2.5 GB of memory at its peak against 1.9.
A depot pays it only if its store is large and much is overwritten. Otherwise it takes a checkpoint at each step, and a sample at every tenth.

The new bands are made from a plain copy of each flush's rows. Hard links to the ingested files would cost no writing, but those files hold whole contended rows and references to blobs, so reading them means knowing the store's layout.
The copy costs 3 MB a second. Its folders are named after the maps before and after the flush, so one test covers every way of missing writes: a crash, a snapshot, a full disk or an older release.

## What it costs a train

Our second wrong guess was that merging would be nearly free. At first a prepared snapshot took the train twice the CPU time of one made on demand.

| taking in nine hours, once the code is compiled | CPU-seconds |
|---|---|
| on demand | 10 to 12 |
| prepared, at first (`635ea2a`) | 23 to 25 |
| each page decodes a thousand rows at a time, all share one buffer for text, and small rows are joined without being reduced | 16 to 19 |
| an open page keeps no array for each entry | 5% less |

Forty pages that take turns row by row do not fit the cache, and their arrays were copied by every young collection. What is left is a third decoding, a third RocksDB's writer and a tenth the merge.
Reclaiming then added a second pass over every row, to drop the entries that the train had held before. That was 9% of the profile, so the check moved into the decoder.
A quicker setting of LZ4 gained nothing that stood out from the noise, and made the files 10 to 32% larger.

## Estimating a snapshot

The choice between a delta and a compacted transfer needs a snapshot's size and the time to make it. We pack the first 160 KB of each of 128 equal ranges into shared pages. That came within 7% of the bytes, for gaps from
ten minutes to a full snapshot. It takes 0.3 CPU-seconds, and about one when many flushes await compaction. Measuring from a range's start, and not from its first row, had been 19% low for large rows, since RocksDB knows sizes only to a block.

The time is reckoned from the rows and bytes counted. We meant to measure it, but the first sample in a process took several times as long as later ones, while its code was being compiled.
The constants were fitted to the railway on one machine, and were 15 to 20% low while that was busy. Slower hardware will be underestimated.

## Left untried

One vocabulary for all of a shard's pages might save 4%. A depot that restarts still has the same pages, so it could go on from the chunk and not from the shard.
