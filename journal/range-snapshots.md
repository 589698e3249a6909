# Snapshots of ranges, and changes of scope

A scoped train needs a snapshot when it is new, when its gap starts before the log does, when a long gap is better sent compacted, and when its scope grows.
Each train may have another scope, so the depot's cost has to follow the size of the ranges.

## The store holds the scope

The store's label has three things beside the map: the ranges that are *held*, the ranges that are *kept*, and a map, *since*. The store itself drops every write outside the kept ranges, and still advances its map.
A first plan wrapped the store in a filter and saved the scope elsewhere. Rows, map and scope could then have disagreed after a crash. In the label they change in one ingest, and the label's new format makes an older release refuse the folder.

Narrowing ingests range deletions with the label, and then compacts those ranges. We did not drop whole files, which is quicker, because that would cut holes in an export that is still running.
One surprise was that RocksDB seems to give a table of range deletions a size in every range, however narrow. `KeyPartitioner` halved the keys without end, and now measures differences of totals.

## What a snapshot of ranges costs

A prepared snapshot is cut into shards by key. Shards inside the scope are sent as they are stored. A shard that the scope divides is decoded and packed again, a page at a time, as each chunk is read.
Nothing is written to disk, the result is the same each time, and an open snapshot pins only the files of its own shards.

[The program](range-snapshots/RangeSnapshotBench.java) builds a depot with 10 million assets and a tenth of the railway's writes. Half of that store has the bytes of a 5% scope at full size.
These are single runs on four cores of a busy machine, in one process, with no network and with the files in the page cache. The install is into an empty store.

| scope and gap | prepared, MB | depot's CPU-seconds | install, seconds | on demand, MB | depot's CPU-seconds |
|---|---|---|---|---|---|
| half, 1 h | 23.8 | 0.6 | 0.7 | 18.5 | 10.3 |
| half, 9 h | 60.2 | 0.9 | 1.9 | 50.4 | 12.8 |
| a twentieth, 1 h | 2.8 | 1.3 | 0.2 | 2.0 | 1.5 |
| a twentieth, 9 h | 7.0 | 1.8 | 0.3 | 5.5 | 1.4 |

So nine hours of a 5% scope are about 1.6 s of a 300 Mbit/s link, and the three stages add up to 4.4 s even if none overlaps another. That is a calculation, and not a run of the evening.
All of the depot's time goes to the divided shards, so it does not fall with the scope. For a very small scope a scan is as cheap, and has fewer bytes.

We considered sending divided shards whole, and letting the train drop the rest. That saves the depot a CPU-second, and costs the train up to a shard of 3 to 7 MB at each boundary. A grant needs the cutting anyway, so there is one way.

Scans go one at a time. A scan for a scope runs beside one for a full replica, which can take over a minute.

### Choosing between slices and a compacted transfer

A full train measures its delta, and asks to compact if that would take over 45 s. A scoped train does so too, and the bytes that it measures are its scope's. But 45 s is no use for a target of 8 s, and measuring takes about as long as the snapshot would.
So a scoped train that lacks 30 million of the fleet's writes asks before it takes any slice. The depot compacts if the slices would exceed 16 MB and a prepared snapshot has a quarter fewer bytes. It takes the scope's share of the log to be its share of the prepared pages, and reads no rows.
A gap of ten minutes is below both thresholds, so a storm still gets exactly its missing writes.

A scoped transfer that was interrupted ends with a second, small pass, and never with a tail. A tail is made of whole blocks.

## Widening

The design was to install the new ranges and then apply the later own writes again from the outbox. That needs the commit lane to stand still during the install. We did this instead:

1. The store begins to *keep* the wider ranges, and notes its map as *since*. From then on it has every write to them, local or remote.
2. The train's requests name the held ranges and that map. A depot whose store has the map sends one snapshot, trimmed in the held ranges and whole in the others. Any other depot serves the train as usual.
3. The install makes the kept ranges held in the store, so new writes to them are no longer blind.
4. Reads of those ranges begin once the train shows a depot's map that has all that the train had logged by step 3.

Without step 4, a blind delete that was made during the transfer would leave its record visible until the depot's removal arrived. Waiting for a quiet moment instead would never end on a train that keeps writing. A depot tells a train its map only at the handshake, so the train links again if it needs a newer one.

Three things about tombstones were not obvious:

- The snapshot must also cover the train's reclaimed map, or it could bring a value whose tombstone the train has dropped.
- The train inherits the depot's reclaimed map even if it is not below it. Its new ranges lack those tombstones, which matters if it later becomes full and serves others.
- A snapshot states its ranges, and one that lacks any kept range is refused. A join would otherwise take the missing records for deleted.

Indexes are built again after a widening, and after a narrowing of their collection. A checkpoint names its scope, because a widening in a quiet fleet leaves the map unchanged.
At first an index followed the widening snapshot as it does any other, and dropped the added ranges' entries because its map covered them. Queries then missed records. Fleets with the real store found that, and so did the history checker.

## Between full and scoped

A full train stays full until level depots hold all that it held when it was given a scope. Our first version did not ask for *level*. The train refilled its wiped depot, narrowed at once, and so could no longer vouch for that depot, which stayed `restoring`.

A train that becomes full acts as scoped until step 4, and then raises its log's cutoff over all that it logged under the scope. Otherwise it could stream a blind write without its removals.

## Damage

The outbox's root has the held ranges too, since an empty store must be told which records its log can give it. A spare store takes the same ranges.

Random fleets showed that this was not enough. A train widened its scope, and then lost its store. The log was set aside, its old narrow slices were taken back into the new store, and the wider ranges had holes.
So a file beside each log names the ranges for which *all* of its blocks are complete. An empty store starts with those, and widens again.

A backup has only the held ranges, and a version of its own.

## Left as it is

- The held ranges get no new writes while a widening snapshot arrives. The train says `catching-up`.
- Narrowing does not cut the log, which ages out as usual.
- A train whose cover has writes that no depot has any more can never widen, and no depot can admit its later writes. It says `stranded` once a current depot has lacked them for 15 s, and needs an empty folder.

## A train that had just become full could not upload

Becoming full reads the log's map, waits for the store to flush it, and raises the cutoff to it. A local write in between lay above the cutoff, but in the last segment of sparse blocks, and repacking joined it with them. The depot refused that block and dropped the link, each second, for good. The segment is now sealed before the map is read. Reading the map again until it stands still was rejected, since a busy train would never finish. `BecomingFullTest` failed 4 of 10 seeds before the change.

## Still open: a stranded train whose count of unsent writes never falls

In one of 100 random damage runs with scopes (seed 74 at 098c57fc), a train said `stranded` with over 300 writes unsent, so the runbook's condition for emptying its folder never held. The likely cause, from reading only: an own write counts as sent only with all the earlier ones, and some of those are among the lost.

## A full train with a rotted file never took its scope

It waited for the same handover as a train that is about to be wiped, which includes files, and a damaged unsent file is never handed over. Narrowing deletes no file, so it now waits only for the writes. Seed 16 of the runs with files found this at 53e46e3c, and passed by chance a few commits later.
