# Neighbours, as built in release 0.3.0

This is the long form of [the manual's page](../docs/neighbours.md), with the thresholds and rare cases, as it stood at `2329f324`.

A train's live stream is about 3 Mbit/s. Twelve trains in a yard behind one 50 Mbit/s link would use three quarters of it just to stay current, and after ten minutes
out they would fetch the same 170 MB twelve times. Two trains side by side in a tunnel could not see each other's defects at all.

Trains that can reach each other may link as *neighbours*. One of them streams with a depot, and the others get their writes from it. With no depot in reach they
still exchange their own writes, and whichever reaches a depot first delivers everyone's.

## Turning it on

    tideline serve --name train-17 --role train --peer depot-1:7500 --tls certs/train-17 \
        --listen 0.0.0.0:7500 --neighbour auto

| flag | means |
|---|---|
| `--neighbour HOST:PORT` | Another train to link with whenever it answers. It may be repeated, and it is enough for one of the two to name the other, if both have the flag. |
| `--neighbour auto` | Finds trains on the local network by multicast DNS (service `_tideline._tcp`, UDP port 5353, IPv4). It needs `--tls` or `--fleet`. |
| `--listen` | A train accepts neighbours only if it has this as well as `--neighbour`, and then from any member of the fleet. With `auto`, it is announced on this address's interface, or on all if that is `0.0.0.0`. |

Neighbours are off unless asked for, and [security.md](../docs/security.md#neighbours) says why.

**What you see.** A train's status names its `source`, which is its depot or a neighbour. A depot's status has `peer_follows` for each train that is getting its writes from
a neighbour. Both are on the status page, and in the metrics as `tideline_source` and `tideline_link_peer_follows_neighbour`. The log says `following train-3` when that changes.

**What stays the same.** The state is judged against the train's own depot, wherever the writes come from. A train with neighbours and no depot is `offline`, and one that lists no depot is never `current`. If such a train began with an empty disk, or its log is damaged, it is `restoring` until it has kept up with a `current` train, for 6 s for each link between them, after a depot has had the uploads that were under way as it asked.
A neighbour's copy satisfies `?wait_for=peer`, but `unsent_writes` falls only when a depot itself says that it holds the writes. Neighbours go on saying so of a depot that has lost its disk.
So on a train that lists no depot it never falls, and `--until-synced` never passes. Give such a train a depot before you wipe it.

## How it works

Each train streams, in both directions, with exactly one peer above it: its depot, or a neighbour that is its *parent*. So the trains of a yard form a tree. Its root is the *fetcher*,
and the others are *followers*. These are the ordinary [links and streams](../docs/protocol.md), and a stream never sends back what it brought. So each write crosses the yard's link once,
whether it is the fleet's on its way down or a follower's on its way up.

```mermaid
flowchart TD
  depot[(depot)] <==> a[train-1, the fetcher]
  a <==> b[train-2] & c[train-3] & d[train-4]
  b <==> e[train-5] & f[train-6]
  depot -. heartbeats and maps .- d & f
```

Every follower keeps its own link to a depot, on standby. Neighbours may use different depots.

### Choosing a parent

Each train tells its neighbours the path by which writes reach it, and how good that path's root is. As in any path-vector protocol, a train that finds its own name
in a path knows that it would close a loop. Roots are ranked by whether their depot answers, then by their backlog in powers of two, then by whether they are
already fetching, and last by name. So a train that is current is never held back by one that has been away.

1. A root joins any tree that has a better root. A follower stays where it is, so a fetcher is never displaced by its own followers. Only in a tree with no depot does a
   follower move to a better tree, which joins up trains that cannot all reach each other.
2. A train takes the shallowest parent with fewer than three children, and a fourth child moves on if anyone has room. Without this limit, 38 backlogs would queue at one train's port.
   It names its parent first, and asks for a stream only once that parent has taken it on, or after a second if it has found room nowhere.
3. During a backlog a train moves up if a place comes free at a train that is further on. It also leaves a parent that it keeps up with, for one with room that is a backlog and 4.5 s ahead. So a slow train ends up as a leaf.
4. Neighbours exchange deltas. So each one's log must cover the other's gap, and a gap that no neighbour covers goes to the depot.
   Only a train that lists no depot follows a neighbour across such a gap, and takes a snapshot from it. If the gap is the other way round, after damage to its log, that parent takes one from it after 10 s,
   if its own `--neighbour` names the train's address. Otherwise it does so only while it is with a depot, and only if that snapshot is trimmed and names none of its own unsent writes, since the caller may be a thief.
5. A train offers no path while it is restoring and has yet to catch up with its depot, while it takes a snapshot, or while it cannot log what arrives because its disk is full or has hung.
   It counts as hung when the stream that feeds it has had nothing logged for 3 s. A child's upload that waits so long counts only if nothing else is being logged either.
6. A depot of release `9e0b540` knows nothing of followers, so a train that is linked to one follows nobody.

A fetcher that took a [compacted transfer](../docs/long-gaps.md) could no longer serve its followers. So its depot weighs the delta against one compacted transfer for each of them.

### When the tree fails

| what happens | how it is noticed | and then |
|---|---|---|
| A parent, or the fetcher's depot, is silent for 2.5 s. | Heartbeats stop. | Its children wait 300 ms to hear from each other. They join what is left of the tree, or else only the best of them goes to the depot, and asks for what it still lacks. |
| The fetcher's depot is cut off from a follower's. | The follower compares its log with its own depot's maps. Nothing that it lacks has come for 3 s, or none of its writes has arrived for 5 s. | It avoids that fetcher for a minute, and after that until writes come. It does not check while the fetcher has a backlog, which includes waiting in a depot's queue, or for one message that takes over a second. A backlog of uploads suspends only the second check. |
| The fetcher's own link is slow. | Its backlog, in either direction, would take over 90 s more. | Every 20 s one of its children tries its own link for 4 s, and stays if that is twice as quick. The others follow once it is well ahead. |
| The link to a parent is slow. | The same, for the backlog on that link. | That child makes the same trial. |
| The trees will not settle. | A train has lost five parents in a row, each within 2 s of the last. | It uses its own depot for 10 s. |

### The state of a follower

A depot's heartbeat names the end of its log, and a train is `current` if it has reached that position in good time. A position means nothing without the stream. So on a follower's link the depot sends
its map after each heartbeat that names a new position, and holding that map counts as reaching it. This costs about 3 KB a second with 2,400 writers.

### What is safe to forget

A train's own writes depend on those that it had from its neighbours. If its log had dropped those, a depot could take its writes only as a snapshot, which would force one on every
train at that depot. So a train with `--neighbour` keeps every write that no depot is known to hold, whoever made it.

It learns what depots hold from its own depot's maps and confirmations, and from its neighbours' word. Without that word, the log of a follower with no depot in reach would never stop growing.
That word can be out of date. So once a train has seen a depot lack its confirmed writes, it keeps them until a depot confirms them again, or its log has no more room.
The word may be about any depot, so it is never a reason to leave something out of an upload.

## Limits

They are listed in [limits.md](../docs/limits.md#neighbours). [The benchmarks of that time](benchmarks-of-earlier-releases.md#neighbours) has the figures, and [the journal](neighbours.md) has the designs that lost and what the review found.
