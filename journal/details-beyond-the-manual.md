# Details beyond the manual

These passages were moved out of the manual while 0.4.0 was being written, to make room for scopes, mirrors and counters. They describe mechanisms that only a developer needs. Each heading names the page that they came from.

## protocol

When no stream can carry them soon, as during a restore or a snapshot, parcels travel by themselves:

1. The holder sends an `Offer` that names its unsettled writes.
2. The peer's `Receipt` says which it has, which it knows to be settled, and how many bytes it can take.
3. The next `Offer` brings the parcels that the peer lacks.
4. The peer saves and confirms them at once, even while it is restoring. That satisfies `wait_for=peer`, and a depot's confirmation lowers `unsent_writes`.
5. A parcel stays *parked*, hidden from readers, until its needs are held. It is then *admitted*, which means logged and applied.
6. A parcel is deleted once it is settled, admitted and flushed to the store.

A snapshot is not finished until its receiver has the parcels of all the unsettled writes in it. Other writers' parcels may take half of the free disk, and beyond that the replica falls behind.

### Writes that were set aside

The previous release has no outbox. After damage, it sends its unsent writes from `salvage/` in place of a verdict, and this release accepts them.

Usually a stream carries the writes. `Unsettled` names them, and the receiver saves them as a parcel in the commit that logs them. A depot delays its broadcast by up to a second while writes settle, so the trains of a healthy fleet keep only their own.

Its state is the first that applies:

| state | while |
|---|---|
| `restoring` | it is restoring a new, empty or old disk, or holds less than it has shown |
| `offline` | it hears no depot, or its depot is cut off from the others |
| `catching-up` | it has an unmet target, it cannot read what a depot announced 4.5 s ago, or its depot is behind |
| `current` | the list is empty |

1. The replica saves the target before it logs any of those writes, so the target outlives the link and a restart.
2. A depot passes its unmet targets on, so that its trains and other depots know that they are behind too.
3. A target ends when it is held, or when the depot that gave it is retired or revoked. That depot may also have lost the writes, so holding a later map of it ends the target too. Maps carry dates, and depots tell others which dates they hold.

**Restoring** a new, empty or old disk takes two steps:

1. The replica catches up with a depot that has itself finished this step. The code then calls it *level*. If every depot is in reach and none is level, a train that is not restoring will do. In a new fleet, `--new-fleet` makes the first depot level. A level depot serves its peers and trains as usual.
2. If the roster has an earlier disk under its name that is not retired, the replica holds a *roll call*. It asks its contacts, and every member that it could have dialled or been dialled by. Any depot may have met any other, and an address that has never answered may lead to any depot or neighbour. An answer may come through any depot, and counts once the replica has all that the contact held. If that contact is holding a roll call too, the replica also waits for the answers to it.

1. A depot seals each block once, for all its trains. A train seals its own blocks for its neighbours.
2. A train logs blocks with their seals. If it must cut one, the part carries the sealed original.
3. Each signer's certificate crosses a link once, ahead of its first seal.
4. A receiver logs a train's stream up to the first block that lacks a proof.

The last 24 bits of a clock's id are a hash of the other 40 and the writer's name, so a thief cannot open a clock that another writer is using.

### Clocks that are defined twice

A thief can still give one of its own clocks different parents at different replicas. One map would then stand for two sets of writes. So depots exchange hashes of each clock's ancestry. If those differ, they list the ancestors and fetch what they lack.

So if a peer's map has ticks that no peer has confirmed, the writer checks them before it counts them as delivered:

1. The writer sends a hash of each write, and the peer compares them with its log.
2. If the peer's log no longer has those ticks, the writer sends the writes without their values. The peer says whether they would change its records.
3. If any differ, the writer copies both sets of writes to new clocks, and each copy removes its original.
4. If the peer could not supply the writes from before the revert, the writer starts a *repair*. Beside a depot of the previous release, it replaces its store instead.

