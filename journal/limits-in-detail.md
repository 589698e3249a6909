# Limits, in detail

These passages were shortened or left out when [the manual's page](../docs/limits.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](limits-at-0.3.0.md) is longer still.

This page lists what Tideline refuses or does poorly by design. Bugs are in [the known issues](../docs/known-issues.md), and [the journal](limits-at-0.3.0.md) has rarer cases.

## Requests

| limit | at most | status | of what |
|---|---|---|---|
| `regex_size` | 2,000 | 400 | All the patterns of one selector. Each counts its characters or its compiled steps, whichever is more: `a{100}` counts about 100. A case-insensitive range beyond U+07FF adds 200, and several counted repeats may be refused sooner. |
| `bookmark_value_bytes` | 4,096 | 409 | The sort values that a bookmark holds. Beyond that it names its record, and is refused only if that record's sort values have since changed. |
| `indexes` | 16 | 400 | A fleet's indexes. If admins who are cut off from each other define more between them, only the first by name are built. |
| `feeds` | 2,048 | 503 | Change feeds, together with live queries. A heap under 1.8 GB takes fewer, but at least 512, and as many fewer `reads`. |

- Patches can grow a record to any size, but large records are slow. Reading 1.5 million fields takes about 7 s on a small heap.
- A `keep` request must list the values that it replaces. It gets 413 if that list exceeds the `REPLACED` share below, or if one write meets 16 million conflicts.
- Clients are served in order of arrival, so a flood of requests delays everybody. Long reads, such as exports, run 64 at a time. If connections run out, a write that waits for a peer gets its 202 early.
- If nothing reads a replica's standard error, the replica keeps 1 MB of its log in memory and drops further lines. A later line says how many were dropped.
- A replica disconnects a client that reads nothing for a minute. While both memory and disk are short, a client must read about 1 MB in every 3 s. A sender that falls two minutes behind 1 KB a second gets 408. Requests that are pipelined behind one that takes over 2 s may be dropped.

## Memory and disk

Each use of the heap has a fixed fraction of it, shown here for the default heap of 2 GB. A request that is larger than its share runs alone, so the largest batch takes about 150 MB on any heap.

| share | at most | for | when it is used up |
|---|---|---|---|
| `LINKS` | 245 MB | all that peers make a replica hold | Frames go to files, and streams wait their turn. |
| `RUNS` | 552 MB | writes not yet flushed, and snapshots being made or merged | Peers' writes wait at half of it, and clients' at the whole. |
| `CACHES` | 71 MB | the records that are read and written most | The oldest are dropped. |
| `PREPARING` | 96 MB | one shard of a prepared snapshot, or two parts of snapshots that a full disk cannot spool | The shard is split, or the snapshot goes on in another pass. |
| `USERS` | 16 MB | users' tokens that have been checked | They are checked again. |
| `INDEXES` | 200 MB | indexes | An index is paused. |
| `SYNCS` | 40 MB | the latest changed records, which live syncs share | A slow stream reads the changes for itself. |
| `EDITS` | 143 MB | clients' writes, reckoned at nine times the size of their bodies | Bodies of over 16 KiB wait. |
| `FILES` | 51 MB | chunks in transit, a train's list of up to 67,000 cached files, and 470,000 files that await reclaiming | Transfers wait, the oldest cached files go, and further files are reclaimed a grace period later. |
| `REPLACED` | 153 MB | the lists of what a commit replaces | The lists go to a file, and the affected indexes are rebuilt. |
| `CONNECTIONS` | 280 MB | 4,096 connections of 70 KiB | Idle connections are closed, then those that stall for 3 s. |
| `BODY_SPOOLS` | 20 MB | bodies that are arriving | They go to a file. |
| `ANSWER_SPOOLS` | 20 MB | answers that are not yet read | They go to a file. |
| `READERS` | 92 MB | running reads' windows on large records | Reads take turns, and those of very wide records go one at a time. |
| `SCANS` | 20 MB | what helper threads have read ahead for long scans | A scan uses one core. |
| `PAUSED_QUERIES` | 40 MB | what long queries keep while they pause | They wait. |

During a backlog, or while over 75% of the machine's CPU time is in use, the store puts off its flush and keeps peers' writes in a scratch file. It flushes at 1.2 GB, after five minutes, or once less than 1 GB plus twice that file is free, and may fill a second file meanwhile. Until then a read takes up to a few milliseconds, and a start after a crash replays those writes. If something else fills the disk meanwhile, the flush needs up to the file's size in room, or a restart.

Two full depots must log each other's writes before either outbox can shrink. So a full depot whose outbox has not shrunk for 5 s makes room for another depot's writes by deleting the second copy of up to 128 segments of its outbox, whose writes it has logged. It makes those copies again when it has room. Until then `tideline verify` reports them as damaged.

## The store and snapshots

- The lineage, which lists every run of every replica, stays in memory and never shrinks. It grows by 70 bytes a restart, or 60 MB a year for 2,400 replicas that restart daily.
- The log's index takes about 50 MB of heap for six hours of the railway's writes. The log is truncated early if its index passes a quarter of the heap.
- A plain write on a `restoring` replica with a new or copied disk replaces only the values that have arrived, so other values can come back.
- A write during [a refill](../docs/disk-faults.md#the-refill) removes only the values that it provably replaced. Any other value stays as a conflict under the new one, until somebody resolves it. That can happen if somebody else has meanwhile put or deleted the record or removed one of its fields, if the replica sets a field twice during one refill and either restarts in between or finds another writer's value there, if the record is over 512 KB, after an absence beyond `--reclaim-after`, and after `accept-loss`.
- If a clock has written from far ahead, and a damaged replica had not finished [listing those records](disk-faults-in-detail.md#stamps-of-blind-writes), it saves a `latest` write as `keep` during the refill. A concurrent value then shows as a conflict.
- An abandoned transfer is kept for 12 hours of running time, and its replica reclaims no tombstones meanwhile.

## Catch-up and a depot's link

- A depot waits 5 s for a delta from its other peers before it takes a snapshot. So a snapshot passes along a chain of depots at about 7 s a hop, plus its transfer. Let each depot list all the others.
- A depot whose heartbeats are punctual, but whose workers are too busy to send its writes, is no [straggler](../docs/protocol.md#large-fleets) to most of its peers. They leave `current` while its writes are over 5 s late.
- A depot can mistake a crowded link for a slow train, and send a [compacted transfer](../docs/long-gaps.md) needlessly. This happens if live streams take half of the depot's link, or if trains share a yard's narrow link without being [neighbours](../docs/neighbours.md). A slow disk never causes a compacted transfer.
- A train on a slow link queues like any other, and `starts_in_seconds` ignores trains that have yet to return.
- A peer that keeps asking for a delta keeps the log from being truncated, up to `--log-max-size` or a full disk. Once a catch-up has cost a whole snapshot, the log may exceed that size until the catch-up ends, by a quarter of the disk that is still free.
- A link needs a round trip of under about 4 s. It is slow to come up near that limit.
- A wall clock that jumps forward by 2 s is taken for a suspend, so the replica reconnects.

## Neighbours

- Neighbours that list depots exchange no snapshots. After a gap that their logs do not cover, each takes its own snapshot from a depot.
- A train that restarts out of reach truncates no log until it hears again what the depots hold.
- `--neighbour auto` uses IPv4 and dials at most 64 trains. Heartbeats grow with the square of a yard's size, and the largest yard tried had 39 trains. A flood of multicast DNS can block discovery.

## The view of the fleet

- `missing_writes` is null for a train that follows a neighbour. `seconds_until_snapshot` assumes that the fleet keeps writing at the same pace.
- News takes over ten seconds to cross a chain of more than about eight depots. A crash loses up to 40 s of changes, unless another depot has them.
- A stolen train that poses as a depot can falsify the view. Revoke it and retire the names that it invented, or stop all depots and delete `log/fleet` on each.

## Files

- Where some member is always out of reach, [a file](../docs/files.md) that is gone answers 503 and not 410.
- [The fleet view](../docs/fleet-view.md) does not count unsent files. Ask the replica itself before you wipe it.
- If two running machines have the same name, only one is asked before a file is reclaimed. A reference that only the other holds may lose its bytes.
- While a subfolder of `files/` cannot be listed, the replica logs that, reclaims no files, and does not count as handed over.

## Queries and indexes

- A sort by `_id` in descending order reads every record in the selector's range of ids.

An index [slows a catch-up](benchmarks-of-earlier-releases.md#queries), and takes 50 to 250 bytes a record. It is `paused`, and its queries scan, while the indexes' share of heap or disk is used up. With a small heap and many indexes, that can be permanent.
An index is rebuilt if it falls 100 MB behind local writes, or if an interrupted snapshot continues from another snapshot.
