# The promises, their tests and their limits, as built in release 0.3.0

This is the long form of [the manual's page](../docs/promises.md), with the thresholds and rare cases, as it stood at `2329f324`.

Three tools hold the whole system to all five.

- **The simulator** (`bin/tideline simulate`) runs the shipped protocol, log and merge rules on virtual time, network
  and disk, and checks every invariant after every step. `RandomRunTest` runs 300 seeds; named cases are marked *sim* below.
  With `--store` it runs [the shipped store and indexes](store-simulation.md) as well, and holds every read against a replica that never reclaims.
- **[The rig](../docs/rig.md)** (`bin/tideline rig`) runs real processes, and checks what their clients saw. `RigIT` runs one scenario.
- **[An independent check](independent-check.md)** (`audit/run`), which shares no code with either. `.ci/run` runs five of its scenarios, and the rest are run by hand.

`bin/plant-bugs` shows that the first two can fail. [The journal](simulator.md) reports 100,000 seeds, the ten that failed, and what came of them.

## 1. A saved write survives a crash, and once a peer has it, it is never lost

| case | test |
|---|---|
| Power cuts that lose or tear unsynced data, at any operation | `LogCrashTest`; sim `IdentityTest`, `CrashPointsTest`; `scenarios/power-cuts.rig` on separate machines |
| A failed fsync is never followed by an acknowledgement | `LogCrashTest`; sim `DiskFaultTest`; `DiskFaultsIT` |
| A depot is lost for good just after it confirmed a train's writes | sim `DepotLossTest` |
| Truncation spares what no peer has, and what the store has not flushed | log `TruncationTest`; sim, at every step |
| A train keeps its [neighbours'](../docs/neighbours.md) writes until a depot has them, and a neighbour never lowers `unsent_writes` | sim `NeighboursTest`, and at every step |
| Restored, cloned and wiped disks never reuse a tag | sim `IdentityTest`; `BackupIT` |
| Flipped bits are found, never served or forwarded, and mended | `LogDamageTest`, `StoreDamageTest`, `RecoveryFromDamageTest`; `FlippedBitsTest`; sim `DiskFaultTest` |
| Damage that nobody reads is found, and so are replicas that differ | `RotTest`; sim `ScrubTest`; no false alarm in any random run |
| A damaged depot neither denies nor deletes what may be the only copy | `OnlyCopyTest` |

**Limits.** A write is lost if every disk that holds it is destroyed. Until `unsent_writes` is 0 that may be one disk, and
it rises again if the replica links to a depot that has lost them, or never had them.
`?wait_for=peer` waits for a second disk, which may be a neighbour's. The disk must honour fsync. For damage, see [disk-faults.md](../docs/disk-faults.md).

## 2. Each writer's writes appear in order, with no holes

| case | test |
|---|---|
| No write is shown twice, or before anything that its own replica showed when it was made | sim, at every step |
| Maps say exactly what is held, through restarts and forks | `ClockMapTest`; sim, at every step |
| Links cut at any byte; a write at every step of the handshake | sim `LinkTest` |
| A view matches its map while writes and flushes race, on real threads | `ContentionTest`, `LogOnFileDiskTest` |

**Limits.** This is order at one replica. A client that moves to another must bring its tag, in `?wait_for=`.
A batch is saved all or nothing, but another replica may show its first part before the rest.

## 3. Catch-up is an exact delta or a snapshot, and `current` is true

| case | test |
|---|---|
| The five verdicts; no possible delta is refused by a source, and none carries what the requester had | `VerdictTest`; sim, at every message |
| Truncation races a slow, stalled or queued reader, a restart of the source, and a full disk; 5 h 58 min | sim `TruncationRaceTest`, `AutoTruncationRaceTest` |
| A crash at every step of an install and of a backlog | sim `CrashPointsTest`; `StoreCrashTest` |
| Snapshots that are aborted, cut, slower than the retention, shared, or passed down a chain | sim `SnapshotTest`; store `SnapshotInstallTest` |
| A full depot link is shared so that nobody starves or falls silent, and a train moves only to a depot that is sooner | sim `DepotLinkTest`; `scenarios/shared-uplink*.rig` |
| Only a train's own slow link or cores cause a compacted transfer; trains that move between partitioned depots cause no snapshot | sim `CompactionTest` |
| A transfer keeps what has arrived when either end is killed or the train changes depot | sim `InterruptedSnapshotTest`; store `SnapshotInstallTest` |
| A prepared snapshot is right for any map, although the depot crashes, misses flushes or has its files damaged | store `PreparedModelTest`, `PreparedSnapshotTest` |
| The four states, a new fleet, a paused process, a chain of depots | sim `StatesTest`, and at every step; `TwoReplicasTest` |
| A backlog outlives its link, restoring takes a sound replica's word, and no wait lasts for ever | sim `BacklogTest`, `RestoringTest`, `OfflineTest`, `WaysOutTest`, and at every step |
| A follower is judged by its own depot, and never by a neighbour; neighbours exchange no snapshots | sim `NeighboursTest`, and at every step |
| Local writes never wait for a catch-up | sim, at every write |

**Limits.** `current` means that nothing announced is more than 5 s overdue, and a link counts as up until it has been
silent for 10 s. So a train may say `current` for 10 s in a tunnel. Depots that still reach each other say it
whatever is written beyond a partition, unless they were told of it. A write can cross a link that did not need it, and is then dropped and counted.
Over a slow link a train may take a snapshot although a log covers its gap, unless it is started with `--catch-up exact`: see [long gaps](../docs/long-gaps.md).

## 4. Within 60 s of healing, all replicas are identical

| case | test |
|---|---|
| After any mix of faults; every replica must also say `current`, and then fall quiet | every simulation |
| Any legal order, by delta or snapshot, gives the same records and conflicts | `MergeModelTest`, `StoreModelTest` |
| The tree's root is lost under load; depots that cannot all reach each other; a depot out for longer than the retention | sim `DepotLossTest` |
| A yard's fetcher is paused, cut off, full, slow, or at a depot beyond a partition | sim `FetcherTest`, and half the random runs; `scenarios/chaos-yard.rig` |
| A wall clock years ahead is reported, and later writes still win | sim `IdentityTest`; `MergeRulesTest` |
| Any depot, or all of them, wiped or restored any number of times | sim `IdentityTest`, and the random runs |
| Reclaimed tombstones bring nothing back, whatever is restored, forked or stale | `MergeModelTest`, `StoreModelTest`, `ReclaimTest`; sim `ReclaimingTest`, and the random runs |
| A storm and a nine-hour outage | sim `RailwayDayTest`; `scenarios/storm.rig`, `evening.rig` |

**Limits.** Only while the backlog can cross the link and be applied in that time: [BENCHMARKS.md](../BENCHMARKS.md) draws
the line. The depots must be connected through the peers that they list. While writes go on, a snapshot helps only if
`--log-max-size` can hold what is written during its transfer. A fleet with neither TLS nor a `--fleet` name knows its depots by
their settings. Disks may be wiped and restored freely, and a depot is still known by its name at the address that a member dials.
One that has nobody to restore from, and a new name or a new address in its members' `--peer` as well, starts another fleet.

## 5. Writes are refused only when the disk is full

| case | test |
|---|---|
| A refusal comes only from a disk that was short of room, and saves nothing | sim, at every write |
| A really full file system: 507, reads go on, writes resume by themselves | `DiskFaultsIT`; sim `DiskFaultTest` |
| Under overload a write waits | `HttpServiceTest` |

**Limits.** Writes that no peer has are never truncated, so a replica that is alone for long enough fills its disk. Neighbours with no depot each keep the writes of all.
A failed fsync stops the process. A start needs a little room if the folder is new, or a crash interrupted an install.

**A known breach.** A `keep` request that would have to list about four million replaced values or fields gets 413, and saves nothing, since that list must fit an eighth of the heap.
No test holds this yet. See [the journal](large-records.md).

## Strangers, and bounds

| case | test |
|---|---|
| Only the fleet's certificates open a link; revocation; tokens | `SecurityTest` |
| Another fleet is refused without TLS too | sim `IdentityTest` |
| A neighbour is never taken for a depot, and makes nobody a member | sim `NeighboursTest`; `NeighbourDiscoveryIT` |
| Bad bytes cost one connection | Jazzer: `LinkFuzzTest` against a live replica, `CodecFuzzTest`, `LinkFramesTest`, `HostileBlockTest`, `ChunkFuzzTest`, `HttpFuzzTest`, `BatchFuzzTest` |
| A record larger than the heap costs only time, and a request that fails, fails alone | the store's `SmallHeapTest`, `BlobTest`, `MergeModelTest`; sim `BoundsTest` |
| Restarts, handshakes, hot records and a soak leave nothing growing | sim `BoundsTest`; `ContentionTest` |

**Limits.** A member of the fleet is trusted. Its malformed messages end its link, but it can forge writes, or confirm
what it does not have, until it is [revoked](../docs/security.md). The tombstones of `latest` writes grow with the ids that are deleted, and the lineage, which is kept on disk, with restarts.