Depots also keep and exchange *fingerprints*, which are hashes of the last write of each clock that a link brought. If a peer has reclaimed all trace of a write, the writer copies it unless a fingerprint matches. During an upgrade it does so only if a fingerprint differs, or if the peer holds ticks that never left the writer's disk.

A fingerprint that differs starts a repair even without the writer, as does a carried parcel that a depot's records lack. The two replicas compare all their records, and are repaired by the train, or by the depot whose name sorts first. That replica is `catching-up` meanwhile, and writes whatever either lacks under new tags.

[Files](../docs/files.md) travel as replies to questions, inside `ExtensionMessage`s. `FileQuestion` lists the questions. Depots and neighbours relay them. With TLS, replies that pass through a train are signed, except for chunks. A file's keepers are chosen by rendezvous hashing, and pull its chunks when a holder asks them to keep it. A link sends chunks only while they add less than 150 ms to its one-way delay, and almost none while it has a backlog of writes.

### The messages

`sync/wire` defines the messages. [The journal](../journal/internals-at-0.4.0.md) lists them, and describes the handshake, blind parcels and the depots' tree.

## formats

| path or part | holds, or what happens | if it is lost |
|---|---|---|
| `log/open-spans` | which writes the open segment holds | Damage to that segment is harder to recognise. |
| `log/sector-copy*` | the last sector of the open segment and of the lineage | A torn sector cannot be restored. |
| `log/receipts*` | the tags of recent requests that had an `Idempotency-Key` | A retry is saved again. |
| `log/memo`, `log/memo-room`, `log/roster` | metadata, spare room to change it on a full disk, and the bulk of a large roster | The replica holds a roll call. |
| `log/memo-bit-*` | empty files, which are deleted to record a backlog if nothing can be written | The replica may wait for a depot, or hold a roll call. |
| `log/place` | its own inode and time of birth, which reveal a copied folder | Copies are harder to recognise. |
| `outbox/signed-maps` | a train's [signed maps](../docs/protocol.md#signatures) | Depots sign them again. |
| `outbox/base-maps-*` | the [maps that a train's seals name](sealed-needs.md) | Peers take those blocks from somebody else. |
| `outbox/owed-*` | what blind writes must remove, if writes that were given up ever arrive | Replaced values can reappear. |
| `log/incoming-*`, `store/incoming/` | a half-received snapshot | It is fetched again. |
| `spare/` | the replacement for a damaged store | It is fetched again. |
| `log/fingerprints` | hashes of a few writes of each writer | A [fork](../docs/protocol.md#comparing-writes) is harder to find. |
| `log/reclaim`, `log/scrub` | the progress of reclaiming and scrubbing | That work is delayed. |
| `log/fleet` | a depot's [view of the fleet](../docs/fleet-view.md) | Other depots supply it. |

| path or part | holds, or what happens | if it is lost |
|---|---|---|
| `store/list-copy` | a copy of the store's `MANIFEST`, for `salvage` | It is made again. |
| `runs`, `own-puts` | where each start began in the log, for the change feed, and the records that were put while restoring | Feeds may have to start again. |
| `lock`, `reserve` | a lock against a second process, and spare room for a start | They are made again. |

## rig

Each replica has one writing client and two reading clients. Each link goes through a proxy that can cut, delay or cap it. The load includes *probes*, which are numbered records that are never overwritten, and *beacons*, which hold the time of a writer's latest batch.

| promise | claim |
|---|---|
| 1 | No probe that a replica has acknowledged or shown disappears, unless the rig destroyed every disk that held it. |
| 2 | No scan shows a probe without its writer's earlier probes, and no two batches share a tick. |
| 3 | An answer marked `current` has every beacon that a depot showed before their link came up, or 17 s ago. |
| 3 | In small fleets, each change feed has every write once and in order, except where it reports a gap. |
| 3, 5 | A running replica answers every read correctly, and saves every write. |
| 4 | All exports are identical within 60 s of the last write. |

The rig does not trust the replicas' own digests or counters. In large fleets it samples, so it can miss a hole that closes between two scans. It checks that replicas agree, but not what concurrent writes should merge to. The simulator covers both gaps.

## depot-link

The backlog with the fewest bytes left goes first, since that gives the lowest mean wait. So that a long backlog cannot starve, its size is divided by 1 + age / 10 s. A train keeps its age through a cut of up to 30 s.

### How many run at once

A depot measures its link, and runs 1.4 times as many backlogs as would just fill it.

Twice a second the depot invites one waiting train to ask its other depots how long it would wait there. Trains are invited one at a time so that they do not all move at once. A train moves if all of these hold:

- The wait there is shorter by a tenth, plus three seconds.
- That depot is current, holds what the train lacks, and would not need a snapshot in place of a delta.
- The train has not moved in the last minute, has no partial snapshot, and has no backlog of its own to upload.

## fleet-view

The view spreads as in link-state routing, outside the records and the log. Each depot keeps a numbered report on the replicas that it has met, and sends any changes to the other depots twice a second. Depots relay reports for those that have no direct link.

Health travels separately, and the latest report of each replica wins. Depots keep it only in memory, so if all of them restart at once, a silent train's health is unknown until it links again. Release 0.3.0 neither reports nor relays it.

## neighbours

```mermaid
flowchart TD
  depot[(depot)] <==> a[train-1, the fetcher]
  a <==> b[train-2] & c[train-3] & d[train-4]
  b <==> e[train-5] & f[train-6]
  depot -. heartbeats .- d & f
```

## reclaiming

### How it works

Each replica keeps a **reclaimed map**, which is the set of writes whose tombstones it may have dropped. Ages are measured in running time, so a wrong wall clock cannot hurry them.

A receiver that lacks part of its source's reclaimed map gets a whole snapshot. If that map covers one of the receiver's values, and the snapshot lacks the value, then it must have been deleted, and the receiver removes it. [The journal](../journal/internals-at-0.4.0.md) has the other rules.

## long-gaps

The keys are split into **shards** of a few megabytes, and each shard into **bands** by when the values arrived. A train is sent only the bands that hold a write that it lacks:

    arrived     10 h ago      6 h       3 h     1 h   20 min  now
    shard 1     |      |      |    |    |###|###|##|##|#|#|#|#|
    shard 2     |      |      |    |    |###|###|##|##|#|#|#|#|      # sent to a train that left 2 h 50 min ago

Every few minutes the depot adds a band to each shard, and rebuilds a tenth of the shards to drop replaced values. A train gets about a quarter more bytes than a scan would send, and then the last few minutes as a delta.

## queries

### How an index keeps pace with a catch-up

An index keeps its own copy of its fields' values, so it never reads the store during a catch-up.

## promises

These are the main tests of each promise, and [the journal](../journal/promises-at-0.3.0.md) has a longer list.

| promise | tests |
|---|---|
| 1 | `LogCrashTest`, `CrashPointsTest`, `DepotLossTest`, `IdentityTest`, `DiskFaultsIT`, `scenarios/power-cuts.rig` |
| 2 | `ClockMapTest`, `LinkTest`, `ContentionTest`, and every step of the simulator |
| 3 | `VerdictTest`, `TruncationRaceTest`, `SnapshotTest`, `InterruptedSnapshotTest`, `StatesTest` |
| 4 | `MergeModelTest`, `StoreModelTest`, `RailwayDayTest`, `scenarios/storm.rig`, and the end of every simulation |
| 5 | `DiskFaultTest`, `DiskFaultsIT`, `HttpServiceTest` |

## architecture

A read of one small record runs on its request's thread. Larger reads run a few at a time, and buffer their answers in memory or a temporary file, so a slow client holds up nobody else.

## disk-faults

After a failed fsync, Linux may go on showing data that it will never write, so the next start writes the last commit again before trusting it.

| path or part | holds, or what happens | if it is lost |
|---|---|---|
| a half-received snapshot | It is fetched again. |
