# The depot tree, and saying "current" down a chain

**The problem.** With 60 depots all streaming to each other, each write would arrive up to 59 times. Any connected set must
still converge, even if reachability is not transitive, and there is no leader.

| option | cost |
|---|---|
| Flood link states, and have everyone compute one spanning tree | exact, but each link change is 3,540 messages, and it needs sequence numbers and expiry |
| Elect a root, and join it by distance vector | needs a handshake to bound fan-out, and a cure for counting to infinity |
| Pure Plumtree: flood first, prune on duplicates | assumes small messages; here a "message" can be six hours of backlog, sent 59 times before the prune |
| A heap over the sorted names, repaired by graft and prune | chosen |

These were compared on paper. The heap costs no messages, cannot form a cycle, and is exact whenever all depots can reach
each other. Otherwise it may be a forest, and Plumtree's repair joins the pieces: a standby link whose announced writes have
not come in 2 s is grafted on. The price is that the loss of one depot shifts other depots' places in the heap, and each
shift is a new request (a few kilobytes, since maps travel as changes).

**Current, down a chain.** A train must not say `current` while its depot still lacks another depot's backlog. Passing on the
*state* would make the whole fleet say `catching-up` whenever one depot returned, because that depot's parent streams from
it too. Passing on the whole *target* is a map in every heartbeat. We pass on one write of the target. A depot that holds
it is not missing that backlog, and stops the word there.

Two details came from thinking through the end of a catch-up:

- When the depot finishes, what it has just caught up on is, to its trains, news of less than 5 s ago. They would say
  `current` with the backlog still in flight. So the first log position announced after a lack is due at once.
- A heartbeat can sit in a buffer while this process is paused. Each one therefore echoes the receiver's own clock, and
  the grace runs from when it was sent.

**A depot that is cut off for long.** If its log loses writes that no other depot has, the whole fleet is below *its*
cutoff, and snapshots spread from it to every replica. We first kept such writes for as long as there was room. That let one
absent depot of a pair pin the other's log for ever, although a replica that is merely away should pin nothing. They are now
kept for twice the retention.

**Our wrong guess: that late means broken.** In a storm of 240 replicas on saturated hosts, a depot that was only short of CPU
fell 2 s behind. Others grafted onto it, it fetched the same 1.3 million writes from three sources, and it gave or got some 25
verdicts in 45 s; one depot stayed 40 s behind. The repair was feeding the overload. Now a link is grafted only when *none* of
what it announced has arrived for a second (`StallDetector`), or after 15 s, and a stream that falls far behind takes the turn, so that no
second stream fetches its backlog.

**A heartbeat does not bypass TCP.** It is outside our window, but not ahead of a block that is already being sent. On a link
capped at 40 KB/s the independent check saw a train say `current` for the whole 15 s of a transfer: the announcement was behind
the data, and the data kept the link alive. Now a link that is still delivering, while its last heartbeat is old, counts as having
announced something. A link that is simply silent does not, or a depot would be catching up whenever a train entered a tunnel.
