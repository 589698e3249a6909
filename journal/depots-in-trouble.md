# Depots in trouble, and room to grow

## The problem

[Far links and stragglers](far-links.md) ended the collapse of 60 depots, and left four questions:

1. A healthy storm of 2,400 had about 1,900 log lines on stragglers, and a rolling upgrade named nearly every depot.
2. Nobody had seen 60 depots recover from an overload of 30 s.
3. Fleets of 120 and 250 depots never finished linking in `simulate load`.
4. A calm depot took 0.46 core, against a target of 0.25.

Every figure here is from one run, on four cores of a machine whose load was two to nine times its cores. Counts from runs without `--slowness` repeat exactly. Processor times were up to half as much again as on a quiet machine.

## Needless stragglers

One late heartbeat made a depot slow for 30 s, and a slow depot became a straggler at once. A round trip includes both loops, so a pause of half a second at either end was enough. A depot's own pause also passed the test against the median, since it delays fewer than half of the heartbeats. Each such verdict moved the tree as well.

`simulate load` now has the fault `hiccup`, which reproduces this. These runs had 24 depots for a minute, and each paused for 0.7 s about every 15 s. We have no record of the real fleet's pauses, so that they were its cause is an inference.

| | changes to lists of stragglers | worst lag | streams restarted |
|---|---|---|---|
| before | 324 | 2.8 s | about 0.1 a second at each depot |
| after | 0 | 2.0 s | none |

Two rules changed. We did not measure them apart.

- **Lateness must last** for half of the last 5 s. Waiting that long could name a depot after its writes had become targets, so a depot is also slow at once if it is late within a second of a deadline.
- **A slow depot is a straggler only when it is about to hold this one up.** Until then it is merely a leaf of the tree, and `current` still covers its writes.

We rejected wider margins unbuilt. They would miss a relay that is always 0.5 s late, and still be fooled by a longer pause.

## A depot that is late with its writes

The fault `read` delays a depot's lanes and leaves its loop alone. Its heartbeats are then punctual, so its far peers see only that its shares do not arrive, and all of them grafted it. Each graft is a stream both ways, and asks for the late depot's one catch-up permit. The grafts brought duplicates, were pruned, and were made again. That fits the two real depots that heard 719 and 1,496 verdicts, one of them from 55 depots.

Now three of its far peers may graft it, and one more for each 3 s. With 24 depots and reads of 3 s, verdicts fell from 0.4 a second at each depot to 0.2 or fewer. The permit itself is unchanged.

**Such a depot still holds the others up.** They were `current` for 83 to 94% of the time before, and for 77 to 99% after. It would have to call itself slow, which would widen what `current` may leave out, so we did not build that.

One depot that had long been a straggler once [missed the minute](fleet-with-scopes.md). Its lanes were full of filtering, so this may have been the cause. We could not reproduce a miss: with either build, the late depot's writes were everywhere within 12 s of the last one.

## Recovery

These runs are `simulate load --slowness=8 --faults=slow:all:4:34:8`, with 60 depots and 2,400 writers. Loops are eight times slower than this machine's throughout, which is about twice as slow as a real depot's with 39 trains. For 30 s they are eight times slower again.

| build | all `current`, after the overload's end | peak of messages a second (calm is 164) | of those, relayed targets |
|---|---|---|---|
| before | not after 30 s, with every loop full | 688 | 533 |
| cheaper filing, and no targets on far links to a peer that is behind | not after 22 s | 773 | 523 |
| also no silences to other trees while behind, and paced targets | **within 14 s** | 254 | 50 |

The overload fed itself in two ways.

**Closed clocks made every comparison of maps slow.** One question about a clock with a successor made a `CausalContext` file all 2,400 heads in queues. That was about a third of the harness's time in a recovery of 40 depots. It now files only that writer's clocks. A calm fleet in which some replica has restarted should gain too, but we did not measure that.

**Silences split the tree, and links between trees are near.** Each depot then told all the others whom it had stopped hearing, and each of them relayed those depots' targets. Our wrong guess was that lost links were the cause. The second row answered only that, and it recovered with 40 depots. But with 60 the flood began before any link was lost.

A depot that is behind gains nothing from more targets until it is about to be `current`. So it reports no silences on links without a stream, and its peers there send it targets only every 4 s, or never if they share its tree. At first they sent the rest once it said `current`, which it could then do falsely ([N841](bugs/N841-current-for-a-round-trip-before-a-relayed-target.md)). Now [it asks for them before it does](held-targets.md).

