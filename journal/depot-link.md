# Scheduling a depot's link

**The problem.** Every early run gave a depot a link without limit. With 500 Mbit/s for all its trains, `0424b4a` served 39 returning trains at once: the median took 72 s and the last 83.
Thirteen took their share for a slow link of their own, switched to compacted, and were no quicker for it. A second depot had room for half of that time, and nobody went there.

[docs/depot-link.md](../docs/depot-link.md) describes what was built, and [the benchmarks' history](benchmark-history.md#when-the-depots-link-is-the-narrow-one) has the runs. This page says why, and what went wrong.

An earlier set of runs, in the simulator and on real machines, guided the commits from `0f49df1` to `62efa03`. **Its figures were not kept.** Everything here was measured again afterwards.

## Which backlog goes first?

Five rules were built, and `1711204` has them all, with the driver `lab/StormComparison.java`. `bedd827` removed the losers. To repeat the comparison, compile that driver and the test class `Storm`
against the jars of `1711204`, and run it with `-Dtideline.rule=RULE -Dseed=7100` and the arguments `one,two,evening,mixed,slow 5`.

It simulates 39 trains with a 250th of the bytes, and no uploads. Each cell is in seconds to current, and is the mean over five seeds.

| case | figure | `equal` shares | plain `queue` | `shortest` first | size less a `linear` credit for age | size divided by age (`aged`, chosen) |
|---|---|---|---|---|---|---|
| `one`: equal gaps, back within 10 s | median | 69.1 | 38.2 | 38.3 | 38.2 | 38.2 |
| | worst | 70.4 | 71.3 | 71.7 | 71.3 | 71.3 |
| `two`: the same, with an idle second depot | median | 69.3 | 19.5 | 19.5 | 19.5 | 19.5 |
| | worst | 70.5 | 32.2 | 32.2 | 32.2 | 32.2 |
| `mixed`: gaps of 2 to 26 minutes, back within 10 s | median | 78.7 | 53.5 | 34.2 | 35.1 | 32.7 |
| | worst | 105.2 | 106.0 | 107.9 | 106.8 | 107.7 |
| `evening`: gaps of 5 to 65 minutes, back within 250 s | median | 37.3 | 38.9 | 34.1 | 36.0 | 35.6 |
| | worst | 96.6 | 82.2 | 101.9 | 87.2 | 85.9 |
| `slow`: a quarter are on slow links | median | 56.2 | 40.4 | 39.2 | 39.7 | 39.3 |
| | worst | 79.8 | 133.0 | 134.8 | 133.9 | 135.3 |

- **Having a queue at all is most of the gain.** It nearly halves the median and costs the last train a second. It also tells a train how long it will wait, without which none would move to the other depot.
- **A plain queue loses when gaps differ,** since a short gap waits behind long ones.
- **Shortest first loses when trains keep coming.** The longest gap is passed over, and takes 1.24 times as long as in a plain queue. With ageing that is 1.05.
- **The two ways of ageing cannot be told apart** with five seeds. Dividing needs one constant, where the credit also needs a scale of bytes.
- **Every queue loses for slow trains.** They would take almost nothing from the link if they started at once, but the depot cannot know that until it has served them. We left that as a limit.

On real processes, in the evening return at a tenth of its size, the chosen rule's worst was 78 s and a plain queue's 88. That is one run of each, and the simulator expects the opposite order, so we read it only as "no worse".

## How many at once?

The depot runs a multiple of the number of backlogs that just fills its link. The same commit takes that multiple as `-Dtideline.gain`.

| | 1.0 | 1.4 (chosen) | 2.0 | 3.0 |
|---|---|---|---|---|
| `one`, median | 39.2 | 38.2 | 40.6 | 41.0 |
| `one`, worst | 77.4 | 71.3 | 70.3 | 70.5 |
| `slow`, worst | 195.1 | 135.3 | 132.5 | 130.0 |
| `halved` (the link loses half its rate), median | 53.4 | 53.0 | 53.0 | 64.3 |
| `halved`, most trains wrongly compacted in a run | 0 | 0 | 1 | 11 |

With no surplus the link stands partly idle. With too much, each train's share is so small that it passes for a slow link.

## Telling a share from a slow link

This was the hard part. A train can measure only the rate that it gets, and the depot must judge whether that is the train's own limit. If it is wrong one way, load causes a compacted transfer. If it is wrong the other way, a train on a weak radio waits for minutes.
Three faults were found after `62efa03`, and each now has a case in `DepotLinkTest` that fails without its mend.

| how we knew | the fault | the mend |
|---|---|---|
| A review, in the simulator: a slow train took 541 s in place of 80. | Any four lagging live streams counted as a crowd that fills the link, even on weak links of their own. Nobody was then compacted. | `a57a96e`: they count only if they outnumber those that keep up, or carry half of the peak rate. |
| A connected train came compacted, with 22 s to go, in `shared-uplink-slow.rig`. | Its "gap" counted all that its live stream had ever brought, so it always passed 45 s. | `ab1e470`: a gap begins when the stream falls behind. |
| One train came compacted after twenty minutes out, "at 10.4 Mbit/s", while the depot was sending it 59. | It had run for some moments beside 39 lagging streams, and then waited for most of a minute. A train measures only while bytes arrive, so it still reported that old share. | `cedd3f9`: after any wait, a backlog runs for five seconds before its rate is believed. |

For the last, we first doubted only backlogs that had been seen running beside a crowd. The new test still failed, and so we dropped the condition.

**A fourth took three tries.** With all three mends, a connected train came compacted in `shared-uplink-stated.rig`, "at 1.3 Mbit/s", which is just a 39th of its depot's link. We guessed that it was still reporting an old share, and had the depot
prefer what it was really delivering. The next run did the same again, and this time we had its logs. The train was the last of 39 that had fallen behind together, and the depot's ten seconds of doubt had run out.
Its gap was made by load, so now a live stream is not compacted within five minutes of such a crowd.
The third run did it yet again, to a train that had become `current` a tenth of a second before, with 2,187 writes to go. The depot had believed the train's own figure for what was left, although it had sent it all, and had so
forgotten that this was a live stream. It now refuses a live stream that it has nothing queued for. In the one run since, at `2883e40`, nobody came compacted and no link fell silent: the median took 40.7 s and the worst 73.9, on ten cores of a busy machine.
One clean run is weak evidence against a fault that struck one train in 39. That mend's test holds the train's question back until the depot has sent everything.

### Two slow trains that passed for a crowd

The independent check found the opposite fault: two trains on 2 Mbit/s links of their own were not compacted, in four runs of six. We blamed a proxy's first burst, and a peak rate that counts bytes which a socket has only swallowed.
**Both guesses missed the cause.** The proxy passes 32 KB at a time, so half a second brings three, four or five pieces, and a steady link reads a quarter high or low. The uncrowded rate kept a high reading, any low one then looked like a crowd, and each such period began ten more seconds of doubt.
TLS's records of 16 KB would do the same on a real link. The simulator showed it in 16 seeds of 24, once its link was slow enough for reports to come in lumps.

We thought of averaging over more periods, which would slow the start of every storm, and of probing whenever a train asks, which idles the link. Timing each rate from one report to another removes the noise at its source, and no seed of 24 fails.

The same run estimated a compacted transfer at 3 s that would have taken 58. The estimate sampled the start of each range of keys, but the ranges came from the files, and so all the new, unflushed rows lay unsampled at the end of one. Ranges now divide those rows too.

### Slow trains at the head of the queue

A slow train that is served first is the fastest that the depot knows, and so counts as a whole transfer. It kept that weight while it was stopped, and got it back with each new stream. These are 96 seeds of `DepotLinkTest`'s case with five slow trains among twenty.

| | seeds in which a fast train took over 34 s | the last fast train, median | the same, worst |
|---|---|---|---|
| before | 18 | 32.6 | 52.1 |
| a new stream keeps the weight | 15 | | |
| and one that is stopped is weighed again by its last whole period (kept) | 10 | 32.2 | 44.4 |

The link alone needs about 29 s. One more change was tried and dropped: distrusting an uncrowded rate that transfers had passed since its last test did not mend the one seed that it was meant for.

## Moving to a depot that has nothing

The same review found a broken promise. Two depots that were parted from a third, but saw each other, were both `current`. Having nothing to send, they quoted no wait. Thirteen of twenty trains left the only depot that had their backlog, and said `current` without it.
Since `a57a96e` the enquiry names a map that the train's own depot has announced, and only a depot that holds it answers. It is the earliest map that the train has yet to meet, because the latest is often too fresh for any other depot to have.

## What the real runs showed that the simulator had not

**Connected trains lag for longer than before:** a p99 of 36 s, against 14.5. The uploads of the returning trains are now all in within four seconds, and each of the other depot's 39 trains must be sent all of them before any newer write. That is 37 s of its link.
Before, the uploads probably trickled in, with live writes between them. We have not confirmed that.

**A full link could still silence a connection.** In three runs, three connected trains got no byte for ten seconds while 39 lagging streams shared the link, and had to link again. [See below](#why-a-full-link-fell-silent).

**Uncapped depots queue trains.** In `storm-240.rig`, 21 of 70 trains were queued and moved, and the storm was slower than before. The machines were 68% busy, and when more transfers start on busy machines, each slows down just as it would on a full link.

To test that guess we ran three commits in turn on each of two sets of seven 6-core machines, in opposite orders. The scenario was `storm-240.rig` at a third of its size: 78 trains, of which 39 return within 30 s after 260 s out.
In the third, a train says in each `Arrived` whether messages are waiting for its log. If a third of those that are being served say so, the link cannot be what holds them back, and the depot lets half as many again run.

| seconds to current | first set, median | first set, worst | second set, median | second set, worst |
|---|---|---|---|---|
| `0424b4a`, with no scheduling | 4.1 | 7.8 | 5.4 | 12.8 |
| `7765567`, as above | 6.7 | 15.9 | 5.6 | 14.0 |
| that, with trains that say when they are busy (kept) | 4.5 | 11.8 | 5.7 | 9.0 |

So the loss was real, and most of it is gone: the medians are 8% above the old ones, and the worst is once better and once worse. The capped rows have not been run again on real machines since this change.

### Why a full link fell silent

The rig's proxies lose no packets, so we put a depot and 39 connected trains in network namespaces, with a router between them whose queue was the kernel's `tbf`. The depot then took one burst of random values, enough for 38 s of its link.
The machine was busy with other work.

| packets | link | queue | packets lost | links that fell silent | with retransmissions at most a second apart |
|---|---|---|---|---|---|
| 1,500 bytes | 50 Mbit/s | 20 ms | 4% | 0 | not run |
| 60 KB, as on the machines above | 500 Mbit/s | 50 ms | 31% | 0 | not run |
| 60 KB | 500 Mbit/s | 10 ms | 53% | 17, 14, 10 | 0, 1, 0 |

BBR keeps at least four packets in flight, so 39 connections overrun any queue that holds fewer than 156. TCP doubles its wait after each loss, and five in a row make ten seconds. Bounding that wait takes one socket option, and suits a radio that fades too.
The last train had the burst after 38.5, 39.9 and 39.3 s without the bound, and after 43.8, 38.7 and **64.9** with it. A starved connection is no longer replaced by a fresh one, which may be the reason.

We had meant to let lagging streams through a few at a time, and did not build it. Those that had their turn would go on taking live writes, so by calculation the last would lag for 48 s in place of 37. Shorter turns would leave nothing for the estimator to measure.
The kernel's pacing mended it in the end: see [C33](bugs/C33-full-link-falls-silent.md).

### The yard

With the 39 trains as neighbours, 267 MB crossed their depot's link in the storm, in place of 4,041. But the worst train took 65 s, as long as without neighbours.
The fetcher was current after 20 s, and most of the others within 45 s of the first return. The last seven were slower by 20 s. Two of them were on the one machine that stayed full throughout, and at least two more followed one of those.

Twice, the fetcher's children all left it together, because it "can no longer serve". Its machine was full, and we suppose that it had logged nothing for three seconds. The orphans then all saw the same parent with room, and 25 of them opened streams from it within a tenth of a second.
The tree settled within seconds each time. A parent that served only the children that it has taken on would avoid that rush. Trains with four cores each may never meet it, but we have not shown that.

## At a tenth of the rates

We had always run the small scenarios on machines whose cores were full, and had put their poor results down to that. On 14 cores that were half idle, they were still poor.
The rates are a tenth, but a message is still a megabyte. So this is also what a real depot with 50 Mbit/s would do. Each row is one run, with TLS and a fresh seed.

| scenario | commit | seconds to current, median | worst | came compacted | own writes safe, worst |
|---|---|---|---|---|---|
| twenty minutes out | `67d9527` | 117 | 166 | **6** | 18.0 |
| twenty minutes out | `ef14152` | 134 | 162 | **3** | 34.0 |
| the link halved | `ef14152` | 71 | 95 | 0 | 19.8 |
| a quarter on slow links: the other 29, by their logs | `ef14152` | 31 | 33 | 0 | |
| the ten slow ones, whose links need about 250 s | `ef14152` | 251 | 415 | 1 | 110 |

**The first six** had moved to the second depot, and run beside its 39 lagging streams. A stream leaves the schedule once it is within 100,000 writes of the end, which at that rate is long before it stops filling the link. So the depot saw no crowd.
We first added the time that the crowd's bytes would take to drain, and then a probe when the crowd ends. Neither passed the new tests. What did was to count streams whose confirmations are late, scheduled or not, and to stay in doubt while the link stays as full as the crowd had left it.

**The next three** were at the first depot, where 20 trains were running at a time in place of five. We guessed that probes were too short for such large messages, and the simulator, given larger messages, showed nothing wrong.
So we logged the estimator twice a second in real processes, after five minutes out. Both runs showed the same two faults, and neither was the probe.

1. Trains that start cold say that they are busy, and the depot let half as many again run each period, up to 30, on a link that was already full.
2. Those all reached their last two megabytes together, and left the schedule. Their bytes still filled the link but were no longer counted, so the link seemed to have room, and the uncrowded rate fell from 15 Mbit/s to 2 or 3. From then on a share passed for a train's own link.

`c18ee21` has three mends, two of them behind switches.

| five minutes out | seconds to current, median | worst | own writes safe, worst | the uncrowded rate while trains waited, Mbit/s |
|---|---|---|---|---|
| before, two runs | 40.7 / 34.4 | 47.6 / 40.6 | 18.2 / 19.9 | fell to 3.4 / 2.2 |
| **tails go on being measured, and busy trains get room only while each has half the uncrowded rate (kept)** | 30.2 | 35.5 | 3.3 | 14.9, and 5.7 at the very end |
| that, and tails take room as well | 31.3 | 36.4 | 28.6 | fell to 9.8 |

In the simulator, over 15 seeds of nine cases, the kept mends change no mean by over 4 s, and letting tails take room adds one or two seconds. **No test holds the kept mends,** since the simulator does not show the faults.

With them, at `9807006`, twenty minutes out took 107 s at the median and 173 at worst, and **no train came compacted**. That is one run. The slowest train's own writes took 25 s to be safe, and we have not found why.

At `3513d09` the halved link took 81 s at the median and 107 at worst, with none compacted. That is no better than before, but the machine was busier, and these trains were using 60 to 90% of their cores.
Thirteen neighbours (`shared-uplink-yard-small.rig`) took 8.8 s at the median and 13.4 at worst, and their own writes were safe within 10.5 s. A yard of 39 needs more sockets than one rig process may have.

### The dip as a backlog ends

The independent check then failed at 8 Mbit/s: of six trains, two went first and the other four all together. A train stops reporting once it has its backlog, so its last bytes are never counted. The total dipped for a second, the link seemed to have room,
and the share of that moment became the uncrowded rate. It now cannot fall while a backlog is ending, or for two seconds after.

| six runs at once, on six cores | the third train is current after, s | runs that pass the check |
|---|---|---|
| before | 72 / 53 / 50 / 68 / 53 / 52 | 1 |
| after (`321bf56`) | 50 / 51 / 49 / 53 / 50 / 50 | 6 |

In three of the runs before, the last train took only 55 to 58 s, where all the others took about 80. We did not find out why, and the check, which compares the third train with the last, failed those too.

## Faults that only other seeds showed

At 85565ec five cases of `DepotLinkTest` and `SlowDepotTest` failed on 1 to 7 seeds of 48, so any change to `sync` could turn the suite red. Each was traced, period by period.

| the fault | the mend |
|---|---|
| One fast train and a few slow ones filled all the places, and a third of the link, for 15 s. A slow one was weighed against a quarter of the best rate, so it counted four times too much. | It is weighed against the fastest that runs. Its rate is kept, and not its weight, so a fast newcomer changes all the weights at once. |
| Slow trains at the edge of the room were stopped and started, and so never ran for the five seconds after which they may be compacted. | One that weighs less than 0.15 always runs. |
| The last train or two started when all the others were ending, and ran alone. | A backlog starts once it is more than its share of all that is left. |
| The wait that was quoted to the last train was 4 s too long, with 6 allowed. | It allows for those that will run beside it, and not for those that run now. |
| A train was compacted for a share that it had had two seconds before. | Its own link is taken to carry at least what it has just been delivered. |
| A slow depot took the moment in which a message was on its way for a stall of the peer's. | A period counts as the depot's fault if either end of it does. |

The special limit on backlogs beside a crowd of lagging streams, which had caused C3, is gone. The estimate alone now lets about 0.4 of a backlog run for each such stream, by calculation, where the limit allowed a sixth.

| simulated seconds, median and worst | before | after |
|---|---|---|
| the last of twenty equal trains (48 and 100 seeds; the limit is 40) | 38.7, 40.4 | 38.6, 39.5 |
| their mean (25) | 23.9, 24.6 | 24.1, 24.8 |
| the last fast train, beside five slow ones (48 and 30 seeds; 34) | 32.2, 42.6 | 31.5, 32.8 |
| a healthy train that needs 6 s, among 3 to 35 weak ones of mixed and fading rates (60 and 40 seeds) | 11.1, 36.1 | 6.3, 11.4 |

With one to six idle tasks added to `Replica.start`, all six builds of cc322db8 passed the 1,054 tests of the simulator.

The last two rows were measured a few small changes before the end. The trial turns stay, since they are what does not depend on any estimate.
