# Long gaps, as built in release 0.3.0

This is the long form of [the manual's page](../docs/long-gaps.md), with the thresholds and rare cases, as it stood at `2329f324`.

A train that has been away for six hours has missed 650 million writes, but most of them were overwritten by later ones. Sending them
all takes four times the bytes of sending what they changed. This page says when Tideline sends only what changed, and how
such a transfer survives a train that moves on, or a replica that dies, halfway through.

## Three ways to catch up

| `links[].method` | when | what arrives | counted in |
|---|---|---|---|
| `delta` | the peer's log covers the gap | every missed write, in order | `received.deltas` |
| `compacted` | the log covers the gap, but the train's link or cores are too slow for it | the values that survived, installed at one instant | `received.compacted` |
| `snapshot` | the log does not cover the gap | the same | `received.snapshots` |

A compacted transfer *is* a snapshot, trimmed to what the train lacks. It differs only in being a choice. The records come out the same
either way, conflicts included. What is lost is history: the replaced writes never reach this replica's log, so its
[change feed](../docs/api.md) sends a `reset`, and it cannot pass those writes on one by one. A replica that needs them is started with
`--catch-up exact`, which is the default for a depot.

## When a delta is switched to compacted

Every gap that the log covers starts as a delta. The train measures it, and asks its depot if it looks too slow. The depot decides, since only it can tell a slow link
from a crowded one, and knows what the transfer would cost it. It switches if all of these hold:

1. Write by write the gap would take more than 45 s, at the rate of that train's *own* link, or at the rate that its cores can apply writes when it has them. At least half of those seconds must still be to come.
2. Compacted, with the writes that follow, the rest would be at least a quarter quicker, counting the time to make it. A train that [fetches for neighbours](../docs/neighbours.md) counts one transfer for each of them too.
3. The depot has it prepared, or can make it without delaying anyone: no other scan is under way or wanted, or this train can share one.

**Waiting and load never cause a switch,** so a storm of returning trains cannot turn itself into a storm of snapshots. A train that is in the [queue](../docs/depot-link.md) is not judged until it runs.
The train times its link inside frames, which leaves out a busy source and a busy train. If the depot's link is crowded, the depot counts the rate that transfers get when it is not.
The cores' rate is in writes for each second of processor time, without the time spent on clients, so other work on the train does not lower it.

Where little is overwritten, the second test fails, and the question is asked ever more seldom. A train that has begun and abandoned two transfers since it last caught up stops asking.
On a link that comes and goes, the rate is remembered for 30 s, and a question that was lost is asked again before the next delta starts.
The writes that arrived before the switch are kept. `links[].method_reason`, the log and the status page give the two times.

    train                                          depot
      Request(map)                        ->
                                          <-       VerdictReply(delta), Writes ...
      EstimateWanted(map, rates)          ->                                     once the rate is known, after about 1.5 s
                                          <-       Estimate(compact, the two times)
      Resume(compacted), Request(map)     ->
                                          <-       PlanChosen(snapshot), VerdictReply(delta)
                                          <-       Offer, Chunk, KeyReached ..., SnapshotSent
      install; Request(map)               ->
                                          <-       VerdictReply(delta), Writes ...     what was written meanwhile

The depot sends a prepared snapshot if it has one within 1.5 times the bytes of a fresh one, and otherwise scans its store.

## Prepared snapshots

A scan costs a depot with 100 million assets 200 to 450 CPU-seconds, and every train needs a different one. So a depot keeps the surviving values of the last
ten hours or so on disk, already packed for the wire, in a form from which any train's snapshot can be picked out.

The keys are divided into **shards** of a few megabytes. Within a shard, entries are divided into **bands** by when their writes arrived at this depot. The boundaries are **checkpoints**:
maps that the store has had, kept ever more sparsely as they age. Each entry is in one band, and a train is sent the bands that hold a write it lacks.

    arrived     10 h ago      6 h       3 h     1 h   20 min  now
    shard 1     |      |      |    |    |###|###|##|##|#|#|#|#|
    shard 2     |      |      |    |    |###|###|##|##|#|#|#|#|      # sent to a train that left 2 h 50 min ago
    shard 3     |      |      |    |    |###|###|##|##|#|#|#|#|

Each time about a fiftieth of the store's size has been written, which is every two or three minutes on the railway, the depot takes a **step**:

1. It takes a checkpoint, and adds a band to every shard, made from a copy of the rows that were flushed since the last.
2. It reads a tenth of the shards from the store again, as of that same checkpoint, those with the most new writes first. That drops what has been replaced, and joins bands that have grown old.

So all shards end at one map, a few minutes old. The train merges each shard's bands into one of its store's files, installs them together, and gets the rest as a delta.
It is sent about a quarter more than a scan would have made: values that were replaced since their shard was read, and the part of the oldest band that it had.

Preparing takes at most 0.4 of a core, at low priority, and 2 to 3 GB of disk at that size, never more than 10. A depot does not begin until its store is over 1 GiB, a gap could be long,
and 30% of what was written has been replaced. It discards the pages, says why in its log, and falls back on scans if the disk has under 1 GiB free, or if writes come too fast to keep up.
After damage it reads the damaged shards again. After a snapshot of its own, or a spell on an older release, it reads them all, which takes some minutes. A restart costs nothing.
For tests on a small fleet, `TIDELINE_JAVA_OPTS=-Dtideline.prepareEagerly=true` makes it take a step after every flush.
[The journal](prepared-snapshots.md) has the measurements, and the designs that lost.

## Sharing a scan

Where nothing prepared will do, the depot scans its store, one scan at a time, and logs `scanning the store`. The result goes to a file, which is kept for half an hour after its last use.
Any train that holds all that the file leaves out is sent the same file, unless that would more than double its transfer.

Trains that were off for longer than `--reclaim-after` need a [whole snapshot](../docs/reclaiming.md), which is never prepared. They can get nothing smaller, so they all share one, however their gaps differ.
A latecomer then takes what has been written since the scan as a delta. [The journal](sharing-scans.md) has the measurement.

## Going on after an interruption

Chunks are appended to a spool file as they arrive, and turned into the store's files behind that. So a receiver that is killed
loses only what was on the wire. If the source still has the same snapshot, it goes on from the next chunk.

If the source has restarted, or the train has reached another depot, that snapshot is gone. But snapshots are sent in order of key, and
the source says now and then which key is complete. Any depot can send a new snapshot from that key on, as of its own, later map.
The train then holds ranges of keys from different instants:

    keys        a ........... h ........... p ........... z
    from        depot 1       depot 2       depot 1
    as of       10:00         10:02         10:05

No reader may see that, since it would show a write of 10:04 without one of 10:01 that it followed. The writes that *every* range has are
called the **floor** (here 10:00), and those that *any* range has the **ceiling** (10:05). The train now fetches the **tail**: an
ordinary delta from the floor, which it stages instead of logging. Merging a write twice changes nothing, so once the tail covers the ceiling,
all ranges stand at one map, and everything is installed together. The train would have needed those same writes after an uninterrupted snapshot, so
the tail is no extra cost.

The train tells a source its floor, ceiling and next key in `Resume`, and the source answers with a plan:

| plan | when | what follows |
|---|---|---|
| `delta` | the log covers the real gap, and the receiver did not ask for compacted | the staged data is left alone, and dropped once overtaken |
| `snapshot` | keys are still missing; or all have come, but the log no longer reaches the floor | a snapshot from the next key; or a second, small pass over all keys that leaves out the floor |
| `tail` | all keys have come | writes from the floor on |
| `diverged` | the source lacks writes of the ceiling, as a depot beyond a partition does | the train drops its latest snapshot, keeps the earlier ones, and asks again |

Staged data is never a copy of anything: it confirms no write, and it is thrown away if it is damaged or if clients need the disk space.

## Keeping depots out of snapshots

An install raises the train's cutoff. A depot that lacks the skipped writes can then get them from that train only as a snapshot, which would
raise the depot's cutoff, and so force a snapshot on every train connected to it. Four rules make that rare:

- A depot that has fellows offers a compacted transfer only of writes that another depot is known to hold, but for those of the last two or three seconds while one is linked.
- A train installs a compacted transfer only once a peer has the writes that it brought back with it. Until then it goes on with the delta.
- A depot takes no snapshot from a train while a fellow depot is unreachable, for 25 s, since that depot could
  give it a delta. Nor does it while a fellow is sending it a delta, and it then invites the train to look for another depot. It waits no longer, because the train may have the only copies. A restoring depot does not wait, and nor does any for a fellow that has been absent for the log's retention.
- A depot of protocol version 2 does not know that rule. So a depot offers nothing compacted while one of its fellows is that old, or was when last seen within the retention.

A train whose log was [damaged](../docs/disk-faults.md) while it had unsent writes leaves no choice, and each such train sends one round of snapshots through the fleet. Two rules keep several rounds from dragging on:

- A snapshot that is being sent is finished, even if its source installs one meanwhile, unless its takers confirm nothing for five minutes. Its takers then share the next.
- A train that still offers only a snapshot after its depot has installed one goes before a fellow depot's snapshot, which waits for up to 30 s.

**Limits.** A depot notices only the fellows that it lists or has been linked to, so a partition further along a chain of depots can still cost it a snapshot.
A train that needs a real snapshot, and alternates between depots that cannot reach each other, finishes only when it stays with one for long enough, or they meet again.
A change of source loses whatever came after the last complete key. In a snapshot made on demand that is one page, and the first pages are small: each is an eighth of those before it, from 16 KB of rows.
In a prepared snapshot it is one shard, of 3 to 7 MB on the railway, which is a second at 50 Mbit/s. A train that never gets that much from one depot, or never gets the whole of one huge record, makes no progress until it does.
A source of protocol version 2 can only start a snapshot from the first key.