We rejected relaying nothing on links between trees, since only they carry a target along a chain of depots.

**Twelve real depots** passed `check-bad-depots` in one run of all five phases, which began on release 0.4.0.

| phase | result |
|---|---|
| rolling upgrade | Six depots were named stragglers, each by one to four others. For five of them, that began within 10 s of their restart. |
| calm | None was named. |
| one starved, one frozen and one flapping | Only those three were named. Other depots' trains were `current` 97% of the time, and the longest lapse was 2.1 s. |
| all starved for 30 s | All were `current` 1.4 s after it ended. |
| one killed | No other train left `current`. |

## Founding

When all depots start together, each has a new entry in the roster, so nearly every bucket differs and every link carried most of the roster. While depots' entries are changing, a depot now begins one comparison in 0.4 s. It still answers at once, which is all that a depot of release 0.4.0 needs. The tree's links, and a depot that is restoring, do not wait.

With 40 depots and 400 writers, linking costs a depot about 290 KB, where it cost 800. `ControlPlaneLoadTest` guards that count.

A larger run then spent about half of its time in `FullMesh`, which read every peer's list again whenever one changed. It now reads only that one. No test guards this, since the harness counts no such reading.

## Room to grow

**In the calm, 250 depots with 10,000 writers stay `current`, with the median loop at 13% of a core.** That is one run of 6 s. The harness holds the whole fleet in one process, and the last row needed a larger heap than the others' 11 GB, so it had 60. Every depot keeps each other depot's list of links, its entry and its report, so the harness's memory grows with the cube of their number.

| depots | writers | linking: a depot's loop, and its bytes | calm: the loop, and messages a second |
|---|---|---|---|
| 60 | 2,400 | 0.2 s, 0.7 MB | 4%, 164 |
| 120 | 4,800 | linked | 4 to 5%, 277 to 328 |
| 120 | 10,000 | 0.6 s, 2.8 MB | 6 to 7%, 265 to 356 |
| 200 | 10,000 | 1.1 s, 6.2 MB | The heap ran out in the first 2 s of writes. |
| 250 | 10,000 | 2.3 s, 9.1 MB | 13%, 611 to 627, after 16% and 652 in the first 2 s |

All replicas were `current` in every sample of the runs that finished, which cover only 4 to 6 s each. The target for a loop is 20%. Among 250, the depot with real trains took 15 to 18%, after 23% in the first 2 s. The harness has no sockets, and the real depot below spends 13% on its loop with 39 trains and two peers. Messages in trouble were counted only with 40 and 60 depots, where they peaked at 2.7 and 1.5 times the calm.

The last row is `simulate load --depots=250 --writers=10000 --seconds=6 --every=2 --parallel` at 7706efa0. No fault has been tried at that size. Two things still look too large for that size. Links that are near for a few seconds after a start each send fingerprints of all heads. And each depot's report lists all the others.

## The calm cost

[The throwaway benchmark](attempts/crowd-bench.patch), with three real depots and 39 stand-in trains at a leaf, took 0.44 core at 30,000 writes a second. That is close to the real fleet's 0.46. These are shares of its profile, without the compilers.

| work | share | its largest parts |
|---|---|---|
| the loop | 29% | sleeping and waking 3.5, taking trains' uploads 4.5, answering their offers 2.7, sending batches 2.4, other visits to links about 4 |
| sockets | 23% | TLS 6, sending 4.6, waiting 4, receiving 1.8 |
| the live lane | 14% | joining the broadcast 7.5, verifying 3.6, `BlockPacker` for the parent 1.5 |
| commits | 15% | about half is syncs |
| repacking the log | 10% | |
| applying, scrubbing and the collector | 8% | |

**The target of 0.25 is missed, and no single change would come near it.** Half of the cost is about 1,500 small messages a second, each of which wakes two threads. We expected `BlockPacker` to be large, but 45 of 60 depots are leaves, where it is not.

| option | gain | verdict |
|---|---|---|
| Trains upload every 200 ms in place of 40. | 0.025 core, in three alternating pairs of 10 s on stand-ins | Dropped. It delays a train's writes by up to 160 ms. |
| Socket threads nap between polls. | About 0.015 core, by estimate | Not built. It delays `wait_for=peer`. |
| A depot redials each peer every 3 minutes at 60 depots, where it did every 30 s. | By calculation, 0.7 TLS handshakes a second in place of 4. Not timed. | Built. |

What might reach the target is fewer and larger batches, and packing each write once for both the broadcast and the log.
