# Trains that serve trains

**The problem.** A train's live stream is 3 Mbit/s. Twelve trains in a yard behind one 50 Mbit/s link use three quarters of it just to stay current, and after ten
minutes out they fetch the same 170 MB twelve times. Two trains side by side in a tunnel cannot see each other's defects at all.

## The design

**One upstream each.** Trains that can reach each other link as *neighbours*. Every train streams, in both directions, with exactly one upstream peer: its depot, or a
neighbour that is its *parent*. So the trains of a yard form a tree, whose root is the *fetcher*. A *follower* keeps its link to a depot on standby, for heartbeats and maps.

Our first plan had each follower download from the fetcher but upload over its own link. We dropped it on paper:

| | uploads over each train's own link | uploads along the tree (chosen) |
|---|---|---|
| echo | A follower cannot tell that its depot has what the fetcher brought until the next map, so every upload must trail the log by a second. | None: a stream never sends back what it brought. |
| neighbours' writes | Each train finds the other eleven's writes missing at the depot, and uploads them too: 144 copies for 12 trains. | Once. |
| the protocol | Each direction must be wanted separately. | Streams stay as they are. |
| causal order in a beat | The depot no longer knows an upload's causes. | As before, a train sends all that its depot is not known to hold. |
| a stuck parent | Delays downloads only. | Delays uploads too, until it is noticed. The write is meanwhile on the neighbours' disks. |

A star would not do either: 38 followers of one fetcher take 6.5 GB through its 1 Gbit/s port, which is 52 s.

**Choosing a parent.** Each train tells its neighbours its *upstream*: the names from the root down to itself, and the root's rank. Roots are ranked by whether their depot
answers, then by their backlog in powers of two, then by whether they are fetching already, and last by name.

1. A root joins any tree with a better root. A follower stays where it is, so a fetcher is never displaced by one of its own followers. Only in a tree with no depot
   does a follower move to a better tree, which joins up trains that cannot all reach each other.
2. It takes the shallowest parent with fewer than three children. A parent tells each child how many are ahead of it, and a fourth moves on if anyone has room.
3. It takes no path that has its own name in it, or that of a neighbour that has been silent for 2.5 s; and no parent unless each one's log covers the other's gap, by the maps that they exchange.
4. A train offers no path while it takes a snapshot, while it is restoring from a depot, or while it cannot log what has arrived (a full or hung disk).
5. A train that has lost its parent, or just found a depot, waits 300 ms. By then its fellow orphans have spoken, and only the best goes to the depot.
6. A follower checks the tree against its own depot's maps. If nothing that the depot holds arrives for 4 s, or nothing that the train holds reaches the depot for 6 s, it avoids that
   root for a minute. That catches two depots that are cut off from each other. The first test is waived while the root has a backlog, which covers its wait in a depot's queue.
7. With a depot of protocol version 2, a train follows nobody.

**The state.** A train treats its depot's heartbeats as if it streamed, always. A heartbeat names a position in the depot's log, which means nothing without the stream, so on a
standby link the depot follows each heartbeat with its map. Any map stands for the positions that were announced before it. Neighbours' links play no part in the state, except that
a neighbour can prove this train's disk old.

**Deltas only.** A source makes no snapshot or estimate for a neighbour, and a requester takes none. A fetcher tells its depot how many trains follow it, and its delta is weighed against
that many more compacted transfers.

**What is safe.** A neighbour's confirmation satisfies `wait_for=peer` and nothing else. A train with `--neighbour` drops from its log only what some depot is known to hold. It learns that from
its depot's maps and confirmations, and from its parent's word, so that the log of a follower with no depot stays bounded. That word is never used to leave anything out of an upload. Writes that no
depot is known to hold do not wait for the depot's turn.

**Trust.** A peer that was dialled as a neighbour, or that dialled a train with `--neighbour`, must be a train. Neighbours never pool memberships. Each must already have joined a fleet through
a depot, and they must share an authority, a fleet name or a depot.
