# Trains that serve trains

**The problem.** A train's live stream is 3 Mbit/s. Twelve trains in a yard behind one 50 Mbit/s link use three quarters of it just to stay current, and after ten
minutes out they fetch the same 170 MB twelve times. Two trains side by side in a tunnel cannot see each other's defects at all.

[docs/neighbours.md](../docs/neighbours.md) describes what was built. This page says why.

## Which way do a follower's writes go?

Our first plan had each follower download from the fetcher, and upload over its own link to the depot. We dropped it on paper, in favour of one two-way stream for each train:

| | uploads over each train's own link | uploads along the tree (chosen) |
|---|---|---|
| echo | A follower cannot tell that its depot has what the fetcher brought until the next map, so every upload must trail the log by a second. | None: a stream never sends back what it brought. |
| neighbours' writes | Each train finds the other eleven's writes missing at the depot, and uploads them too: 144 copies for 12 trains. | Once. |
| the protocol | Each direction must be wanted separately. | Streams stay as they are. |
| causal order in a beat | The depot no longer knows an upload's causes. | As before, a train sends all that its depot is not known to hold. |
| a stuck parent | Delays downloads only. | Delays uploads too, until it is noticed. |

The last row is the price, and is why a follower watches its depot's maps for its own writes.

## Other choices

These too were settled by arithmetic, and only the winner was built.

| choice | what lost | why |
|---|---|---|
| A tree with three children to a parent | All follow the fetcher | 38 backlogs are 6.5 GB, or 52 s through its 1 Gbit/s port. |
| Paths, as in BGP | The depots' heap over sorted names | A yard's members change all the time, and need not all reach each other. Each arrival would reshuffle the heap. |
| The root with the least backlog | The first by name | A current train would become `catching-up` because one that had been away for hours sorted first. |
| Only roots compete | Any train may challenge the fetcher | A follower trails its fetcher by moments, so the two would swap places whenever the backlog halved. |
| Neighbours may use different depots | One tree for each depot | It needs no check against the depot's maps, but a terminus would fetch everything once for each home depot. |
| JmDNS | JGroups | We need only addresses, and DNS-SD can be inspected with standard tools. JmDNS asks only when a listener is added, so we add ours again every three seconds. It was later [replaced](bugs/S4-stranger-multicast-dns-kills-a-train.md). |

## What the review found

A second model attacked the written design against the code, before it was built. It found no way to lose a write or bring a deleted one back, and nine other faults.

