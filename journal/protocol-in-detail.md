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

## Release 0.5.0

These passages were shortened or left out when [the manual's page](../docs/protocol.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases, and they supersede the sections above.

A *link* is one TCP connection between two replicas, normally under mutual TLS, which carries length-prefixed messages in both directions. Without TLS, messages have checksums. A malformed or unexpected message ends that link and nothing else. [The glossary](../docs/architecture.md#glossary) defines the terms, and [the journal](protocol-in-detail.md) has the timers and rare cases.

### Handshake

1. Both ends send `Hello`, with their link versions, name, role and fleet, and [a train's scope](../docs/protocol.md#slices) if it has one. Either may answer with a `Refusal`.
2. The dialler sends its newest map, and the other end answers with its own.
3. Each sends `CommonHeads`, which includes the other's own writes that it holds. A replica that lacks any of those learns that its disk is old.

Later maps are sent as changes, at a byte or two for each writer.

### Versions

Each release speaks its own link version and the previous release's, which are now 8 and 7. A link uses the newest that both ends speak. A peer below `--min-peer-version` is refused, but only after its writes have been fetched, since it may have the only copy.

### Streams

| verdict | the receiver | it gets |
|---|---|---|
| `below-cutoff` | lacks writes that have left the source's log | a snapshot, and then asks again |

A delta is the source's log in order, without the writes that the receiver holds. Large blocks are sent as they are stored. A depot packs its newest writes once for all its trains, every 200 to 400 ms under load and at once when writes are few, and keeps those batches until its log has been repacked into large blocks. A depot with more than eight trains leaves a train's own writes in a block if they are under a hundredth of it, and the train drops them. `tideline_sent_repacked_writes_total` counts the writes that had to be decoded for a single peer, or for slices.

**Flow control.** Between 256 KB and 16 MB may be unconfirmed. Hundreds of such windows would not fit in a depot's memory, so it gives each uploading train a share as `Credit`. A depot whose link is full also [queues backlogs](../docs/depot-link.md).

**Waiting clients.** A live stream rests for 40 ms between messages, and a receiver gathers messages for up to 25 ms so that they share an fsync. While a client waits for a peer, a stream with nothing in flight skips its rest, and sends `ClientWaits`. The receiver then gathers for one millisecond for each other stream that has sent that in the last second, so a crowd gets no extra commits.

**Leases** survive restarts. A lease expires 60 s after its link ends, or after six minutes without progress, and a full disk overrides it. So does a full log, unless the peer has [already needed a snapshot](../docs/limits.md).

**One backlog at a time.** A returning depot could be sent the same hours of writes by every peer. So a stream needs the replica's single *permit* to fetch a backlog that another peer could also supply. If that stream is slow, another may run beside it, and the one that brings mostly duplicates gives way.

**Snapshots** leave out what the receiver holds, and [resume after a cut](../docs/long-gaps.md). A depot that installs a snapshot can no longer send deltas for that gap, so it takes one only if no other depot can give it a delta.

**Cut messages.** A radio link may never stay up long enough for a message of several megabytes. So the receiver keeps the part that arrived for ten minutes, and sends its hash on the next link. If the sender's next message starts with the same bytes, it sends only the rest. This holds for deltas, snapshots and parcels.

#### Slices

A train with [a scope](../docs/scopes.md) has an ordinary stream, which its depot filters by key. A *slice* is a [sparse block](formats-in-detail.md#a-sparse-block). It accounts for every tick of a stretch of the depot's log, but it has only the scope's writes, in log order. The train's newest map therefore has no holes. That map is called its *cover*, because it says what the train has seen and not what it could give back. A scoped train refuses a depot of link version 7, and any neighbour.

- **Backlogs** go in slices of up to about 60,000 writes. The first few are smaller, so that a link which soon breaks still brings some. The depot makes the next slice while the last is on its way. When its cores are short, the streams that have begun go first.
- **The range index** has the part of the log that [short gaps](../docs/long-gaps.md#scoped-trains) need, in stretches of up to 200,000 writes. Each is split into 64 ranges of keys, whose rows keep their places in the log, and a slice decodes only the ranges that its scope touches. A starting depot compares the index with its log. For a stretch that is missing or damaged, or a scope with over a third of the writes, it filters the log.
- **Live slices** go about once a second, just after each heartbeat, since each takes a byte or two for every writer in the fleet. Signed maps go with them, as they do with any writes.
- **A slice covers only settled writes,** so the stream waits at the first unsettled write that the train lacks. If no bootstrapped depot is linked, or that write has not settled after 15 s, the depot sends whole blocks instead. The train then keeps their parcels, as a full train would, and stores only what is within its scope.
- **Snapshots** have only the scope's ranges, and say so. No replica that keeps more will install one. [Long gaps](../docs/long-gaps.md#scoped-trains) says when one is sent.

Records are [compared](../docs/protocol.md#comparing-records) only within the scope.

### Parcels

Usually a stream carries the writes. `Unsettled` names them, and the receiver saves them as a parcel in the commit that logs them. A depot delays its broadcast by up to a second while writes settle, so the trains of a healthy fleet keep only their own.

1. The holder sends an `Offer` that names its unsettled writes.
2. The peer's `ParcelAck` says which it has, which it knows to be settled, and how many bytes it can take.
3. The next `Offer` brings the parcels that the peer lacks.
4. The peer saves and confirms them at once, even while it is restoring. That satisfies `wait_for=peer`, and a depot's confirmation lowers `unsent_writes`.
5. A parcel stays *parked*, hidden from readers, until its needs are held. It is then *admitted*, which means logged and applied.
6. A parcel is deleted once it is settled, admitted and flushed to the store. A replica that is short of room does not wait for the flush.

A depot offers a parked parcel to the depots that it streams with if it cannot admit the parcel within a second or so. They do not pass it on while their link with that depot lasts, since two depots keep it safe.

A snapshot is not finished until its receiver has the parcels of all the unsettled writes in it. A snapshot between depots is the exception, because installing it settles those writes. For the same reason, a fleet's only depot does without parcels for which it has no room.

Other writers' parcels may take half of the free disk. Beyond that, the streams that bring unsettled writes wait until the earlier writes are settled, and `waiting_for` says so. This wait is not a full disk, so the log is kept and clients' writes go on. A depot never makes another depot's stream wait, since that stream settles writes.

#### Uploads of a scoped train

A [scoped train](../docs/scopes.md) logs *slices*, which account for every tick but have only its scope's rows. So its newest map is a *cover*: it says what the train has seen, and not what it stores.

1. The train announces the empty map, and sends its cover only in requests and in answers to roll calls and gatherings. Neither a cover nor the acknowledgement of a slice confirms a write, lets a log be truncated or a tombstone be reclaimed, or restores a depot.
2. All that its slices cover counts towards its oldest map. A depot that holds those writes gets the usual delta, which has the train's whole blocks.
3. Any other depot hears `below-cutoff`, but is offered no snapshot. It takes parcels, and asks again each second. Each parcel's needs are a map of the whole fleet, so once the train has sent its backlog it sends them only once a second.
4. If the depot would have taken a full train's snapshot, it asks again for the writes that it has parked, since the train's own parcels may need less. After 20 s it sends `Stranded`, and the train makes parcels of its own settled writes that the depot lacks. From then on `accept-loss` does not wait for that train's stream.

The train admits parcels as a full train does, except a blind one that would replace values outside its scope. No slice ever leaves it, and it takes none back from `salvage/`.

#### Blind parcels

A [damaged replica](../docs/disk-faults.md#the-refill) cannot list the values that a write replaces. So it parks the write as a *blind* parcel, whose needs are all that the replica has shown. The first replica to admit the parcel removes the replaced values, and logs the removals in one block with the write.

`accept-loss` first hears from every member that may hold the missing writes. Those are the members that a roll call would ask, and for any of them that is `restoring`, the members that its roll call would ask. A member is *heard* once all that it held is in the log of the replica that has the command. Each `Gathered` names the members that it covers, and the command asks again, at least every 30 s, until none is left. A replica of release 0.4.0 vouches only for itself, and a depot takes a train's word only for itself and for trains that list no depot.

Each round gathers the writes of every replica in reach. Each passes the request on, and stops waiting for a peer that delivers nothing for 20 s, or for a depot whose link has been down so long. A train that a neighbour has asked waits 2 s before it asks its depot, because a depot counts as heard only if its answer comes through depots. A repeated command joins the gathering that is open. A replica with writes in `salvage/` first catches up with the peer that asked it, and logs those that can follow. A depot that is being filled catches up first too. If writes are still left in a `salvage/`, the command gathers again, for at most three rounds. Commands that run at once take turns, each of which ends at most 20 s after its gathering. The command fetches all that the linked peers hold, and a depot takes a train's snapshot for that even while another depot is away. A parcel can overtake the writes that it follows, so it also fetches what the linked depots hold 5 s after the last parcel came. It then lowers the needs of parked parcels to what can still be had, and frees any that wait for each other. Writes that follow a lost write of their own clock are reissued, which means copied to a new clock.

Each run of copies follows three *marks*. A mark is a write that changes nothing, under a clock whose id is a hash of the originals' tags and the copies' clock. Any replica can therefore tell from its map which writes have copies. It never copies them again, drops their parcels, and does not take those back from a peer that has only parked them. The third mark says that the copies carry their values, so `salvage` and `import` skip their originals.

### Heartbeats and the state

**Targets** keep a replica from forgetting that it is behind. A target is a depot's map at a handshake, or a later map or share that became overdue. A train's map is never a target, so a passing train cannot hold a depot up.

1. The replica saves a target as soon as it arises or grows, and a handshake's target before it logs any of those writes. So a target outlives the link and a restart. Among more than four targets, overdue writes are saved twice a second, which is within the promised 5 s.
2. A depot passes its unmet targets on, so that its trains and other depots know that they are behind too. Each target names the *run* of the depot that gave it, which is a random id for one start of that depot.
3. A target ends when it is held, when the depot that gave it is retired, or when an operator accepts the loss. If the roster shows a later run of that depot, it may have lost writes. The depot that brings this news first sends its own map and targets, which replace the old target. A reverted depot keeps its run, so a replica that has waited 15 s also names one missing write, which depots pass on. If the run lacks that write, it ends its earlier targets.

**The record of links** covers a disk that stops taking writes, and so cannot save a target. A replica saves the names of its linked depots as each link begins and ends. After a crash, a train is not `current` until each depot that it was linked to is in reach of its present depot, or retired. A depot waits for any one of its earlier peers, since each of those knows of its targets. A replica that cannot save this record is `offline`, and a train then only uploads.

A depot on an empty disk takes writes from its start. For its first 10 s, its handshake's map has the 4.5 s that live writes have, at depots that are `current`. That map becomes a target when the time is up or the link ends, so a new link never renews the time.

**The roster** lists the members, and needs no quorum. Each member writes its own entry, with its role and a random id for its disk. A train's entry also lists its *contacts*, which are its depots and recent neighbours. Only depots retire members, and a retired member that returns is a member again. A revocation retires nobody, since the member may have a new key.

1. The replica catches up with a depot that has itself finished this step. The code then calls it *level*. If every depot is in reach and none is level, a train that is not restoring will do. In a new fleet, `--new-fleet` makes the first depot level. If the roster has no earlier disk of its name, the replica also waits until that depot has had every other depot's roster, and has sent what they know of the name. `--new-name`, a retirement of the name, or a depot of release 0.4.0 skips that check. A level depot serves its peers and trains as usual, but its trains are not `current` until it has finished the next step too.
2. If the roster has an earlier disk under its name that is not retired, the replica holds a *roll call*. It also does so if a peer has shown it writes of its own that it lacked, unless the name was retired. A depot asks every other depot and every train that lists any depot, because a proxy or a DNS name can take a train to a depot that it has never met. A train asks its contacts, the members that list it as a contact, every depot if it lists one, and every train with neighbours if it has any. An answer may come through any depot, and counts once the replica has all that the contact held. If that contact is holding a roll call too, the replica also waits for the answers to it. A depot also waits for each `--peer` address at which no disk of its name has found a member, because a depot that nobody in reach knows of may be there.

**Wall clocks.** Heartbeats carry the sender's time. A depot finds the largest group of clocks that agree within 30 s, and tells any train that is far from it. A replica whose clock is behind that time uses it for its stamps. Stamps are never set back.

### Signatures

1. Before a depot sends writes to a train, it sends a signed map that covers them.
2. The train saves the map before it logs the writes, and passes it on ahead of them.
3. A train signs each parcel of its own writes that it gives to a neighbour. Others pass that parcel on unchanged. If `accept-loss` lowers its needs, the signed needs travel with it, and it is also sent to peers that have parked the original. If its authority is removed, the carrier asks its neighbours for those writes again.
4. A receiver logs a train's stream up to the first write that lacks a proof, and then asks for the signatures.
5. Before a depot tells a train that writes are settled, it signs for them, because the train then drops their signed parcels.

A receiver asks for parcels of the writes that a stream cannot prove, and a train sends those of its first offer ahead of its stream. A signed map that a train shows counts once the receiver's usual sources have had 3 s to bring those writes. That time runs on after the link ends. A depot takes the writes themselves only once it has had the map for 20 s, and every other depot has been in reach for as long, or is retired. It waits only 3 s if neither it nor any depot that it is linked to is level. It does not wait if it is the only depot, or during its own `accept-loss`.

A depot also ignores needs that a carrier has lowered in another train's parcel. It takes the roster entry and the answers of a train that lists a depot only from that train or from a depot. A restoring depot believes a train's whole roster only when every depot is in reach and none is level.

The last 24 bits of a clock's id are a hash of the other 40 and the writer's name, so a thief cannot open a clock that another writer is using.

#### Clocks that are defined twice

A thief can still give one of its own clocks different parents at different replicas. One map would then stand for two sets of writes. So depots exchange hashes of each clock's ancestry. If those differ, they list the ancestors and fetch what they lack.

### Comparing writes

1. The writer sends a hash of each write, and the peer compares them with its log. While they all match, later questions have one digest for each 2,048 writes, and each covers twice as many writes as the last, up to 131,072.
2. If the peer's log no longer has those ticks, the writer sends the writes with a short digest in place of each value. The peer says whether they would change its records. Unless those records show that it had them all, it searches its whole store for values under their tags. A value in another record proves a fork, even after tombstones have been reclaimed.
3. If any differ, the writer copies both sets of writes to new clocks, and each copy removes its original.
4. If the peer's log could not supply the writes from before the revert, the writer replaces its store with a snapshot, and is `catching-up` until then. Meanwhile it sends no writes to a train that lacks the reused tags. If other replicas may hold the second set, or no depot can give it a new store, it also copies what the peer's records have of the first.
5. A neighbour may be a thief. So if that peer is not a listed depot, the writer first compares the hashes with such a depot, which supplies the writes or proves the claim false. The writer replaces its store only if its own log or that depot's no longer has those ticks. A depot also believes a depot that has dialled it.

On a new link to a neighbour, the writer checks all its writes that no depot has been sent. It skips those that the same process of that neighbour has already shown to be the same.

A writer may give one set to each of two parted depots, and notice nothing. So when a depot links with another that already holds the tags of its overdue unsettled writes, it compares their hashes in the background, and copies both sets if they differ.

### Copies of idempotency keys

A replica gives the receipt of each keyed request to two linked depots, or to the only one, or else to one train. Such a peer syncs the copy before it confirms it. A replica on a new or restored disk asks each peer for its copies, and does so again after each start until about 10,000 new keys have replaced them. A depot passes the question on to the depots that the asker does not hear, and relays their answers. The question has a random id, so no depot passes it on twice.
A write can outlive the keepers of its receipt, so nothing shows that all receipts are back. Such a disk therefore [refuses unknown keys for a time](../docs/api.md#retries-on-a-new-disk).

### Who streams with whom

A train dials its depots about once a second, and takes the most preferred that answers. It leaves a depot that is not level if it can. A current train that is not at its first choice asks the depots before it in its list about once a minute, at a random moment. It moves back once the same run of such a depot has said twice in a row that it is current, has no queue and holds what the train held at the last enquiry. The move takes the train out of `current` for a round trip or two. [Neighbours](../docs/neighbours.md) form a tree below one train's depot.

A depot links with all its peers, but streams only with its parent and up to four children, in a tree over the sorted names. A depot that is catching up is a leaf. In a fleet of ten depots or more, places in the tree follow the roster, so a depot that leaves moves only its own children. There a *slow* depot is a leaf too, for 30 s after it was last late. A depot is late if its round trip exceeds three times the median by 0.4 s, or if its confirmations do so by 1.2 s. It is slow if it was late for half of the last 5 s, or is late while its writes are about to be overdue. The other links exchange only maps. If writes that such a link announces stop arriving for a second or two, it is *grafted* into the tree, for as long as it brings new writes.

### Large fleets

With ten depots or more, running the whole protocol on every link would cost each depot more than the writes do, and most when the fleet is behind. So more rules apply. [The journal](far-links.md) has the figures.

**Far links.** A link between depots is *far* if it has no stream, both ends name the same root of the tree, and both have offered to take shares. Depots of release 0.4.0 do not offer that, so their links stay *near*, as do those of the tree.

1. Before each heartbeat, a far link announces the sender's *share*: the heads of the writes that it has lately logged for its own trains and clients. A share falls due and becomes a target just as a map does, and the shares of all depots add up to about one map.
2. A depot sends only two whole maps a second over all its far links. Such a map falls due as usual, but it becomes a target only while there is no other.
3. A far link reports the links that begin or end, and not those that fall silent. So it passes on a target only if the peer has no link to that run, and says that it is `current`.
4. Changes to the roster, answers to roll calls, fingerprints and replicas' health travel by near links.
5. Three of a depot's far peers may graft it at once, and one more for each 3 s that its writes are missing.

**Lags.** A depot that is linked to every depot that its peers hear ignores what they say of being behind, since it has that news first-hand. It still waits for a damaged depot's parked writes, which no map names, until some depot has their parcels.

**Stragglers.** If a depot can be heard but cannot deliver, the others must either wait or stop counting it. A depot stops counting a [slow](../docs/protocol.md#who-streams-with-whom) peer when that peer is about to hold it up. It must have punctual heartbeats from a majority of the depots, and be `current` or have found that peer slow for 35 s. The peer is then a *straggler*, until 30 s after it was last late or until that majority is lost.

- A straggler's maps, shares and lags set no deadline and make no new target, even at a handshake. Its writes count once another depot announces them. So a `current` replica may lack writes that only a straggler holds, or show a part of them, as with a train's upload.
- Targets that exist already stay. A depot that has restarted, or that returns after more than 40 s, is awaited as usual.
- `stragglers` in a depot's status and in the fleet view names them, as does the metric `tideline_straggler`.

### Files

A replica asks a named member one question about [files](../docs/files.md), and gets one reply. Depots relay questions, and so do neighbours for a train that hears no depot. With TLS, a reply that passes through a train is signed. A link sends chunks only while they add less than 150 ms to its one-way delay, and almost none while it has a backlog of writes.

Files fall into 4,096 groups by their hashes, and rendezvous hashing chooses each group's keepers. An author asks two of them to pull its file, and they offer it to the rest. Keepers compare a digest of each group every minute and after each restart, and list only the groups that differ.

### The messages

`Message` and the other files in `sync/wire` give the fields.

| purpose | messages |
|---|---|
| handshake | `Hello`, `Refusal`, `MapAnnouncement`, `CommonHeads`, `MembershipUpdate` |
| starting a stream | `Request`, `AncestryWanted`, `Ancestry`, `VerdictReply` |
| running a stream | `Writes`, `Unsettled`, `Ack`, `Credit`, `ClientWaits`, `Cancel`, `End` |
| snapshots | `Offer`, `Chunk`, `KeyReached`, `SnapshotSent`, `Resume`, `ResumeHints`, `PlanChosen` |
| choosing to compact | `EstimateWanted`, `Estimate` |
| cut messages | `PrefixHeld`, `Continuation` |
| a depot's queue | `Arrived`, `Queued`, `WaitWanted`, `WaitQuoted` |
| timing the route to another depot | `PaddingWanted`, `Padding` |
| parcels | `ParcelMessage.Offer`, `ParcelAck`, `Stranded` |
| copies of idempotency keys, if `Standing` offers to keep them | `LastIdempotencyRecordWanted`, `LastIdempotencyRecord`, `KeepIdempotencyRecords`, `IdempotencyRecordsKept`, `IdempotencyRecordsWanted`, `IdempotencyRecordsReturned` |
| gathering for `accept-loss`, if `Standing` offers it | `Gather`, `Gathered` |
| the state | `Heartbeat`, `PeerStatus`, `MapAtHeartbeat`, `FleetClock`, `Unmet`, `ShareMoved`, `DepotsSought`, `DepotFound` |
| roster and roll calls | `Standing`, `RosterDigest`, `Listings`, `Answers` |
| trust | `LevelReached`, `Signed`, `SignatureWanted`, `Revoked` |
| clocks that are defined twice | `Fingerprints`, `Ancestors`, `Lacking` |
| forks | `CompareWrites`, `ProbeWrites`, `WritesCompared` |
| comparing records | `CompareRange`, `RangeDigest`, `RangeDeclined`, `RangeDiffers` |
| damaged stores | `StoreUnsound`, `CheckStore`, `StoreChecked` |
| [tombstones](../docs/reclaiming.md) | `ReclaimedMap`, `HoldReclaiming` |
| files | `ExtensionMessage`, which carries a `FileQuestion` or a `FileReply` |
| neighbours | `TreePlace`, `HeldByDepots` |
| [the fleet view](../docs/fleet-view.md) | `RunsRelease`, `Report`, `ReportsHeld`, `ReportWanted`, `OwnHealth`, `HealthChanges` |
