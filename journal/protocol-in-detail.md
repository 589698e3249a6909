# The link protocol, in detail

This is the long form of [the manual's page](../docs/protocol.md), as it stood during the work on release 0.4.0. It keeps thresholds and rare cases, and is not kept up to date.

A link is one TCP connection, normally under mutual TLS, carrying length-prefixed frames. It is symmetric: who dialled
matters only in the handshake. `Message` lists the fields and `Codec` their bytes. Anything malformed or out of turn ends
that link, and nothing else.

Without TLS, frames have checksums if both ends run this release. Each end offers them by making its first frame's length a byte longer than it need be, which earlier releases accept.
Once it has had that offer, it sends an empty frame with such a length, and ends every later one with the CRC-32C of all its frames so far.
One of 128 bytes or more also begins with two bytes that check its length.

## A catch-up from start to end

Suppose that there are three writers, and write a map as each one's last tick. `train-1` leaves a tunnel, in which it made two writes, while the others made 600.

| | `depot` | `train-1` | `train-2` |
|---|---|---|---|
| the train's newest map | 100 | 12 | 40 |
| the depot's newest map | 500 | 10 | 240 |
| the depot's oldest map, below which its log has been cut | 80 | 10 | 35 |

1. The train dials, and the two exchange greetings and their newest maps. The depot's map has writes that the train lacks, so the train's state goes from `offline` to `catching-up`.
2. The train sends a `Request` with its map. The depot first compares that with its *oldest* map. The train is at or past it for every writer (100 ≥ 80, 12 ≥ 10, 40 ≥ 35), so all that the train lacks is still in the log.
3. The depot replies with a verdict of 600 missing writes, and in the same step takes a lease on its log, so that they cannot be cut meanwhile. The verdict is `ahead` and not `delta`, because the train also has writes that the depot lacks.
4. The train accepts, and the depot sends its log from the first write that the train lacks, leaving out any that it holds. The train fsyncs each message before it confirms it, and each confirmation moves the lease on.
5. Meanwhile the same has happened in the other direction: the depot asked, and was sent ticks 11 and 12. Its confirmation brings the train's `unsent_writes` to 0.
6. Once the train can read all that the depot has announced, it is `current`. The stream does not end there. It now carries new writes as the depot logs them.

If the link breaks at any point, the train keeps what it has logged and starts again at step 1 with a later map. Had the depot's oldest map said 120 for its own writes, step 2 would
have found ticks 101 to 120 gone. The verdict would then have been `below-cutoff`, and the train would have been sent a snapshot of the records that changed since its map, followed by a delta.

## Handshake

```mermaid
stateDiagram-v2
  [*] --> AwaitingHello: connected, sends Hello
  AwaitingHello --> Greeted: Hello
  Greeted --> AwaitingMap: the dialler chooses this connection, sends its map
  AwaitingMap --> AwaitingCommon: MapAnnouncement, sends CommonHeads
  Greeted --> AwaitingCommon: the other end gets that map, sends its own and CommonHeads
  AwaitingCommon --> Established: CommonHeads
```

These are the phases of `Link`. In any of them a refusal, a message out of order, or ten seconds of silence ends the link.

1. Both ends send `Hello`: versions, name, role and membership. Either may answer `Refusal`.
2. The dialler sends `MapAnnouncement`, its newest map, and the other end answers with its own.
3. Each sends `CommonHeads`: which of the other's heads it holds, and the other's own writes that it holds. The first spares
   asking for lineage; the second tells a replica that its disk is old.

Callers' maps are answered one at a time, each behind whatever else the replica has to do. One that has waited for seven seconds is closed, and dials again.

A *membership* is a hash of the settings of each of the fleet's depots, the fleet's name if it has one, and whether it has data.
Two replicas with data are refused unless they share a depot, a name or an authority, and any two are if their names differ.
Linked replicas pool their memberships, and send `MembershipUpdate` when theirs changes.

Every later map is written as its changes from the one before, at a byte or two a writer.

## Versions

A fleet is upgraded over weeks, so each release speaks its own link version and that of the release before it. This build
speaks 7, and 6 for release 0.3.0. A link uses the newest version that both of its ends speak.

The number in a `Hello` is the *oldest* version that its sender speaks. It is a varint, and each byte of padding stands for one
more version: `06` is version 6 alone, and `86 00` is 6 and 7. Both ends know the link's version as soon as the greetings have crossed, with no
extra round trip. If they have none in common, the refusal names both ranges.

A peer that is older than `--min-peer-version` is not served, but it may hold the only copy of some writes. So its requests go unanswered
while its writes are fetched as usual. Once all that it held at the handshake is logged, it is sent a map, which confirms those writes.
Three seconds later it is sent a `Refusal`, which ends the link. It dials again after five seconds.

## Streams

A link carries a stream each way if either end wants it to. The receiver drives:

    requester                                source
      Request(newest map)           ->                                         with the source's own part picked out
                                    <-       AncestryWanted(unknown heads)     only if it could matter
      Ancestry(clocks)              ->
                                    <-       VerdictReply(verdict)                   and a lease on the log, in one step
      Ack(0)                        ->                                         accepts the verdict
                                    <-       Writes(blocks) ...                or Offer, Chunk ..., SnapshotSent
      Ack(n) ...                    ->                                         once fsynced

`Ancestry` has at most 10,000 clocks, the source's own first. Without the rest the source only takes the requester to hold less than it does. It keeps their parents for as long as the link lasts, and adds nothing to its lineage.

The two ends go through these phases, which are those of `Inbound` and `Outbound`:

```mermaid
stateDiagram-v2
  state "the requester" as requester {
    [*] --> Idle
    Idle --> Asked: sends Request
    Asked --> Receiving: VerdictReply, sends Ack(0)
    Asked --> Estimating: VerdictReply, and the last delta was too slow
    Asked --> Idle: VerdictReply, but another link has the permit
    Estimating --> Receiving: Estimate says no
    Estimating --> Idle: Estimate says to compact
    Receiving --> Idle: End, a finished snapshot, or a switch to compacted
  }
  state "the source" as source {
    state "Idle" as Unasked
    [*] --> Unasked
    Unasked --> Judging: Request
    Judging --> Judging: Ancestry
    Judging --> Sending: sends VerdictReply
    Sending --> Judging: another Request
    Sending --> Unasked: Cancel, or sends End
  }
```

| verdict | the requester | and so |
|---|---|---|
| `below-cutoff` | lacks writes that have left the log (tested first) | a snapshot, then a new request |
| `unknown` | has a clock of which the source has no write | a delta, while the reverse stream brings that clock |
| `ahead` | has later writes of some clock | the same |
| `delta` | only lacks writes | a delta |
| `current` | has the same map | a stream that is live from the start |

A delta is the source's log in order, less what the requester holds, and it simply goes on as the log grows. Large blocks
go as they are stored, and runs of small ones are joined.

**The live broadcast.** A depot joins the newest blocks once for all its trains, every 200 ms, and keeps the last 4 MB of these *batches* for trains that
are behind. Most batches hold a few writes of each train, and cutting those out would mean packing the batch again for each. So the depot moves its trains'
uploads to the front of the batch. A train that made over 1% of the batch gets a block of its own, which it is not sent. The others share one small block, and
each drops its own writes from it on arrival. With eight trains or fewer, each has its own block.

Moving a write forward is safe only if nothing that it passes is among its causes. The depot can tell, because a train sends it every write that it is not
known to have. So once the log has all that the train ever announced or relayed, the train's later writes can depend only on earlier batches and on each other.
Until then its writes stay in log order, and each block is compared with its map.

When a stream cannot go on (its lease was broken, or the source is installing a snapshot) the source sends `End`. The
requester keeps what it has and asks again.

**Flow control.** Between 256 KB and 16 MB may be unconfirmed, in at most 4,096 messages, growing while confirmations take under a second.
The oldest unconfirmed message does not count towards that, or a slow link would stand idle after each large one. Heartbeats are outside the window.

The windows of 700 trains would not fit in a depot's heap. So a depot divides that memory among the trains that are uploading, and tells each its share in `Credit`.
If a stream brings more than there is room for all the same, the receiver drops it without a `Cancel`, which keeps the lease, and asks again in its turn.

**Leases** pin the log for a peer that is catching up. One moves with each confirmation, is saved across restarts, and
expires 60 s after its link, or after six minutes without progress. A full log or disk overrides it. A live stream has none. Each process has its own, but one name has at most four.

**Retention.** Whatever their age, a replica keeps its own writes until a peer has them. A depot keeps what no other depot
has for twice the retention. A write's age is the time for which the replica has run since it arrived, so no wall clock can empty the log.

**Queueing** (version 3). A verdict never waits, but a depot may hold back the backlog that follows it while its link is full. [depot-link.md](../docs/depot-link.md) says how it chooses.
A receiver with a backlog sends `Arrived`, which counts bytes and says whether it is too busy to log them, up to twenty times a second, and the depot measures its link by that. A receiver that is held back is sent `Queued`,
with its place and its expected wait. Now and then that message invites it to look elsewhere. It then dials its other depots, and sends `WaitWanted` after the greetings, in place of its map.
That names what the train holds and what its own depot has announced, and only a depot that holds the latter answers. If a `WaitQuoted` is clearly shorter, it finishes that handshake, and only then ends the old link. A version 2 peer is scheduled by its confirmations, and is told nothing.

**Compacting** (version 3). A receiver whose delta looks too slow sends `EstimateWanted`, with its map, the delta's size, and the rates of its link and its cores.
The depot decides, by [the rule](../docs/long-gaps.md), and its `Estimate` says to compact, or not now, or that it would be no quicker.

**The catch-up permit.** A depot that comes back could be sent the same hours of writes by each of its peers. So a replica has one permit, which a stream must hold to fetch a backlog that
another peer could also supply. A stream without it asks again every two seconds, with a later map. A train's own writes need no permit, since nobody else has them.
A delta that has waited for five seconds runs beside the holder, unless that is bringing writes faster than they can be logged, and whichever of the two then brings mostly duplicates gives way, for twice as long each time.
While the holder is slow, a depot also grafts on another link now and then. Only one snapshot can be staged, so that takes the permit from a holder that has been slow for 15 s, and keeps it unless the other was twice as fast.
At a depot, a source has *failed* if it gives up a snapshot that has passed no new key, or sends nothing for 30 s while it owes something. It is still asked, but it is not waited for, any other snapshot takes the permit from it,
and it gets a new trial beside a slow holder only after a minute, and twice as long each time.

**Snapshots** leave out what the requester holds, are spooled once for all who are waiting, and resume after a cut at the
first missing chunk. A depot takes one only when no other depot can give it a delta. From version 3 a slow delta may be switched to one, and
one that is interrupted can go on from any source: [long-gaps.md](../docs/long-gaps.md) has those messages.

**Reclaiming.** A depot sends each train its `ReclaimedMap`, and the train answers with its own `MapAnnouncement`. A version 2 peer that would need
a whole snapshot is dismissed as one that is too old is. See [reclaiming.md](../docs/reclaiming.md).

## Parcels

A write is *settled* once two depots have logged it, or a fleet's only depot has. Until then, every replica that holds the write keeps it in its outbox as a *parcel*: blocks of writes, with the map that must be held before they are applied, called their *needs*. So a logged write that is not in the outbox is settled.

**In a stream,** `Unsettled` goes before any `Writes` that has unsettled writes, and names them. The receiver saves them as a parcel, with its own map as the needs, in the commit that logs them. A depot holds its live broadcast back for up to a second while a batch settles, so the trains of a healthy fleet keep only their own writes.

**Beside the stream,** parcels go from one outbox to the other:

1. The holder sends an `Offer` that names its unsettled writes. A train does so about once a second. A depot offers only writes that are parked, or have been unsettled for a second.
2. The peer's `Receipt` says which of them it keeps, which it knows to be settled, and how many bytes the next offer may bring. It also says whether the peer wants them all, as it does while it cannot take a prompt delta.
3. The next `Offer` brings the parcels that the peer lacks and wants, in the outbox's order. Parcels that the holder has not logged are always wanted.
4. The peer verifies them, saves them and answers at once, even while it is restoring. That satisfies `wait_for=peer`, and a depot's answer lowers `unsent_writes`.
5. A parcel stays *parked*, and hidden from readers, until the log holds its needs. It is then *admitted*, which means logged and applied.
6. A parcel is released once it is settled, admitted and flushed to the store.

Parcels go before snapshots. A replica takes no snapshot while parcels on offer might close its gap, and a source withholds the end of a snapshot until the peer keeps the parcels of all its unsettled writes.
Other replicas' parcels may take half of the free disk. Beyond that the replica falls behind, and still saves its own writes.

A peer of version 6 exchanges no parcels. A train at such a depot keeps its parcels for as long as its log keeps their writes.

### Blind parcels

While [damage](../docs/disk-faults.md) leaves a replica with less than it has shown, it cannot list the values that a write replaces. So it saves the write as a *blind* parcel, under a clock of its own, and does not log it. The needs are all that the replica has shown.

The parcel travels like any other. Whoever admits it first removes the values that the needs cover, and logs those removals in one block with the write. Other replicas take that block from the stream.

`accept-loss` lowers the needs of parked parcels to what can still be had. Writes behind a hole in their own clock are reissued under a clock that is named after the old one, and a replica that holds the copies drops the originals.

### Writes that were set aside

A damaged replica of version 6 sends its earlier writes from `salvage/`, in place of a verdict. Later versions only receive them.

1. The source sends `SalvageOffer`, with the map of its set-aside logs. The requester answers with `SalvageHeld`, the part that it holds, and `Ack(0)`.
2. `Writes` follow from those logs, in their order, for as long as the requester holds all that came before. They say nothing of what the source holds, and name no position.
3. Once they are confirmed the source sends `End`, and the requester asks again. That is done once on each link.

## Radio links

**Loss.** Each end asks the kernel for BBR on its socket, because CUBIC gives up most of a link that loses 1% of its packets. The
[runbook](../docs/runbook.md) has the set-up. Where the kernel allows it (Linux 6.15), TCP also waits at most a second between retransmissions, so a run of losses seldom passes for silence.

**Cuts** (version 3). A message's payload, its blocks or its chunk, can be several megabytes, and a link that comes and goes may never stay up for that long.
So the receiver keeps what had arrived of a payload when the link ended, and also the last whole one if it had not been confirmed.

1. On the next link to that peer, before its first request, it sends `PrefixHeld` for each: a length, a SHA-256, and the log position at which the message ended.
2. The new stream starts where the receiver's log or staged snapshot ends, and the sender ends its first message at that position again, so
   writes that it has logged since do not change the payload. It finds that it starts with a
   prefix that the peer holds, and sends a `Continuation` in its place: the message's header, and the rest.
3. The receiver puts the frame together, and handles it as any other.

The streams know nothing of this, so it serves uploads, deltas and snapshots alike. If the sender's bytes have changed meanwhile, say because its log
was repacked, the hash does not match and the message goes whole. Prefixes are kept in memory, for ten minutes and up to 30 MB in all.

**The link's rate.** A receiver times only its waits for the rest of a frame that has begun to arrive. A frame is handed to the socket whole, so those waits
are the link's doing, and not that of a busy source, flow control or a slow receiver. The upper quartile of recent samples is `bytes_per_second` in the status.
On a link that others share it is only this connection's share, which is why the depot, and not the receiver, decides on compacting.

## Signatures

Under TLS and at feature level 1, [a train must prove](../docs/security.md) every write but its own. Logs repack blocks, so a depot signs maps and not blocks.

1. Each end sends `LevelReached` as the link comes up, and when its level rises. A depot raises the level once it is level itself, and every member of the roster supports the next.
2. Before it sends a train any writes, a depot sends `Signed`, with a map that covers them. All its trains share one signature. A signed map covers only the clocks that it lists, so a second map lists those that have closed since the last.
3. The train saves that map before it logs the writes, and passes it to a neighbour ahead of them. Every ten seconds it drops the maps that it no longer needs, and asks for any that it lacks with `SignatureWanted`.
4. A train signs each parcel of its own writes that it gives to a neighbour. Others pass that parcel on unchanged.
5. A receiver logs a train's stream up to the first write that it neither holds nor has a signature for, and leaves out any such parcel. It then sends `SignatureWanted`, and asks for the unsettled writes as parcels. The train answers with the maps that it keeps, and signs a map of its own settled writes.

The last 24 bits of a clock's id are a hash of the other 40 and its writer's name. So a thief cannot open, under its own name, a clock that another writer is using.

## Revocation lists

From version 3, each end sends `Revoked` with a digest of the certificates that it knows to be revoked, when the link comes up and then once a minute.
It adds the signed lists themselves if the peer's digest differs, and when its own changes. [security.md](../docs/security.md) says why.

## Reports on the fleet

A replica sends `RunsRelease`, the version of its release, to a depot as their link comes up.
Three messages between depots carry [the view of the fleet](../docs/fleet-view.md), and any of them from or to a train ends the link. Besides those, a train sends its depot `OwnHealth` when its certificate, disk or damage changes, and once a minute. Depots relay such reports to each other in `HealthChanges`.

- `Report` has the changes to one depot's report since some sequence number, or all of it. Each end sends its own unasked, and takes no third's word for the report of a depot that it is linked to.
- `ReportsHeld` names the reports of third depots that the receiver has no link to, with their sequence numbers.
- `ReportWanted` asks for the changes to one of those.

## Heartbeats and the state

A heartbeat goes each second, and names the end of the sender's log. A replica must be able to read what a depot's heartbeat or map announces within 4.5 s. A link that is silent for 10 s is down.
A replica keeps one list of what it is waiting for, which `waiting_for` prints. Its state is the worst that any entry implies.

| state | while |
|---|---|
| `restoring` | it is not *level*, its *roll call* is open, or it lacks writes that its disk once held |
| `offline` | it hears no depot, or its depot is cut off. A depot is also cut off if no linked depot is level and another is out of reach. |
| `catching-up` | it has an unmet *target*, a depot's announcement is overdue, or its depot is behind or not level |

**Targets.** A target is a depot's map at a handshake, or a later map that fell overdue while that depot was heard. A train's map is never a target.

1. A replica saves a target before it logs any of those writes, so the target outlives the link and a restart.
2. A depot passes its unmet targets on in `Unmet`, except to depots that hear the holder themselves. It tells its trains at once, by a *lag* in its heartbeats, and sends them the targets that last a second.
3. A depot whose peer's heartbeats are queued behind data cannot name what it lacks. It announces a lag, which travels along the streams for up to 32 links.
4. A target ends when it is held, or its holder is retired or revoked. It also ends with a later edition of the holder's entry, which a depot makes at each start. The map of the depot that brought that news then becomes the target.

**The roster** lists every member, and needs no quorum. A member writes its own entry, with its role, a random disk id, and for a train its *contacts*. Those are the depots that it lists, each of which it greets once, and its neighbours.
A train drops a contact that is neither listed nor linked once a depot holds all that the train held. Only depots retire members, and a member that returns overrules its retirement.
A new link compares a hash for each of 256 buckets of names, and swaps the buckets that differ. After that only changes travel. A depot takes a train's word about depots only while it is restoring itself.

**Restoring** a new, empty or old disk takes two steps.

1. It becomes *level* by holding a map that a level depot gave. If every depot is in reach and none is level, a train that is not restoring will do. A train that lists no depot takes such a neighbour's map. `--new-fleet` makes a depot level once every depot has heard from its peers and none is level. From here on a depot serves its peers and trains as usual.
2. If the roster has an earlier disk of its name that is not retired, it holds a *roll call*. A depot asks every other depot and every train that lists it, and a train asks its contacts. An answer travels by any path, behind the map of each replica that passes it on, and counts only once that map is held. A contact whose own roll call is open says so, and then its contacts must have answered it too.

A disk proves to be old when a peer holds writes of its name that it lacks. It then takes a new id, and both steps.

| message | carries |
|---|---|
| `Standing` | the edition of the sender's entry, whether it can be a parent, and which depots it hears |
| `RosterDigest`, `Listings` | the hashes of the buckets, and entries |
| `Unmet` | one target |
| `Answers` | answers to roll calls, and the map that they stand for |

**Whose time stamps go by.** A heartbeat also has its sender's wall time. A depot takes the largest group of clocks that agree within 30 s, among its own and those that it has heard in the last hour.
A clock that says less than 2025 has no vote. If that time is far from the depot's own, or a train is far behind, `FleetClock` says so before each heartbeat to that train. A replica that is behind that time stamps with it.
With no such group, even once its own clock has been counted, a train follows its depot only as far as some stamp bears that out, and by at most a day unless its own clock has no vote. It does not follow at all if one of the last two depots that it agreed with, since it started, was another or another run, and its clock has not been set since. That ends if this one's steady clock shows that the train has stood still. Nobody is ever set back.

## Comparing writes

A map names only tags, and a machine that is reverted with its memory can give one tag to two writes. That second set is a *fork*.
So when a peer's map has unconfirmed ticks of a replica that this process has not sent to it, streams and parcels wait for a comparison:

1. The writer sends `CompareWrites`, with a hash for each of up to 2,048 writes at a time.
2. The peer answers `WritesCompared` from its log: how many are the same, and what stands of those that differ.
3. If its log no longer has them, the writer sends them without their values in `ProbeWrites`. The peer answers by whether they would change its records.

If any differ, the writer writes both sets again under new clocks. Each copy has only what still stands of its original, and removes the original.
If the peer could not supply the first set, the writer then replaces its store.
A damaged replica may have its own writes only in its outbox. Once it is refilled, it writes again those that would still change its records.
[The journal](forks.md) has the reasons.

## Clocks that are defined twice

A thief can give one of its clocks different parents at different replicas, and below feature level 1 it can do so to any clock. Each replica keeps the definition that it had first, and logs other peers' blocks with that one.
A map may then stand for more writes at the source than the requester holds. From version 5 they find that out:

1. `Fingerprints` has a hash of each of the sender's heads, with all its ancestors. Depots send it 3 s after they link, and then at doubling intervals of up to ten minutes.
   Any replica sends it when it hears of a revocation, and on the link after one that ended for a bad block or snapshot.
2. For heads that differ, each end sends `Ancestors`, which names the writes that they descend from one by one.
3. An end that lacks any of those, or the writes before a block that it has refused, sends `Lacking`. The source then ignores its heads of those writers, and judges again.

An honest fleet never gets beyond the first step. [S15](bugs/S15-one-clock-defined-twice-parts-two-depots.md) has the reasons.

## Comparing records

From version 3, a replica that is current checks a range of its records against a depot's, now and then. The two never hold the same writes at the same moment,
so they compare only the records on which they must agree:

1. The asker hashes each record in the range as readers see it, and sends `CompareRange`: the keys, and the map that it read at.
2. The depot waits until it shows all of that map. A record with an entry from beyond the map has changed since; for any other, the two hold the same writes.
   `RangeDigest` has the sum of the unchanged records' hashes, and the hashes of the changed records' keys.
3. The asker leaves out the changed records and adds up the rest. If the sums differ it sends `RangeDiffers`, and both raise the alarm.

A hash is the first 8 bytes of a SHA-256, over the key, tag, fields and conflicts. A depot answers two requests a second at most.

From version 5, a replica tells a peer that is restoring when its own disk was last in doubt (`DiskDoubted`), for [a gap that nothing names](../docs/disk-faults.md).

From version 5, `ResumeHints` may go before a `Resume`. It names the clocks that earlier pieces have brought, so that the next leaves their lineage out, and says whether the requester's stays have been too short for a prepared shard.
`HoldReclaiming` asks depots to [keep the tombstones](../docs/reclaiming.md) that a long transfer needs. Neighbours of version 5 can send each other a snapshot, but never a compacted transfer.

From version 4, a replica that has found its store damaged sends `StoreUnsound` once on each link, a neighbour's too. It gives up its store only for a peer that it has heard 3 s after telling it, that is still answering, and that has not said the same.
From version 6, a replica that needs the room of what it has set aside sends `CheckStore` to the peers that hold those writes, and deletes nothing until one has read its whole store and answered `StoreChecked`.

## Who streams with whom

A train dials its peers about once a second each, without waiting for earlier attempts, and keeps the most preferred that
answers. A depot stays linked to all its peers, but streams only with its parent and children in a heap of fan-out 4 over
the sorted names. A depot that is still catching up after a start or a partition is a leaf, and a train leaves a depot that is not level if it can. A depot's other links exchange maps. If what one announces stops arriving for a second, that link is
grafted on, until it brings duplicates or nothing. An address may come to lead elsewhere, so a depot greets each of its peers' again every 30 s, and hangs up if it is linked with whoever answers.

**Neighbours** (version 3). Trains with `--neighbour` also link with each other, and each streams with one parent or else with its depot. [neighbours.md](../docs/neighbours.md) has the rules.
Two messages are added, and the streams are unchanged:

- `TreePlace` gives a train's parent, the path that it offers, its children and its number of followers. It goes to every peer, at first and on each change. A depot that has had one
  from a train never starts a stream with it, and follows each heartbeat on that link with its map while there is none.
- `HeldByDepots` goes both ways every two seconds between a parent and a child, and lets the other's log be truncated.

A neighbour's stream needs no permit, and a request for anything but a delta ends the link. In an upload from such a train, only writes that another depot is known to hold count towards needing the depot's permit.