| finding | what we did |
|---|---|
| A fetcher on a slow radio always has a backlog, so its followers would wait for it for ever. | One child at a time tries its own link (`OwnLinkTrial`). |
| A child with one write that its parent lacks would wait for the parent's turn, for the whole of its backlog, and its own writes with it. | Neighbours' streams take no turn. At the depot, an upload needs one only for a large backlog that another depot holds. |
| The depot would graft a follower's standby link after a second, which starts both directions. | It never grafts a follower. |
| The depot could decide on compacting before the followers had attached. | It decides after 1.5 s at the soonest. A train that began a compacted transfer on a link under 15 s old gives it up for a neighbour's delta. |
| Word of what depots hold flowed only down the tree, so a root with no depot would fill its disk. | It flows both ways. We did not save it in the memo as they proposed: see [the limits](../docs/limits.md#neighbours). |
| The check on uploads could be satisfied by other trains' writes. | It counts only the train's own. |
| A map that replaced a position would grant it a fresh grace, and so a false `current`. | Positions keep their deadlines, and a map only crosses them off. |
| A live root's backlog swings with each beat, so ranks would flap. | Under 100,000 writes counts as none. |
| A compacted install could strand a neighbour's writes below the cutoff. | It waits until a depot holds all that the train came back with. |

Two smaller points were left. A train does not count the writes that it carries for others. And one that a neighbour shows to have an old disk stays `restoring` only until its depot has vouched for it, which may be at once.

## What the simulator found

- **Trains that all needed snapshots followed each other for ever.** One went to the depot, was offered a snapshot, and so stopped offering a path. It then gave up its snapshot to follow
  the next, which did the same. Now such a train gives up its depot only for a root that has its delta already.
- **A window of 5 ms in which any train could say `current` at a restoring depot.** It had always been there, between the depot's first heartbeat and the train's asking for the stream. The check
  saw it once it stopped excusing links on standby.
- **A third of a short backlog was sent again when the fetcher stalled.** The sender's window doubled until confirmations took a second, and so overshot to two. It now grows by less as it nears that mark.
- **Trees rearranged themselves 15 s into a quiet spell,** when a stale "needs a snapshot" from the handshake ran out.
- **A follower tried its own link the moment that it came back,** because the timer for that had been running in the tunnel.

## What an attack on the finished code found

A third model, with the source in hand, looked only where neighbours meet something else. It lost no write, and confirmed six faults.

| fault | what we did |
|---|---|
| A stranger's flood of multicast DNS ran a train out of memory in 90 s, because JmDNS caches all that it hears. | It reads 200 packets a second at most, and is replaced when it has cached 4,000 records. |
| While a fetcher's upload was stuck, its followers checked nothing, and were cut off for as long as that lasted: 400 s and counting. | A backlog of uploads no longer suspends the check on downloads. |
| A train with a good link took 221 s over a weak one to a current neighbour, against 10 s alone. Only the fetcher's first child ever tried its own link. | So does any child with a slow backlog on the link to its parent. |
| Behind a fetcher's slow radio, the only copies of 4,000 writes took 250 s to reach the depot. | Trials measure uploads too. |
| A train of protocol version 2 was offered a whole snapshot, which it cannot apply, if the reclaimed map moved between its verdict and its scan. | The sender checks again as it begins. |
| A train that is restarted without `--neighbour` drops from its log the writes that it carries. | Left as [a limit](../docs/limits.md#neighbours). It costs a snapshot, and no data. |

Mending the third showed a seventh: a trial's count was reset at every tick, so it judged the link by its last half second, or by no time at all.

Our wrong assumption behind three of them was that a backlog in the tree is always moving, and always at the root.

## What we measured

[The benchmarks' history](benchmark-history.md#neighbours) has the tables. Each case was run once, at `d33a891` unless it says otherwise.

| case | twelve neighbours | one train alone |
|---|---|---|
| ten minutes out, in seconds | 32.2 | 28.8 |
| 30 minutes out, in seconds | 90.9 | 85.9 |
| the fetcher leaves, in seconds | 34.1 | |
| the fetcher stalls, in seconds | 33.0 | |

An earlier run, whose figures were not kept, suggested that twelve trains at the full rate would starve of cores on one machine, so we planned to report a run at a tenth of the size. That turned out to be needless. With 32 cores
the yard's link is still the limit, though the machine's load average reached 31 in the longest run. The small run was also the less faithful one: heartbeats, maps and the crews' own writes do not shrink with the rate,
so staying current took 0.81 Mbit/s where a tenth of the full-size figure is 0.36.

## The planted bugs

Each trap of the design is a patch in `lab/planted`, 18 in all, and `bin/plant-bugs` caught 17 at `adbd182`. The one that it missed, in 1,000 random seeds, lets a train follow a neighbour whose log does not cover its gap.
In those seeds it lost nothing and gave no wrong answer. `FetcherTest` does fail with it, on two of its three seeds for replacing a slow fetcher, so the patch now names that test.
A case that asserts the rule itself would be better, and is not written.

## A busy yard

With 39 neighbours on full machines, [the worst train took 65 s](depot-link.md#the-yard). The logs showed a rush, an abandoned fetcher and trains held back by a slow one. A later attack added a fourth fault.
`BusyYardTest` has a case for each, and we ran them with the mends taken out.

| fault | cause | mend | without the mend |
|---|---|---|---|
| 25 orphans opened streams from one parent. | Asking for a stream was how a child made itself known. | It names its parent first, and asks once it is taken on. | All 12 of a crowd ask, against 4 at most. |
| A busy fetcher's children left it. | Three seconds' wait on *any* stream counted as a hang, even on a child's upload. | An upload counts only if nothing else is logged either. | Its children leave in 3 seeds of 3. |
| A slow train held back those below it. | Nothing compared a parent with the other neighbours. | A child that keeps up with its parent, and is still 4.5 s behind another train, moves. | Others are still behind in 2 seeds of 3. |
| A few large writes broke up a yard. | A backlog was counted in writes, so followers gave up on a message that took over 3 s. | A message that takes over a second counts as a backlog. | The depot sends the write 4 times, against once. |

None needed a new message. We settled the alternatives on paper.

| option | why it lost |
|---|---|
| The parent refuses a fourth child. | A train that can reach only that parent would get nothing. The child knows whether it has anywhere else to go. |
| A train that lags says that it has no room. | When a yard returns, all lag. Each level of the tree would wait for the one above to finish. |
| A busy fetcher gets longer than 3 s. | Its children get nothing meanwhile, and must go on within 5 s. |
| A child stays with a stalled parent while it still has a backlog to take from it. | It would go on offering that parent's path, so its orphaned siblings would join it and nobody would go to the depot. |

So the second mend is only a part. We do not know which stream had stalled in that run. If it was the depot's, the children would leave again, though without the rush.
