# Byte layouts, mechanisms and rare cases of release 0.4.0

These passages were moved unchanged from the manual, to keep it short. Each heading names their page.

## From [formats.md](../docs/formats.md)

In the layouts below, `name:4` is a big-endian field of four bytes, and a number with no size is a base-128 varint. [The glossary](../docs/architecture.md#glossary) defines the terms, and [the journal](../journal/formats-in-detail.md) has the fields of the smaller files.

### A block (version 6)

A block holds up to 65,536 writes in log order, and is the same on disk and on the wire. It needs no schema and no other block. It is closed at 6 MB of ids and values, and split if it packs to over 3 MB, so that it cannot hold up a slow link for long.

    seals    [0x80  (key:8  signature  the original block, if this is a part of it)...  CRC-32C:4]
    header   version:1  decoded size  highest stamp:8  spans  new clocks
    body     size of the literals  size of all ids and values  literals  columns
    trailer  CRC-32C:4

The *spans* give each clock's range of ticks, so a sender can choose blocks without decoding them. The *literals* are all the text, in one zstd frame.

| columns, in order | what is stored for each write |
|---|---|
| shape | An index into the block's shapes. A shape is a collection, an operation, a merge rule and a list of field names. If 2 is added to the rule, its rows end with a cell in the block's column of users. |
| clock | An index into the spans. Ticks are consecutive, so they are not stored. |
| stamp | Milliseconds and a counter. |
| replaced | The fields and tags of the values that the write removes. |
| ids, for each collection | A new id, a repeat of an earlier one, or the writer's last id plus one. |
| values, for each field | JSON text. An empty value is a tombstone. |

Each column is packed in three steps, which are chosen afresh for each block:

1. Text is split by its structure. Values that differ mostly in their numbers become a template, such as `{"mm":#.#}`, and a series of numbers for each `#`. Objects and arrays get a column for each member, and strings get a vocabulary.
2. A series is stored as it is, or as its differences from a prediction, such as the same writer's previous number.
3. The resulting numbers get either one fixed width, or a compressed byte for their magnitude followed by their remaining bits.

A peer's block is decoded before it is logged. It must match its header, and hold only legal ids, names, stamps and JSON. The decoded size is at most 32 MB, which bounds the memory that a bad block can cost.

### The log (version 1)

The log is a series of numbered segments of about 4 MB. Segments, the lineage and the outbox are made of frames:

    kind:1  length:4  syncedThrough:4  CRC-32C and CRC-32 of payload:8  CRC-32C of header:4  payload

The header's checksum also covers the frame's offset and the segment's number, so a frame is valid in one place only.

| kind | payload |
|---|---|
| 1 head | The version, the number of writes logged before this segment, and the newest map at that point. |
| 2 data | One block. In the lineage, up to 65,536 clocks. |
| 3 commit | The arrival time. Data frames count only once a commit frame follows them. |
| 4 receipt | Nothing. It is written after each fsync, and overwritten by the next commit. |

The heads are the log's index, so a start reads only the lineage, the heads and the last segment. A full segment is repacked into larger blocks, which compress better, and replaced by an atomic rename.

**Telling a torn write from damage.** Each commit is synced before the next starts, so a power cut can spoil only the last. `syncedThrough` says how much of the file was durable when a frame was written. If a later frame or `open-spans` shows that an unreadable frame had been durable, the log is damaged. Otherwise that commit never finished, and is cut off.

### The outbox (version 1)

Each file but `signed-maps` has two copies, `NAME.a` and `NAME.b`. One is synced before the other is touched.

The file `root` is a single frame, overwritten in place, with a sequence number and named values. The copy with the higher number counts. The values are the feature level, the certificates for [seals](../docs/protocol.md#signatures), the number of migrations that have run, which own writes have been sent, the progress of any rebuild or [fork](../docs/protocol.md#comparing-writes), and the length of each segment, which reveals a loss in both copies.

The other files are segments of about 1 MB, with a frame for each commit. A frame holds items, each with its own length and CRC-32C:

| item | holds |
|---|---|
| 0 head | The version, the highest stamp, and the shown map when the segment began. |
| 1 shown | The highest stamp, and the changes to the shown map. |
| 2 base | A map, as changes from the head's map. |
| 3 parcel | The offset of a base or the head, and a parcel whose needs are changes from that map. |

A parcel is the same on disk and on the wire:

    flags:1  blocks  needs  [hash before:8  hash after:8]  [claimants]  signature

Flag 1 marks a [blind parcel](#blind-parcels), 2 a parcel with hashes, 4 one whose needs `accept-loss` has lowered, and 8 one that only its writer may admit. Flag 16 adds *claimants*, the writers whose revocation keeps the parcel parked.

### The store (versions 1 to 3)

RocksDB is only ever given whole sorted files. A record is one row, whose key is the collection, a zero byte and the id. Its value is a string of *entries*:

    version    kind:1  stamp:8  clock:8  tick  size of names  size of values  [user]  names  values
    tombstone     3:1  clock:8  tick  remover's clock:8  remover's tick  field

A *version* is what remains of the fields that one write set. Its kind is 0 for `keep`, 1 for a `latest` patch, and 2 for a `latest` put or delete, plus 8 if it names its user. A *tombstone* removes one clock's values from a field, up to and including a tick, or from every field if it names none. A version with no field's name says only that the record exists.

Concatenating two strings merges two states of a record. The merge operator, `tideline.1`, then drops the entries that no longer matter. RocksDB's own tools lack that operator, so they cannot merge rows.

RocksDB reads a value into memory whole, so entries that total over 256 KB are stored apart as an *overflow*, in chunks of 32 KB. The row starts with a reference to each overflow.

The key `00` holds the store's version, the map of its writes and their highest stamp. Each ingest replaces it atomically with the rows. The version becomes 2 with the first overflow, and 3 with the first [reclaimed](../docs/reclaiming.md) tombstone.

### A snapshot (version 5)

A snapshot is a series of chunks, numbered from 0:

    format:1  kind:1  snapshot id:8  number  payload  CRC-32C:4

| kind | payload |
|---|---|
| 0 start | The highest stamp, and the snapshot's map. |
| 1 clocks | Up to 10,000 clocks, parents first. |
| 2 rows | A *page*: about 4 MB of rows in key order, without the entries that the receiver holds. |
| 3 more of a row | A page whose first row continues from the previous page. |
| 4 part | The first bytes of the next chunk's payload. Parts of 16 to 256 KB limit what a cut link loses. |
| 5 end | Nothing. Without this chunk, the snapshot is not installed. |
| 6, 7, 8 | In a prepared snapshot, a map for numbering clocks, a page that uses that map, and the end of a range of keys. |
| 9 reclaimed | The map of the writes whose tombstones the sender may have dropped. |

A page is packed in columns, as a block is. The receiver checks every key, name and value, and that every tag is within the snapshot's map.

### A backup (version 4)

A backup starts with the line `tideline backup`. Parts follow, each `length:4 CRC-32:4 bytes`, and each checksum covers all the parts so far. The first part has the version, the replica's name, the time, its metadata and its map. Then come the chunks of a full snapshot, the files, and the outbox's parcels, with an empty part after each of the three. A file is a part with its hash, root and size, one with its list of hashes, and one for each chunk. Version 2 has only the snapshot.

## From [protocol.md](../docs/protocol.md)

### Handshake

1. Both ends send `Hello`, with their link versions, name, role and fleet. Either may answer with a `Refusal`.
2. The dialler sends its newest map, and the other end answers with its own.
3. Each sends `CommonHeads`, which includes the other's own writes that it holds. A replica that lacks any of those learns that its disk is old.

Later maps are sent as changes, at a byte or two for each writer.

**One backlog at a time.** A returning depot could be sent the same hours of writes by every peer. So a stream needs the replica's single *permit* to fetch a backlog that another peer could also supply. If that stream is slow, another may run beside it, and the one that brings mostly duplicates gives way.

**Cut messages.** A radio link may never stay up long enough for a message of several megabytes. So the receiver keeps the part that arrived for ten minutes, and sends its hash on the next link. If the sender's next message starts with the same bytes, it sends only the rest.

### Blind parcels

A [damaged replica](../docs/disk-faults.md#the-refill) cannot list the values that a write replaces. So it parks the write as a *blind* parcel, whose needs are all that the replica has shown. The first replica to admit the parcel removes the replaced values, and logs the removals in one block with the write.

`accept-loss` lowers the needs of parked parcels to what can still be had. Writes that follow a lost write of their own clock are reissued under a new clock.

**Wall clocks.** Heartbeats carry the sender's time. A depot finds the largest group of clocks that agree within 30 s, and tells any train that is far from it. A replica whose clock is behind that time uses it for its stamps. Stamps are never set back.

### Comparing records

A current replica regularly checks a range of its records against a depot's. The two never hold the same writes at the same moment, so they compare only the records on which they must agree:

1. The replica hashes each record in the range, and sends the range and its map.
2. The depot waits until it holds that map. It replies with the sum of the hashes of the records that no later write has changed, and lists the changed ones.
3. The replica adds up the same records. If the sums differ, both raise an alarm and start a repair.

### Who streams with whom

A train dials its depots about once a second, and keeps the most preferred that answers. It leaves a depot that is not level if it can. [Neighbours](../docs/neighbours.md) form a tree below one train's depot.

A depot links with all its peers, but streams only with its parent and up to four children, in a tree over the sorted names. A depot that is catching up is a leaf. The other links exchange only maps. If writes that such a link announces stop arriving for a second or two, it is *grafted* into the tree, for as long as it brings new writes.

### The messages

`Message` and the other files in `sync/wire` give the fields, and a few more messages that only the previous release uses.

| purpose | messages |
|---|---|
| handshake | `Hello`, `Refusal`, `MapAnnouncement`, `CommonHeads`, `MembershipUpdate` |
| starting a stream | `Request`, `AncestryWanted`, `Ancestry`, `VerdictReply` |
| running a stream | `Writes`, `Unsettled`, `Ack`, `Credit`, `Cancel`, `End` |
| snapshots | `Offer`, `Chunk`, `KeyReached`, `SnapshotSent`, `Resume`, `ResumeHints`, `PlanChosen` |
| choosing to compact | `EstimateWanted`, `Estimate` |
| cut messages | `PrefixHeld`, `Continuation` |
| a depot's queue | `Arrived`, `Queued`, `WaitWanted`, `WaitQuoted` |
| parcels | `ParcelMessage.Offer`, `Receipt` |
| the state | `Heartbeat`, `PeerStatus`, `MapAtHeartbeat`, `FleetClock`, `Unmet`, `Met` |
| roster and roll calls | `Standing`, `RosterDigest`, `Listings`, `Answers` |
| trust | `LevelReached`, `Certificate`, `Signed`, `SignatureWanted`, `Revoked` |
| clocks that are defined twice | `Fingerprints`, `Ancestors`, `Lacking` |
| forks | `CompareWrites`, `ProbeWrites`, `WritesCompared`, `Findings`, `Fingerprints`, `Carrying`, `Sample`, `CompareRecords`, `Records` |
| comparing records | `CompareRange`, `RangeDigest`, `RangeDeclined`, `RangeDiffers` |
| damaged stores | `StoreUnsound`, `CheckStore`, `StoreChecked`, `ForSpareStore` |
| [tombstones](../docs/reclaiming.md) | `ReclaimedMap`, `HoldReclaiming` |
| neighbours | `TreePlace`, `HeldByDepots` |
| [the fleet view](../docs/fleet-view.md) | `RunsRelease`, `Report`, `ReportsHeld`, `ReportWanted`, `OwnHealth`, `HealthChanges` |

## From [rig.md](../lab/README.md)

### Extreme records and floods of requests

`bin/tideline rig extremes --seeds 20` takes two replicas with small heaps through an outage, a crash and a snapshot. Meanwhile it writes extreme loads, such as a record larger than the heap, and checks every answer given to slow clients. A replica also fails if its memory passes its heap by 640 MB. `--launcher` tests another build.

`bin/tideline rig flood --heap 448` stretches every input in the OpenAPI file, and sends it from up to 4,000 misbehaving clients. An honest client's writes must still be saved within 20 s, and no answer may be a 500. To have a new selector operator tried, add it to the query example in that file.

## From [upgrades.md](../docs/upgrades.md)

### The checks

| check | what it shows |
|---|---|
| `OldFoldersTest`, `OutstandingWorkTest` | Each release's folders and backups give the same exports as they did then, and their unfinished work is completed. |
| `OldLinksTest` | This build can take either end of the previous release's recorded links. |
| `NewerFormatsTest` | Stored data of the less common kinds is still read, and every message keeps its bytes. |
| the simulator | A quarter of its random fleets mix two versions. |
| [upgrade.rig](../scenarios/upgrade.rig) | The previous release's own programs work beside this build, under load and faults. |

Run the last one before each release:

    git worktree add ../previous 2329f324
    bin/tideline rig scenarios/upgrade.rig --previous ../previous/bin/tideline

### At each release

1. Commit everything, and run [record.py](../server/src/test/releases/record.py) to record the fixtures. Never record them again once the release is out.
2. Add the fixtures to `OldFoldersTest`, and point `OldLinksTest` at them.
3. Raise both numbers in `ProtocolVersions`. Delete the classes in `sync/previous`, and the messages that only they used.

## From [depot-link.md](../docs/depot-link.md)

A depot measures its link, much as the congestion control BBR does. Twice a second it divides the rate of all backlogs together by the rate that one gets on an uncrowded link. That is the number that just fills the link, and the depot runs 1.4 times as many.

A slow or stalled train counts as only a fraction. In case the estimate is wrong, each waiting backlog gets short trial runs, and keeps running if it proves fast.

If a router's queue is too short for a crowd of streams, some streams lose nearly every packet. The depot detects that loss and paces its sockets, after which the link carries a half to three quarters of its capacity.

## From [fleet-view.md](../docs/fleet-view.md)

A report counts as live only while a chain of links leads to its author, so a dead depot's trains do not stay `current`. Reports carry ages in place of times, so wall clocks need not agree.

Each depot saves all reports in `log/fleet`, and a depot with an empty disk gets its own report back from its peers. After a revocation, depots fetch relayed reports afresh, since a thief could have forged them.

## From [long-gaps.md](../docs/long-gaps.md)

A depot offers a compacted transfer only of writes that another depot is known to hold, apart from the last few seconds. A train installs one only after a peer has its own writes. Otherwise a depot might later need those writes from the train, and could get them only as a snapshot.

If no prepared snapshot fits, the depot scans its store, one scan at a time. It keeps the result for half an hour, and shares it with other trains unless that would double their transfer.

### Resuming after an interruption

A snapshot arrives in order of key, and is saved to disk as it comes. After a cut, a crash or a change of depot, the train asks for the keys that remain. Its ranges of keys may then date from different instants, which no reader may see.
So the train also fetches a delta that starts at the oldest of those instants, and installs everything together. Merging a write twice changes nothing, so all ranges end at the same instant.

A change of depot loses the shard in progress, which is 3 to 7 MB on the railway. A train that alternates between depots that are cut off from each other finishes only once it stays with one, or once they meet again.
A partial snapshot confirms no write, and is discarded if it is damaged or if clients need the disk space.

## From [neighbours.md](../docs/neighbours.md)

Each train tells its neighbours the path by which writes reach it, which prevents loops. The best root is one whose depot answers and whose backlog is smallest, so a returning train never holds back a current one.

A train chooses the shallowest parent that has fewer than three children and whose log covers its gap. Slow trains end up as leaves. A train offers to be a parent only while it can log what arrives and is not taking a snapshot.

| what fails | what the trains do |
|---|---|
| A parent, or the fetcher's depot, is silent for 2.5 s. | They rejoin the rest of the tree, or the best of them becomes the fetcher. |
| The fetcher's depot is cut off from a follower's depot. | The follower notices within 5 s, unless the fetcher has a backlog, and avoids that fetcher. |
| A backlog would take over 90 s more. | Every 20 s one child tries its own link, and keeps it if it is twice as fast. |
| A train loses five parents in quick succession. | It uses its own depot for 10 s. |

## From [reclaiming.md](../docs/reclaiming.md)

### How it works

Each replica keeps a **reclaimed map**, which is the set of writes whose tombstones it may have dropped. `GET /v1/clocks` shows it.

A depot advances that map over writes that are old enough, once a peer holds them and so does every depot that it has heard from in 30 days. A train never passes its depot, and a train with no depot waits twice as long.
Ages are measured in running time, so a wrong wall clock cannot hurry them. These rules only avoid needless whole snapshots: safety does not depend on them. Each time the map advances, a background pass removes the tombstones from the store.

Deltas cannot bring a deleted value back, because a log never takes a write twice, and a tombstone is dropped only once the reclaimed map also covers the value that it removes. A snapshot could do so in two ways, and each has a rule:

1. *The source has a value whose tombstone the receiver has dropped.* The receiver discards every incoming value that it had already applied, and reclaims nothing during the transfer.
2. *The receiver has a value whose tombstone the source has dropped.* The source sends a whole snapshot to any receiver that lacks part of its reclaimed map. If that map covers one of the receiver's values, and the snapshot lacks the value, then it must have been deleted, and the receiver removes it. The receiver also adopts the source's reclaimed map.

This is how an observed-remove set is merged without tombstones. It must read every record, so it is used only beyond the reclaimed map. [The journal](../journal/reclaiming-at-0.3.0.md) covers interrupted transfers.

## From [queries.md](../docs/queries.md)

Updating an index usually means reading each changed record, which would take ten times as long as the catch-up. So an index keeps its own copy of its fields' values and tags, and merges each sorted batch of writes into that copy without reading the store. It is normally ready as soon as the replica is current.

## From [security.md](../docs/security.md)

| it tries | the bound |
|---|---|
| silent connections to the peer port | 15 s each, and 1,024 at once |
| a huge frame | 10 KiB for the first, 40 MiB for data, and 8 MiB for the rest |
| idle HTTP connections | 4,096, after which the idlest are closed |
| slow HTTP headers, bodies or reading | 20 s, 2 minutes and 60 s, or less while others wait |

## From [limits.md](../docs/limits.md)

This page lists what Tideline refuses or does poorly by design. Bugs are in [the known issues](../docs/known-issues.md), and [the journal](../journal/limits-at-0.3.0.md) has rarer cases.
- A `keep` request must list the values that it replaces. It gets 413 if that list exceeds the `REPLACED` share below, or if one write meets 16 million conflicts.
- The log's index takes about 50 MB of heap for six hours of the railway's writes. The log is truncated early if its index passes a quarter of the heap.
- An abandoned transfer is kept for 12 hours of running time, and its replica reclaims no tombstones meanwhile.
- A depot can mistake a crowded link for a slow train, and send a [compacted transfer](../docs/long-gaps.md) needlessly. This happens if live streams take half of the depot's link, or if trains share a yard's narrow link without being [neighbours](../docs/neighbours.md). A slow disk never causes a compacted transfer.
- A train on a slow link queues like any other, and `starts_in_seconds` ignores trains that have yet to return.
- A peer that keeps asking for a delta keeps the log from being truncated, up to `--log-max-size` or a full disk.
- A slow fetcher holds back its whole yard. A follower tries its own link only if it faces a wait of over 90 s.
- A train that restarts out of reach truncates no log until it hears again what the depots hold.
- `missing_writes` is null for a train that follows a neighbour. `seconds_until_snapshot` assumes that the fleet keeps writing at the same pace.
- News takes over ten seconds to cross a chain of more than about eight depots. A crash loses up to 40 s of changes, unless another depot has them.
- The largest allowed pattern takes 33 s on a string of 1 MB. Many slow queries at once delay short queries, but never writes or reads by id.
- With `"conflicts": "any"`, a query visits every candidate that has a conflict in an indexed field, however small its `limit`.

An index is rebuilt if it falls 100 MB behind local writes, or if an interrupted snapshot continues from another snapshot.

## From [runbook.md](../docs/runbook.md)

After a long outage, a train on a slow link gets a [compacted transfer](../docs/long-gaps.md), which skips overwritten values. Set `catch-up = exact` on a train whose change feed must have every write. Leave depots at their default, `exact`, since a depot that skips writes forces a snapshot on every train that lacks them.

## From [architecture.md](../docs/architecture.md)

| package of `sync` | its job |
|---|---|
| `topology`, `link` | choose whom to dial, and run each connection |
| `state`, `roster` | decide the replica's state, and keep the roster and roll calls |
| `catchup` | choose between a delta and a snapshot |
| `delta`, `snapshot`, `stream` | transfer deltas and snapshots, with flow control |
| `uplink` | [share a depot's link](../docs/depot-link.md) among returning trains |
| `commit` | write to the log, the outbox and the store |
| `custody`, `parcel` | track who holds unsettled writes, and exchange and admit parcels |
| `trust` | make and check signatures, and raise the feature level |
| `fork` | find and repair forks |
| `retention` | truncate the log and reclaim tombstones |
| `scrub`, `refill` | find [damage](../docs/disk-faults.md), and recover from it |
| `fleet`, `health` | report on [the whole fleet](../docs/fleet-view.md) |
| `previous`, `migration` | link with the previous release, and convert older folders |
| `extension` | carry the `files` module's messages |
| `wire`, `metadata`, `model`, `host` | define messages, saved state, settings and the interfaces to the machine |

