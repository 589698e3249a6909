# Architecture, in detail

This is the long form of [the manual's page](../docs/architecture.md), as it stood during the work on release 0.4.0. It keeps thresholds and rare cases, and is not kept up to date.

Tideline is a multi-master, eventually consistent document store with causal consistency. Every replica holds all the data, takes writes on its own, and exchanges
them with its peers when it can. There is no leader, quorum or registry. In the field's terms:

- **Replication is anti-entropy by version vectors** [1, 2]. Each write is named by a *dot* [3], and a replica describes all that it holds by a version vector. A peer answers that with
  the missing stretch of its log, or with its state if the log no longer reaches back, much as Bayou did [2].
- **A record is a CRDT** [4]: a map whose fields are multi-value registers, or last-writer-wins ones if the writer asks. Deleting leaves tombstones, as in an observed-remove set. A snapshot is a delta state [5]:
  the part of the state that the receiver's version vector does not cover. Concurrent values are ranked by a hybrid logical clock [6].
- **The store is a log-structured merge tree** [7] on RocksDB, whose merge operator is the CRDT's join. So applying a write reads nothing, and a backlog can be sorted on many cores and ingested as files.
- **Live writes spread down a tree** that repairs itself, as in Plumtree [8]. Depots link to each other. A train uses one depot at a time, and may get its writes by way of its [neighbours](../docs/neighbours.md).

What is our own is the catch-up: one request and one verdict tell a returning replica whether its gap is still in the log, whatever has happened to either disk.
[The protocol](../docs/protocol.md) follows one from start to end.

```mermaid
flowchart LR
  client([HTTP clients]) -- edits --> commit
  peerIn([peer]) -- blocks --> verify[verify] --> commit
  subgraph replica[one replica]
    verify
    commit[group commit] -- one fsync --> log[(log)]
    commit -- unsettled writes, twice --> outbox[(outbox)]
    log -- local writes at once,<br>remote ones in batches --> store[(store)]
    log -- stored blocks, as they are --> send[delta and live stream]
    store -- trimmed by the peer's map --> snapshot[snapshot]
  end
  store -- reads --> client
  send --> peerOut([peer])
  snapshot --> peerOut
```

## Words

| word | means |
|---|---|
| writer | a replica, by name |
| clock | one run of a writer (an *incarnation*), with a random id. A writer also opens a new one if its wall clock jumps, somebody is revoked, or a peer holds ticks that it has yet to use. It names the writer's earlier clocks, and how far each was held. |
| tick | a write's number under its clock, from 1 |
| tag | `writer:clock:tick`, which names one write for ever: a *dot* |
| stamp | hybrid logical time, which ranks concurrent writes and does nothing else |
| lineage | every known clock, with its parents |
| map | a *version vector*: a set of writes without holes, written as its *heads*: normally one tag a writer |
| newest, oldest, applied | the maps of what the log holds, of what has left it (the *cutoff*), and of what readers see |
| reclaimed | the map of the writes whose tombstones may have been dropped: see [reclaiming](../docs/reclaiming.md) |
| visible | the map of what is both applied and logged, which lags the applied map only while a snapshot is installed. The state and `wait_for` go by it |
| tombstone | what a write leaves in a record to say which values it has removed |
| settled | logged by two depots. Until then, every holder keeps a write in its *outbox*, as a [parcel](../docs/protocol.md) |
| shown | the map of all that a replica has shown or announced. It is in the outbox, so damage cannot lower it |
| delta | the writes that a peer lacks, from the log |
| snapshot | the state that a peer lacks, from the store, for a gap that starts before the cutoff |
| compacted transfer | a snapshot taken by choice, because the train's link or cores are too slow for the delta: see [long gaps](../docs/long-gaps.md) |

## Invariants

1. Nothing is acknowledged, shown, sent or confirmed before it is fsynced here. A write that is not settled is also in both copies of the outbox, and a [blind](../docs/protocol.md) one is only there.
2. A tag never names two writes, whatever happens to disks.
3. A reader sees a write only together with everything that its origin showed when it was made.
4. The newest map moves without holes and never passes the disk. The oldest map moves in the same step as each
   truncation and snapshot install.
5. The records depend only on the set of writes held, not on their order or route. No remote write is refused.
6. A snapshot is merged in at one instant, and never removes a local write.
7. `current` is worked out whenever it is asked for.
8. All that grows has a bound, except the tombstones of `latest` writes and the lineage.

The simulator checks the first seven at every step. A running replica checks 1 to 4 as well, and stops if one is broken: see `InvariantChecker`, and the callers of `Invariant`.

## Modules

Each module depends only on those below it in this table. `LayeringTest` makes sure that no packages form a cycle, nor any classes of `sync`, and each package's
`package-info.java` says what it is for.

| module | holds |
|---|---|
| `lab` | the rig and its checker, the demo and the benchmarks, all on real processes |
| `simulator` | a whole fleet on virtual time, network and disk, and the protocol's tests |
| `cli` | the commands |
| `client` | the Java client, which depends on none of the others |
| `server` | the process: sockets, TLS, the HTTP API, the status page |
| `sync` | the replication protocol, whose packages are below |
| `query` | selectors, sorting, and the [indexes](../docs/queries.md) |
| `store` | merged records in RocksDB, bulk apply, and snapshots made on demand or prepared ahead |
| `store-api` | what `sync` sees of a store |
| `log` | segments, their index, truncation and repacking |
| `record` | writes, the merge rules, and the columnar codecs |
| `clock` | tags, maps, lineage, stamps and the verdict |
| `testkit` | a disk in memory and a TCP proxy, which both fail on request |
| `base` | bytes, files, and the [limits](../docs/limits.md) on requests, memory and disk |

| package of `sync` | decides |
|---|---|
| `topology` | whom to dial, and which links carry writes |
| `link` | one connection's handshake and heartbeats |
| `state` | the replica's state, from one list of what it is waiting for |
| `roster` | who the members are, and who must answer the roll call of one that has lost its disk |
| `catchup` | the verdict, and between a delta and a snapshot |
| `delta`, `snapshot`, `stream` | how each is sent and received, and what the two share |
| `uplink` | [which backlogs a depot sends now](../docs/depot-link.md) |
| `retention` | when the log may be cut, and [tombstones dropped](../docs/reclaiming.md) |
| `custody`, `parcel` | who holds the unsettled writes, and when their parcels are sent, admitted and released |
| `commit` | what goes into the log and the store, and when |
| `refill` | how to get back what [damage](../docs/disk-faults.md) has taken, or give it up |
| `migration` | how to bring an older folder or backup into today's form |
| `scrub` | where to look for rot |
| `fleet` | what a depot tells operators of [the whole fleet](../docs/fleet-view.md) |
| `health` | which report of a replica's certificate, disk and damage is the latest |
| `trust` | [whose word is taken](../docs/security.md) for a write, and when the feature level rises |
| `previous` | how to speak with the previous release |
| `metadata`, `wire`, `host`, `model` | nothing: they are what is remembered, said, borrowed and reported |

To read the code, start at `Verdict`, then `Replica`, `Outbound` and `Inbound`.

## Threads

One thread, the *loop*, makes every decision in `sync`, and a call from any other thread stops the replica. It never blocks: disk and heavy work go to *lanes*, which hand
their results back. Client writes and remote blocks share the commit lane, but a commit takes all waiting client writes
and only a slice of any backlog, and remote writes are applied on another lane. So a crew never waits for a catch-up.
A write whose records take long to read is *drafted* on a lane of its own, and only then committed.
A read of one small record goes straight to the store on the request's own thread. Every other read goes through
`ReadScheduler`, which runs a few at a time on threads of their own, and makes each answer into a *spool* (memory, then
a temporary file). So a slow client holds only its own spool, and a long read never holds up a write. What a request may cost, and who gets how much of
the heap and the disk, is set in one package, `base.budget`: see [limits](../docs/limits.md).

The loop, the lanes, the disk and the network are interfaces (`sync.host`, `base.disk.Disk`). The server fills them with real
ones and the simulator with virtual ones, so a seed replays the shipped `sync` and `log` exactly. By default the simulator
puts a stand-in in the store's place, which makes it a hundred times quicker and says nothing about the store. With `--store` it
runs the shipped store and indexes too, on real RocksDB. They get their threads, time and chance from a `StoreHost`, so that run also replays
from its seed. Neither kind runs `server`, and neither has two threads running at the same instant.

**Optional work never ends the process.** An exception on the loop or a lane stops the replica, since it means a broken invariant
or a failed log. Sweeping, preparing, indexing and compacting overflows are each a `BackgroundTask`, which logs a failure and tries again
later, and scrubbing goes through `Environment.offloadOptional`, which does the same. `LayeringTest` allows the store and the scrubber no other way to start such work.

See also the [protocol](../docs/protocol.md), the [file formats](../docs/formats.md), the [journal](../journal) and [how to contribute](../CONTRIBUTING.md).

## References

1. Parker et al., "Detection of Mutual Inconsistency in Distributed Systems", IEEE Transactions on Software Engineering, 1983.
2. Petersen, Spreitzer, Terry, Theimer and Demers, "Flexible Update Propagation for Weakly Consistent Replication", SOSP 1997.
3. Preguiça, Baquero, Almeida, Fonte and Gonçalves, "Dotted Version Vectors: Logical Clocks for Optimistic Replication", arXiv:1011.5808, 2010.
4. Shapiro, Preguiça, Baquero and Zawirski, "Conflict-free Replicated Data Types", SSS 2011.
5. Almeida, Shoker and Baquero, "Delta State Replicated Data Types", Journal of Parallel and Distributed Computing, 2018.
6. Kulkarni, Demirbas, Madappa, Avva and Leone, "Logical Physical Clocks", OPODIS 2014.
7. O'Neil, Cheng, Gawlick and O'Neil, "The Log-Structured Merge-Tree", Acta Informatica, 1996.
8. Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees", SRDS 2007.

## Release 0.5.0

These passages were shortened or left out when [the manual's page](../docs/architecture.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases, and they supersede the sections above.

- **The store is an LSM tree** on RocksDB, whose merge operator is the CRDT's merge. Applying a write reads nothing, so a backlog can be sorted on many cores. Its sorted runs are readable at once, and are merged into RocksDB when it is over.

[The protocol](../docs/protocol.md#a-catch-up-from-start-to-end) follows one catch-up from start to end, and [the failure model](../docs/failure-model.md) says what may go wrong.

### Glossary

| term | meaning |
|---|---|
| depot, train | The two roles. Depots link to each other and serve trains. A train links to one depot when it can. |
| writer | A replica, by name. |
| map | A version vector. It describes a set of writes by its *heads*, which are the last tag of each writer. |
| delta | The writes that a peer lacks, read from the log. |
| snapshot | The records that a peer lacks, read from the store. A [compacted transfer](../docs/long-gaps.md) is a snapshot that is chosen because the delta would be too slow. |
| slice, cover | A slice is a stretch of a depot's log with only a scope's writes. A scoped train's newest map is its cover, which is no copy of any write. |
| settled | Logged by two depots, or by a fleet's only depot. |
| parcel | Unsettled writes, with their *needs*: the map that a replica must hold before it applies them. A parcel is *parked* in the outbox until it can be *admitted* to the log. |
| roster | The list of the fleet's members, and of each train's *contacts*: its depots and neighbours. |
| boot | One start of a replica, until it stops. A *boot id* tells the boots of one depot apart. |
| bootstrapped | A new or restored disk is bootstrapped once it has caught up with a depot that is. Until then its map is *incomplete*, and peers do not rely on it. |
| near link, far link | In a fleet of ten depots or more, a link between two depots of one tree is *far* if it has no stream. All other links are *near*. |
| share | The heads of the writes that a depot has lately logged for its own trains and clients. Far links announce shares. |
| straggler | A depot so slow that another has stopped waiting for it, as if it were cut off. |
| roll call | A replica that has lost its disk asks its contacts for all that they hold. |
| feature level | A number that rises once every member supports a new rule or format. |

### Invariants

1. Nothing is acknowledged, shown or sent before it is fsynced. An unsettled write is also in both copies of the outbox, unless a full depot has [needed the room of one](../docs/limits.md).
2. A tag never names two writes, whatever happens to disks.
3. A reader sees a write only together with everything that its writer had seen.
4. The newest map has no holes, and covers only what is on disk. The oldest map moves in the same step as each truncation of the log.
5. The records depend only on the set of writes held.
6. A snapshot is merged in at one instant, and never removes a local write.
7. The state is computed whenever it is asked for, so a stalled replica cannot go on saying `current`.

### Modules

| package of `sync` | its job |
|---|---|
| `custody`, `parcel` | write the outbox, track who holds unsettled writes, and exchange and admit parcels |
| `fork`, `forkcheck` | find and repair forks, and compare writes with a peer |
| `idempotency` | keep copies of idempotency keys at peers, fetch them for a new disk, and decide when it doubts an unknown key |
| `extension` | lend the links, and a few facts, to `files` |

### Threads

One thread, the *loop*, makes every decision in `sync`. It never blocks, because disk and heavy work go to worker queues called *lanes*. Each commit takes all waiting client writes but only a slice of any backlog, so clients never wait for a catch-up. Peers' live writes pass queued backlogs in the same way.

A read of one small record runs on its request's thread. Larger reads run a few at a time, and buffer their answers in memory or a temporary file, so a slow client holds up nobody else. Threads of low priority read ahead for long scans, except during a catch-up.
