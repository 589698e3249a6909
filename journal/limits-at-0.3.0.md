# Limits and missed targets at release 0.3.0

This is the long form of [the manual's page](../docs/limits.md), as it stood at `2329f324`, with every missed target, rare case and gap in the tests. The tables of requests, memory and disk stayed in the manual.

## Requests

The status, the metrics, the clock maps and the view of the fleet grow with the fleet, so four are made at a time and the rest wait. Clients that ask and do not read can delay them, by 3 s for every four.

Writes that `wait_for=peer` are already saved, so they are never refused. If the replica runs out of connections, they get their 202 early.

There is one exception to the first rule. A `keep` write must list the concurrent values that it replaces. If one request's list does not fit in the
`REPLACED` share below even when packed, or one edit names fields with 16 million conflicts, it gets 413. Smaller requests succeed, and so does `merge=latest`.

Long reads run on threads of their own, a few at a time, and end within about two seconds of their client leaving. Requests that are pipelined behind one that takes
over two seconds may be dropped unanswered, and the connection closed. Four costs remain:

- A record of 1.5 million fields takes about 7 s to read on a 256 MB heap, the time grows with the square of its size, and its readers go one at a time.
- A `keep` write reads the record that it changes. Beyond 32 MB that is done beside the commits, and holds up only other writes to the same records. All writes still wait while it is packed and logged, which takes seconds if it replaces millions of values.
- A precondition is checked in the step that commits its write. Heavy conditional writes are therefore committed one at a time.
- Queries that take more than a second, and keep many sort keys, queue for the `PAUSED_QUERIES` share, and may wait for each other to finish.

Clients are served in the order in which they come, so a flood of requests makes everybody's late. Beside 4,000 hostile clients on six shared cores, a PUT has taken
up to 19 s: see [the journal](budgets.md).

A feed or live query that is opened as a WebSocket counts towards the same limits. Its client may send only pings, pongs and a close, of 125 bytes at most.
A browser's other calls share six connections to a host, over all its tabs. So six `EventSource`s still block a page's writes, and so do six calls that are slow
(`wait_for`, or a query without an index) until one ends. A browser does not tell a page that a certificate was refused, so there the TypeScript client cannot say that such a write was not sent.

## Memory and disk

The sum is tested, but it is a sum of estimates. One request that is larger than its share is admitted alone, so the largest batch takes about 150 MB on any heap,
and a replica always accepts 1,928 connections. Below 1 GB the shares therefore add up to more than the heap, and the store makes up for it by taking less.

`LinkShare` divides `LINKS`. Each part is for all links together, and nothing in it is set aside for a link, so a slow one keeps no other waiting.

| part | at most | for | when it is used up |
|---|---|---|---|
| `ARRIVING` | 46 MB | frames of over 32 KiB that have begun to arrive | They go to a file. |
| `UNSEEN` | 15 MB | whole frames that the protocol's thread has yet to look at | They take turns. |
| `UNLOGGED` | 61 MB | peers' writes on their way into the log | A stream that brings over 16 KiB more is ended, and asked for again in its turn. |
| `PREFIXES` | 30 MB | what cut links had brought of a message | The oldest is dropped. |
| `LEAVING` | 61 MB | frames of over 32 KiB that are being sent | They go to a file. |
| `BROADCAST` | 30 MB | a depot's live broadcast | The oldest batch is dropped. |

Each part may be overdrawn by one message or window. A frame that finds room neither in memory nor on the disk ends a link, which is dialled again and goes on from where it was cut: its own if it is arriving, and otherwise the slowest. Besides these, each link has its
clock maps and up to about 200 KB of buffers. One name may have six links, and a replica 8,192.
After damage, up to 32 links that are [sent writes from `salvage/`](protocol-in-detail.md#writes-that-were-set-aside) each keep up to a segment of 4 MB.

Snapshots on their way in or out have no share, since one may be as large as the store. When a write finds the disk full all the same, derived data gives way
before its client gets 507: prepared snapshots and snapshots in transit are deleted, and clients whose answers wait in files are cut off. The write is tried again
meanwhile, for up to ten seconds. A snapshot that is already being installed is not given up.

Derived data gives way to peers' writes too, within a second. So a replica whose disk is too small for the snapshot that it needs has no indexes until it has more room.

## The store and snapshots

- A power cut may destroy any 4 KB sector that is being written. A device that then also destroys *other* sectors, such as the rest of a flash page, is outside that promise: the loss is [noticed](../docs/disk-faults.md#data-goes-bad) if `open-spans` had reached the disk.
- The lineage stays in memory, off the heap, and grows by about 70 bytes for each restart in the fleet: some 60 MB a year for 2,400 replicas that restart daily.
- A transfer that nobody goes on with is dropped after 12 hours of *running* time, over all restarts. Each restart may lose five minutes of that count. Until then its replica reclaims nothing. A full disk drops it at once.
- A sweep's compaction waits for readers that began before the sweep, and for room on the disk. It is forgotten at a restart, and that space is then freed only when RocksDB next rewrites those files.
- A transfer that stands still for longer than `--reclaim-after` may have to begin again, twice at most: depots then keep its tombstones for three periods after each advance, and then for ten. One whose pass over the keys takes even longer never ends while the fleet writes.
- The log's index takes about 9 bytes of heap for each writer and segment: 50 MB for six hours of a whole fleet. Beyond a quarter of the heap the log counts as over its size.
- In 6 of 20,000 seeds of `simulate --store`, a replica was not current a minute after the faults ended, while writes went on. All six converged once the writes stopped. [Two mends](store-simulation.md#shortening-a-chain-of-snapshots) have since shortened such cases by a quarter, but so many seeds have not been run again.
- Up to 16 MB of deleted large records, or an eighth of all large records if that is more, are not worth a compaction, and stay on disk until more have gone.
- A range of keys with a row that does not fit in memory keeps its tombstones. Only release `9e0b540` made such rows.
- A table whose index or footer is damaged is mended from a copy. One that is too new to have a copy, or whose sector stays unreadable, fails, with 503, each read that reaches a key between its first and its last. Other scans are slower until the store is replaced.
- A plain write on a replica whose disk was wiped or copied replaces only the values that have arrived, so others can come back. After damage they are [removed when they do](bugs/W34-delete-during-a-store-refill-is-undone.md), though one may stay as a conflict.
- If the bad block of a store may hold the only copy of a write, the store is not replaced and no snapshot gets past it, until [an operator](../docs/disk-faults.md#data-goes-bad) gives it up.
- `tideline verify` reports a torn last record of the store's `MANIFEST` as damage if zeros follow it. It may be rot, which only a start can rule out, by the log.

## Catch-up and a depot's link

- A depot cannot put one packet ahead of another in its router. Live streams and other depots come first only in that they never wait for a turn. Beside a crowd of them, backlogs take about a third of the link.
- When many trains upload at once, every connected train must be sent those writes, and its newer ones queue behind them. With 39 connected trains on 500 Mbit/s, they lagged by up to 41 s after the others had been out for ten minutes, and 79 s after twenty. Before links were scheduled, the p99 of the first was 14.5 s, and it is now 36.
- The depot tells a slow link from a share of its own by measuring, and can be wrong. In the simulator's hardest case, in which a train starts beside 20 lagging streams and is then made to wait, one seed in 48 compacted it wrongly before [the last mends](depot-link.md#faults-that-only-other-seeds-showed), and none of 44 since.
- If the router's queue holds less than a packet for each train that is being sent much, the depot [paces them](depot-link-at-0.3.0.md#a-short-queue), and its link then carries only a half to three quarters of what it could.
  That was tested on a kernel that can bound TCP's wait to retransmit, as Linux can from 6.15. Eight or more trains whose own radios lose over 15% of their packets are paced too, and may get half their rate. Meanwhile any other train that loses 4% is held to their share, unless it was 40 times as fast.
- A connected train on a weak link is not compacted within five minutes of a time when most live streams were lagging, since load may be what made its gap.
- With the link halved in mid-storm, or a quarter of the trains on slow links, nobody starved at a tenth of the rates. But the median was three quarters of the worst time or more, which is little better than equal shares. The slow trains were last run before the latest mends.
- **Not shown:** the scheduler has had many mends since the rows with a capped link were run on separate machines. Since then it has run only in the simulator and on one machine. The bound on busy trains came after the storm below, and may have given back some of its gain.
- **Missed, narrowly:** a storm in which no link is full should be no slower than before links were scheduled. At a third of the size of `storm-240.rig`, the medians are 8% longer, and the worst times the same within the noise. At full size it was last run before the mend that achieved that, and took 12.0 s at the median and 50.9 at worst, against 9.5 and 26.9.
- **Shown only once:** after twenty minutes out no train should come compacted. At full size, before several mends, one of 39 did. At a tenth of the rates six and then three did, and none in the one run since [their causes were mended](depot-link.md#at-a-tenth-of-the-rates). No test in the suite holds the last three mends.
- **Missed** at a tenth of the rates: a returning train's own writes should be safe within 10 s. The median takes 1.4 s, but the slowest of 39 took 3 to 25 s.
- **Missed:** 39 neighbours that return together took 65 s at worst, against a target of 55, on machines whose cores were full. Their own writes took up to 31 s to reach a depot. Since the mends for that, only a yard of 13 has been run, at a twentieth of the rates.
- A train on a slow link waits for its turn like any other, since the depot learns that it is slow only by serving it. In the simulator such trains took up to 142 s, against 80 s with equal shares.
- A depot that is itself slow serves as many backlogs at once as raise its total rate. There is no separate limit to spare its cores.
- A depot sees one narrow link, its own. Trains behind a yard's narrow link look like trains on slow links whenever others are being served faster, and may then come compacted. Make them [neighbours](../docs/neighbours.md).
- Where live streams alone take about half of a depot's link, what they leave can be mistaken for a train's own link. In the simulator, 1 to 17 of 39 trains then came compacted that should not have. Such a link is too small for its depot.
  Under a steady load, what they leave really is all that a train can get, so this is the README's conflict between exact writes and 60 s. `--catch-up exact` chooses the other way.
- The other way round, a train that gets the usual share of a crowded link is taken to have a link as fast as the others'. If it has not, it is compacted later than it could have been.
- `starts_in_seconds` takes no account of trains that have yet to return, or that will move to another depot.
- A train stays with the depot that it has moved to until that link ends. It does not move with part of a snapshot staged, and no train or depot of protocol version 2 takes part in a move.
- A peer that keeps dialling and asking for a delta, and never takes it, keeps renewing its lease. The log then outlives its retention, up to its limit in bytes or a full disk. There it gives way, after derived data, and writes wait about two seconds. A train on a link that flaps looks the same, and needs that lease.
- A train's cores count as its limit only once a backlog has kept most of them busy for five seconds. A disk that is too slow never causes a compacted transfer.
- At 300 Mbit/s, gaps of 75 minutes to 3 hours take 1.33 to 1.54 times the bytes of a trimmed snapshot, against a target of 1.3. That counts the delta which comes before the switch to compacted.
- A ten-minute catch-up on 4 cores was to become 1.25 times as fast as at `0424b4a`, and is 1.01 times as fast. The train's cores are the limit, and [no one stage dominates](faster-catch-up.md).
- During that catch-up the train's own writes have a p99 of about 29 ms, and 24 to 48 over seven runs, against a target of 25. `0424b4a` has about 27, and 24 to 42. They mostly [wait for a core](waiting-for-a-core.md).
- With `--catch-up exact`, a train on 4 cores makes up about 90 minutes within promise 4's 60 seconds. All of 5 h 58 min takes 251 s.
- A train that changes depot in the middle of a whole snapshot, or whose depot restarts then, needs a scan of its own for the remaining keys. Scans go one at a time.
- A prepared snapshot goes on from the last complete shard, of 3 to 7 MB, once its train has changed depot or been cut off for 30 s. A train that never gets that much in one stay goes back to its delta after three stays, or if it has none, is from then on given a scan of its own at each depot, which goes on from much smaller pages.
- A train that falls behind learns what each position in its depot's log stands for a second later, unless that map is still queued. A depot of protocol version 2 or 3 never says.
- An old disk answers with replaced values until a peer shows that it is old, if it is an image that was rolled back, a copy of an older release's folder that did not keep its times, a copy from such a release's last run or from the last minute before a crash that is written over the same files when none of the log's had been replaced since, or on a file system other than ext, XFS, Btrfs, F2FS, ZFS, bcachefs, tmpfs or overlayfs. Only a peer that holds later writes of its *own* can show that.
- A wall clock that is set forward by 2 s or more is taken for a suspend, so the replica ends its links and dials again. A freeze during which both clocks stand still goes unnoticed until the wall clock is put right, or the links time out.
- A replica whose disk is full saves what it learns that it lacks in room that it set aside, which holds three backlogs. Btrfs is asked to overwrite that room in place. A full ZFS, or a full Btrfs whose snapshot shares the room, allows not even that. It then marks only whose backlog it is, by deleting empty files. If it has first met two depots since the disk filled, and restarts, it waits for an `unknown-depot-…` until `accept-loss` ([W3](bugs/W3-current-after-half-a-catch-up.md)).
- A depot on a new disk takes the word of a train of version 2 or 3 only if that knows of no more depots than are in reach, counting each former setting of a depot as one. Otherwise it needs `accept-loss`. Where a depot speaks version 2, nobody can count those in reach, and none is waited for on a train's word.
- A depot of protocol version 2 or 3 lets nobody off. A train there that waits for another depot's writes needs a visit to that one, a newer depot, or `accept-loss`.
- A map goes ahead of each burst of writes. Later writes, whose own map is still queued behind that burst when the link ends, hold a replica back only for as long as that link lasts.
- Of a backlog that its depot was itself waiting for, a train remembers only the one write that was named to it, and only after 2 s.
- A replica that waits for a wiped train's writes is let off only by a depot that it and that train are both linked to. Otherwise it needs `accept-loss`.
- A depot knows only the fellows that it has been linked to. One of version 2 further along a chain does not stop it from compacting.
- Three of `DepotLinkTest`'s bounds on simulated time are close to what the link allows, and are missed in 7 to 9 seeds of 96. With five trains on very slow links, the last of fifteen others takes 32 s at the median and took 44 at worst, where the test allows 34.
  The tests run one seed, so an unrelated change can make them fail.

## Neighbours

- Neighbours that list depots exchange only deltas. After a gap that their logs do not cover, each takes its own snapshot from the depot. Two of which one is below the other's cutoff
  exchange nothing at all until a depot has brought it level. A train that lists no depot takes its snapshot from a neighbour that has a path to one, if both run this release.
- A follower's writes reach the depot through the tree, and it learns so from the next heartbeat. So its `unsent_writes` lags by up to a second more than a fetcher's, and by about 5 s when a parent stalls.
- While a fetcher has a backlog, its followers do not check what they get against their own depots. A slow train holds back those below it for about five seconds before they move, and for good if they can reach nobody else. A slow fetcher holds back its whole yard.
- A fetcher that logs nothing from its depot for 3 s loses its children, even if it is only busy. It cannot tell that from a hang in time for the others to go on within 5 s.
- Followers wait for a few large writes on their way down, but not on their way up. By the code, an upload whose one message takes the fetcher over 5 s sends those with writes behind it to their own depots.
- On a train that lists no depot, `unsent_writes` never falls, though its writes arrive and its log is cut. Only a neighbour could tell it, and that word may be out of date or a thief's.
- `unsent_writes` does not count the writes that a train carries for others. `status --until-synced` does.
- What depots are known to hold is not saved. A train with `--neighbour` that restarts out of reach truncates nothing until a depot or a neighbour has told it again.
- `--neighbour auto` uses IPv4 and dials at most 64 trains. Every train links with every other that it finds, so the heartbeats grow with the square of a yard's size. The largest yard tried had 39.
- A follower tries its own link only if it faces a wait of over 90 s. So a weak link to a neighbour can make a catch-up take up to about 110 s that would have taken less alone.
- Remove `--neighbour` from a train only once it has been current at a depot. Without the flag it stops keeping the writes that it carries for others, and a depot that lacks those must then take its own as a snapshot.
- A stranger who floods the local network with multicast DNS, from made-up addresses, can keep `--neighbour auto` from finding anybody, for as long as that lasts.
- Without TLS, a train that has never reached a depot takes no neighbours.

## The view of the fleet

- A depot of release 0.1.0 neither reports its trains nor passes on others' reports. A train that has only ever linked to neighbours is not listed.
- Nobody knows what a silent train has written since it was last heard. Its `unsent_writes` is from its last heartbeat, and is not lowered if a neighbour delivers those writes.
- No depot can count what a follower of a neighbour lacks, so its `missing_writes` is null while it is behind.
- `seconds_until_snapshot` is an estimate from the answering depot's own log, as if the fleet went on writing at the same pace.
- A silence is noticed after 5 s, and each depot that must pass the news on adds up to half a second. So a chain of more than about eight depots, or a link whose messages queue for seconds, misses the ten seconds.
- Time during which a depot was down is taken from its wall clock. After a crash, it takes its links to have ended when it last saved them. That is at most a minute early if it was logging writes, and may be long before if it was idle.
  Changes since its last save are lost, which is two seconds ago in most fleets and 40 s if every train has met every depot, unless another depot has them.
- Replicas are told apart by name. Of two running depots with one name, one may not see the other's trains.
- A certificate proves a name and not a role, so a stolen train can call itself a depot and falsify the view, as it can the records. Once it is revoked, retire the names that it made up. If there are too many, stop all depots and delete `log/fleet` on each.
- A depot remembers 10,000 replicas of its own, and forgets those gone longest beyond that. The view lists at most 10,000 names, and those in the reports that have been held longest come first.
  Made-up reports can thus keep a new name off the list, and can push real reports out of the 150,000 sightings that a depot holds. With that many, a status took 60 to 90 ms of the protocol's thread.
- The view was to add under 5% to the depots' links. It adds nothing at rest. Simulated with 60 depots, 2,340 trains and at most a thousandth of the railway's writes, it adds 0.4% to 4.2% while trains come and go. In the 20 s in which a depot restarts it added 2.1% in one run and **8.3%** in the other, and as the whole fleet starts, **24% to 36%**.
  With one train to a depot and a fortieth of the writes it adds 5.3% to 7.4%, which is **a miss**, and 15% at the start. All the trains with all the writes cannot be simulated, and come to about 0.5% by extrapolation. In a fleet that writes nothing, a burst of changes adds 15% to 79% to the heartbeats while it lasts ([the figures](fleet-view.md#what-it-costs)).
- The example alerts need every scraped depot to agree that a replica is silent, so a depot that has never heard of it holds them back.

## Queries and indexes

These [targets](benchmarks-of-earlier-releases.md#queries) are missed:

- One index made a catch-up on four cores 17% longer in the one run at `e36e6ad`, and 23 to 106% in earlier ones, where the target is 15%. Three added 82%, against 25%. It is more with UUID ids, or while it is queried. The cores are already busy, and the index's work is added.
- With 25 million records on a quiet machine, a query's p99 is 23.8 ms, against 20, and the first answer after damage takes 24.7 s, against 20. A build takes 18 s, but took up to 24.5 on a busy machine, against 20.
- After an interrupted snapshot the first answer came 53.5 s after `current`, against 20. That has been mended where the same snapshot goes on, but not run again at full size.
- An index takes 77 bytes a record with UUID ids, and about 250 on free text, where the target is 60. Its last checkpoint keeps replaced files, so while it is rewritten it can take twice its size for half a minute.

These queries are exact, but slow:

- A query that only sorts, in ascending order, scans unless its selector says `"$exists": true`. An index does not list the records that lack its first field, and they come first.
- A sort keeps 256 bytes of each value, and reads records again to tell longer ones apart. That is about once each, but up to eight times where many share starts of 1,000 bytes or more and of many lengths.
- A sort by `_id` in descending order reads every record that the selector's range of ids allows, since the store is read only forwards.
- A string of over 128 bytes, an array or an object has no one place in an index. Equality can still find it, but a range or a sort on that field reads every such record that the earlier fields allow.
- Some records are not listed at all, and *every* query on that index reads them: those with over 256 elements in an indexed array, with several arrays that multiply to over 16 combinations,
  or with an indexed path inside an array or object of over 64 KiB.
- The same goes for a record whose indexed fields have held over 256 KiB of conflicting values. That mark stays after the conflicts are resolved, until the index is built again.
- `$regex`, `$elemMatch`, `$size`, `$not` and `$nor` do not narrow the part of an index that is read, even for a pattern such as `^abc`. Add a range, or a plain equality, beside them.
- A pattern's time is linear in the text, but `(?:.*){990}b`, which just fits `regex_size`, took 33 s on a string of 1 MB. It stops within seconds of its client leaving, and holds up no write, nor the read of one record.
  Long queries whose patterns have a size of over 64 wait for each other, two at a time, and other long reads do not wait for them. Each slow query also takes up to a second of the readers that short ones use, so 60 at once delayed a short query by 19 s.
- With `"conflicts": "any"`, a query visits every record that has conflicts in the indexed fields and fits its first conditions, however small its `limit`.

An index can be out of use:

- Once the indexes have used up their share of the heap or the disk, any that needs more is deleted and `paused`, and its queries scan. With a small heap and 16 indexes, that can be for good.
- A snapshot that is interrupted and then goes on with *another* snapshot, as it must after a long break or from another depot, has every index built again. Queries wait for that.
- An index that falls 100 MB behind its replica's own clients, on the default heap, is paused and built again. Peers' writes wait for it instead.

Dropping an index leaves a small marker in `tideline-indexes` for each name that was ever used, which like any `latest` delete is [never reclaimed](../docs/reclaiming.md).

## Other missed targets

The sections above give the misses that belong to them. These are the rest. Those marked `e36e6ad` are in [BENCHMARKS.md](../BENCHMARKS.md), and the older ones, which were not run again, in [its history](benchmark-history.md) or [the fleet at size](fleet-runs.md).

| figure | target | result | when |
|---|---|---|---|
| a returning train's write p99, over seven shapes of record | 25 ms | 29 to 59 ms | `e36e6ad` |
| its read p99 with `uuid_ids` | 25 ms | 26 ms | `e36e6ad` |
| its read p99 with `all_keep` | 25 ms | 33 ms | `e36e6ad` |
| lines of main code, after the two steps of [the restructuring](restructuring.md) | 2,000 fewer | 1,340 more, mostly imports | `0d42c13` |
| a catch-up of only `keep` writes, against the railway's mix | 1.3 times as long | 1.34 | `e36e6ad` |
| write p99 after one minute out, at 300 Mbit/s | 25 ms | 53 ms | older |
| the same after ten minutes | 25 ms | 28 ms | older |
| write p99 during 5 h 58 min by delta, on 28 cores | 25 ms | 72 ms | older |
| read p99 then | 25 ms | 32 ms | older |
| write p99 among 32 returning trains that share one disk | 25 ms | 3,330 ms | older |
| the same with the other trains' folders in memory | 25 ms | 73 to 78 ms | older |
| read p99 in those storms | 25 ms | 27 to 36 ms | older |
| write p99 among 16 snapshots on one machine | 25 ms | 364 ms | older |
| write p99 in the evening return, the worst train | 25 ms | 143 ms | older |
| read p99 then | 25 ms | 54 ms | older |
| greatest lag of a connected train then, as its depot was killed | 1 s | 1.4 s | older |
| 5 h 58 min by delta, uncapped, on 28 cores (120 s was required) | 60 s | 68 to 70 s | older |
| 5 h 58 min at 300 Mbit/s, without prepared snapshots | 50 s | 64.6 s | older |
| write p99 then | 25 ms | 116 ms | older |
| nine hours, likewise | 60 s | 69.2 s | older |
| an hour at 50 Mbit/s, against a trimmed snapshot's bytes | 1.3 times | 1.33 | older |
| nine hours' trimmed snapshot, against a full one | 25% | 31% | older |
| ten minutes at 150 Mbit/s on a shared machine, against what its bytes take | 1.25 times | up to 1.39 | older |
| ten minutes' catch-up, against `9e0b540` | 0.67 times as long | 1.02 | older |
| a verdict's p99, with a log of 648 million writes | 5 ms | 5.16 ms | older |
| writes shipped for a depot's CPU-second, in `storm` | 20 million | 6.0 to 7.1 million | older |
| lag of that depot's live stream, with 34 replicas on one disk, p99 | 1 s | 3.9 s | older |
| lag of connected replicas in `storm-240-slow.rig`, p99 | 2 s | 3.5 s | older |
| a depot's cores in `steady`, on a shared machine (0.33 on a quiet one, at `e36e6ad`) | 0.4 | up to 0.51 | older |
| the cores of a depot with 39 trains, against `9e0b540` | 0.5 times | 0.51 | older |
| a train's cores, likewise | 0.5 times | 0.83 | older |
| single local writes a second, on a shared machine (25,600 on a quiet one, at `e36e6ad`) | 20,000 | 14,600 | older |
| more bytes when a train is killed ten times from the start of a transfer, at a tenth of the size | 10% | 10.5% | older |
| the same when its depot is killed ten times | 10% | 16.1% | older |
| the same when it changes depot 12 or 13 times | 10% | 14.7 to 22.4% | older |
| bytes resent when a snapshot of only 31 MB is cut ten times | 5% | 6% | older |
| connected trains that came compacted, in two scaled-down runs on a narrow depot's link | 0 | 1 in each | older |
| bytes that are progress, in a 6 MB compacted transfer on a link that flaps | 70% | 63 to 69% | older |
| a poll of a queue that has had 100 million ids, p99 on a busy machine | 10 ms | 14 ms | older |
| the same on an idle one, in the worst run | 10 ms | 267 ms | older |
| the slowest write of a train that missed 876,000 clocks | as with none, 20 to 55 ms | 71 to 145 ms | older |

## What the checks do not cover

- **The default simulation has a stand-in for the store.** Only `simulate --store` runs the shipped one, and a seed of that costs about a hundred times as much, so far fewer have been run.
- **Reaching a path is not finding its fault.** `simulate --store` finds the four worst faults that other models reported, but only after we had [aimed it at them](store-simulation.md).
  A fault that needs some other five things at once may well escape it.
- `simulate --store` interleaves the store's threads only where they take a lock or begin a file, so it misses races inside RocksDB. RocksDB's files are real, so its power cuts fall between files and
  never tear one; `StoreCrashTest` and `DiskFaultsIT` cover that. It checks what is read, and not how much space is used.
- Its rows are small, so it never reaches the code for records that outgrow a window of field names. No test at all has a sweep meet a row that does not fit in memory.
- Neither simulation runs HTTP, TLS, real sockets or multicast DNS. Those have only tests with real processes, and the rig.
- The rig's links are proxies. They delay, cap, stall and reset, but they cannot show what lost packets do to TCP. Only [the radio links](benchmarks-of-earlier-releases.md#radio-links) were measured with real loss.
- `--neighbour auto` is tested with two trains, in network namespaces joined by a virtual cable, and not on Wi-Fi. That test is skipped where namespaces are not allowed.
- That long work for a client stays away from commits is a rule that only `rig flood` enforces for a new feature. The flood speaks no TLS, and has drawn each input only twice at full size.
- `rig extremes` has not been run at its default `--load 150` since its last mends, and by [our own figures](slow-clients.md) it would time out on a record of seven million fields.
- One of the 18 planted bugs of neighbours, following a train whose log cannot serve the gap, escaped 1,000 random seeds. A named case catches it, but only because it makes a catch-up slower.
- The runbook was [walked by hand](release.md) on x86-64, without systemd, so `deploy/tideline.service` has not been run with this release. An archive's runtime fits only the architecture and C library that built it.
- The planted bugs, the long scenarios and most of the independent check are run by hand.
