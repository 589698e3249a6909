# Far links, shares and stragglers

## The problem

Release 0.4.0 collapsed with 60 depots and 2,340 trains. All depots left `current` within 8 s of the first write, and none came back. Profiles and `tideline simulate load` showed these causes in the code that decides the state:

1. A depot that was behind looked at every target on every link in each turn, with a linear search.
2. A depot that missed a peer for 2.5 s told all 59 others, who then relayed that peer's targets to it. Each depot sent about 300 targets a second.
3. Lags echoed. After a milder overload the median depot had no target, yet each waited on another's relayed lag.
4. Each of 59 targets was a whole map, so a save had up to 1.3 MB of them.
5. One slow depot was worse than a dead one, since everybody waited for what it announced.

[The protocol](../docs/protocol.md#large-fleets) gives the rules that answer these.

## What each change gained

The first table is from prototypes, each run once and alone, with about 20% of noise. It gives the milliseconds a second on the loop of a depot with 39 trains, first calm and then with 46 targets.

| change | calm | behind | other effect |
|---|---|---|---|
| none | 145 | 831 | It saved 9.9 MB/s while behind. |
| Index the targets, and skip those that have not changed. | 139 | 165 | With this alone, the fleet still collapsed. |
| Do not work out the state for each message while behind. | 123 | 956 | No gain was measurable, but see below. |
| Save many growing targets twice a second. | | | Saves fell from 13 to 4.7 MB/s. |
| Take no lags in a full mesh. | | | Without it, nobody was `current` 28 s after a stall. |
| Far links and shares, on top of all local fixes. | 68 | 99 | Saves fell to 1.0 MB/s, and the peak of messages in a stall from 830 to 260 a second. |
| Stragglers. | | | Beside a slow, a flapping and a slow-disk depot, other depots' trains went from never `current` to 99% of the time. |

We meant to drop the third row. But once the cubic work had gone, a profile of `load stall` gave 42% of the loop to working out the state for single messages. So it stayed, and now covers a `current` depot too: in a full mesh, a heartbeat publishes only its own link's deadline.

The finished code, with 60 depots in `load three`, kept every other depot and train `current` in every sample for the 28 s that we ran. A depot sent 150 to 190 messages a second. With 16 depots that were all overloaded for 16 s, messages rose from 61 to at most 78 a second, and all were `current` within 4 s of its end. `ControlPlaneLoadTest` holds smaller fleets to both results.

## Where the code departs from the prototype

- **A far link's maps still set deadlines.** The prototype ignored them. But a depot may be the only one to hold a dead depot's last writes, which are in no share. Such a map also becomes a target when there is no other, so that depots further down a chain hear of it. That costs one whole map in a save, where it used to cost 59, and the audits need no exception for far links.
- **A share has only the heads of the last 15 to 30 s,** and a link sends only those that have moved. Otherwise it would grow with every train that had ever called. The receiver adds them up.
- **What a straggler announces is put off, and not thrown away.** The same goes for its targets that others pass on. They count as soon as it recovers or the majority is lost.
- **A full mesh is judged by the peers' own lists of runs,** and not by the fleet view, which may be late. A straggler counts as linked for this. The prototype left `current` for a moment at times, probably while a slow depot's links ended one by one, and we have not seen that since.
- **Admitted parcels count towards a share, whoever brought them.** Parked parcels go only one hop between depots, so this can widen a share by a few neighbours' trains, and only while settling is late.

## What failed

- A peer that had named no runs counted as hearing only linked ones. Three of 200 seeds then showed a false `current` beside an older build.
- A depot that was remembered as slow became a straggler in the very step in which its link came up, so its backlog was not awaited. Three of 300 seeds showed that. It must now have given its first target on that link.
- The check that a healed fleet falls quiet failed on six of those seeds, because the tree moves back 30 s after a depot was last slow. In a large fleet that check now comes 30 s later.
- An idle depot's heartbeats can be 1.5 s apart, which counted as slow. The audit that no straggler is left at rest showed that.
- A tree was named by its root's name. Two machines of one name then rooted two trees that seemed to be one, so the links between them were far. In an idle fleet no change to the roster crossed, and a roll call was never answered. Two fresh seeds showed that, and a tree is now named by its root's run.
- The audits first took a replica's word for who was a straggler, which would excuse a bug that named a healthy depot. They now demand that the wire shows it to have been late.

Every third seed treats its fleet as large, however few depots it has. We also ran the scripted cases about states with every fleet counted as large. All but two passed. Both have a depot return with a backlog after 12 s, which makes it a straggler.

## `current` beside a slow relay

With the prototypes, 4 of 3,476 answers from real replicas said `current` without a healthy train's write that was over 7 s old. That run's record was not kept, so we could not trace those answers. We did reproduce the effect, with every audit passing.

The 5 s count from each announcement, and so start again at each hop. A depot may get a write 5.5 s late and still be `current`, and its train then has as long again. With a relay whose commits took 4 s, and a train that took 4 s to apply, the depot had the write after 2.3 s, and the train was `current` without it for 6.2 s. The bound is about 11 s. Shares keep it to these two hops, however deep the tree is.

Handing the depot's remaining grace on to its trains would close the gap. We did not try it, since every late write would then take the trains out of `current` for a moment.

After a stall of all depots, `simulate load stall --depots=30 --writers=1200 --slowness=16` showed replicas that said `current` without writes that were 8 to 18 s old. We first guessed that the writes were still queued outside their depot, but their age counts from its log. Three more runs printed each such sample. All were writes of the depot with the crowd, which recovers last, and the reader had named it a straggler. The one train among the readers gives no list, so for it we infer that. So this is the documented limit, and `stale-s` does not tell it from a bug.

## Options that we rejected

These are from reading.

- **Watermark writes,** as in Cure or CockroachDB's closed timestamps, would save a few hundred bytes a heartbeat. But trains that upload elsewhere cannot meet an unsettled watermark, and `accept-loss` can deliver a write without its past. GentleRain's single number would make everyone wait for the slowest depot.
- **HyParView or SWIM** adds a membership protocol and makes all news second-hand, which is where most of the state's bugs were. Far links are Plumtree's lazy links, made cheap.
- **Heartbeats off the loop** would keep a stalled depot announcing what it cannot deliver.
- **Counting only settled writes everywhere** left replicas `current` without writes that were 14 s old after a stall. So only stragglers are excused.

## What is left

- **A depot that dies while the fleet is behind holds everybody up.** What it announced has become a target by then, and a target never ends for slowness. In a run of 2,400 replicas on saturated machines there was no collapse, but the median depot was not `current` for 116 s. Half of the depots were already behind when one was killed for 90 s, and another had a full disk. We did not separate those causes.
- On those machines a depot had up to ten stragglers at once, and the list changed about 80 times at each depot. The margins for slowness may be too tight for a fleet in which many are a little late.
- While a restarted depot is linked to only some of the others, the mesh is not full and lags count again. That run showed 32 depots waiting on one relayed lag at such a moment.
- Each review still visits every link. A heap of deadlines, with far links visited only for their own messages, would be needed for about 250 depots.
- A depot whose own link is choked may name its parent as a straggler, since its confirmations come late. The alert gives the number of depots that agree.
- A train's status does not name its depot's stragglers.
