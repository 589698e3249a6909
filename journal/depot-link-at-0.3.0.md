# A depot's own link, as built in release 0.3.0

This is the long form of [the manual's page](../docs/depot-link.md), with the thresholds and rare cases, as it stood at `2329f324`.

All of a depot's trains share its one link. When 39 of them come back together, each needing 130 MB through a link of 500 Mbit/s, that link is full for over a minute whatever the depot does.
If it serves them all at once, they all finish at the end. Heartbeats and live writes queue behind their bytes, and each train takes its small share for a slow link of its own.

So a depot schedules its link. It sends a few backlogs at a time, tells the other trains where they stand, and lets them move to a depot with room.
[The benchmarks of that time](benchmarks-of-earlier-releases.md#when-the-depots-link-is-the-narrow-one) has the results, and [the journal](depot-link.md) the designs that lost.

## What goes first

| traffic | treatment |
|---|---|
| heartbeats, confirmations, verdicts, live streams that keep up | sent at once |
| a train's uploads, and all that it sends to its neighbours | sent at once: a train schedules nothing |
| streams to other depots, and live streams that have fallen behind | *urgent*: they always run |
| a returning train's delta or snapshot | a *backlog*: it runs when there is room |

The queue of a full link is in a router, where nothing can overtake. So the only way to put anything first is to keep that queue short, by holding backlogs back.

Among backlogs, the one with the fewest bytes left goes first, which is shortest-remaining-time scheduling and gives the lowest mean wait. On its own that rule would pass over a long gap for as long as
shorter ones kept coming. So a backlog's size is divided by 1 + age / 10 s: after half a minute it ranks with a newcomer a quarter of its size. Backlogs of equal size go in order of arrival.
A train keeps its age through a cut of up to 30 s. One that [fetches for neighbours](../docs/neighbours.md) has its size divided among them.

## How many run at once

Nobody has to tell a depot its link's rate. Each train that is catching up reports how many bytes have reached it, and twice a second the depot works out two figures from that, much as
the congestion control [BBR](https://queue.acm.org/detail.cfm?id=3022184) does for one connection:

- the **capacity**, which is the most that all backlogs together have got in the last three seconds;
- the **uncrowded rate**, which is what one of them gets when the link is not full.

Their quotient is the number of backlogs that just fills the link, and the depot runs 1.4 times as many, or one more if that is more. If the link has room, the capacity then rises and so does that number, which doubles twice a second
until the link is full or nobody waits. If the link is full, the surplus covers for a train that stalls. If its rate falls, the capacity follows within three seconds.
A full link hides the uncrowded rate, so every half minute the depot runs too few for a second or two, and looks again.

Bytes reach a slow train in lumps, so each rate is timed from one report to another, and not between the depot's own ticks.

Trains that share their cores with others slow each other down just as a full link would. So each also reports whether messages are waiting for its log, and if a third of them say so, the depot lets more run, as long as each still gets half the uncrowded rate.

A backlog leaves the queue when its last few megabytes are on their way. On a narrow link those are much of it, so they go on counting in both figures until they have arrived.

A train on a slow link, or one that has stalled, counts only as the fraction that it gets of the fastest train's rate. So for as long as the fastest is not slowed, there is room for another.
One that counts for less than 0.15 is never stopped. Nor does a backlog wait once it is so large a part of all that is left that it would end alone, on a half idle link.

Whatever is on its way to a train holds up the confirmations of that train's own writes, even after its backlog has been stopped. So where there are several backlogs, and at most ten run, each starts with the smallest window,
and a message is at most a quarter of its window. A block of the log that is far larger than that goes in parts.

**Trials.** All of that is an estimate, so nobody's progress depends on it. A backlog that has waited for 4 s runs for a second and a half whatever the estimate says, a quarter of the queue at a time, and goes on for as long as it is
twice as fast as those that were chosen. If it is not, its next trial comes after twice as long, up to 32 s. While the queue is moving, because some backlog will end within 20 s, trials come 20 s later.
There is no limit on how many run, but only 32 read a message at a time.

`--uplink 500Mbit` adds a limit: a token bucket that all the depot's bytes draw on, and that backlogs and urgent streams wait for. It allows 4% for the headers of TLS, TCP and IP.
Use it when the link must leave room for something else. If the link turns out to carry less than was stated, the depot still finds that out.

## A short queue

TCP never has less than a packet on its way. So a crowd of streams overruns a queue that has no room for one from each. A few then take the whole link, and the others lose packet after packet until they count as silent.
Twice a second a replica asks the kernel what each socket has lost. If eight or more have each lost 4% lately, and 15% of all that they send is lost, it holds those sockets to a little less than an equal share, by `SO_MAX_PACING_RATE`.
That limit falls while the loss stays high and the link stays full, and otherwise grows until it holds nobody back. A socket that loses little is never paced, and one that was 40 times as fast as that share keeps half its rate.

## Waiting, and moving on

A train that waits is `catching-up`, and its link in `/v1/status` has `queue_place` and `starts_in_seconds`. Its own writes are being uploaded meanwhile, and the depot keeps the log for it.
On a depot, `uplink` in the status lists every backlog in order. The status page shows both, and so do the metrics `tideline_uplink_*` and `tideline_link_queue_place`.

Twice a second the depot invites one waiting train, from the back of the queue, to look elsewhere. That train keeps its place, and asks each of its other depots how long it would wait there. It moves if

- the wait there is shorter by a tenth and by three seconds more;
- that depot is current, holds what the train is waiting for, and would not need a snapshot where this one has a delta; and
- it has not moved in the last minute, has no part of a snapshot staged, and has no backlog of its own left to upload.

A depot whose disk has been full for 10 s, or that has logged nothing for 40 s while writes wait, invites all its trains every five seconds, as if from a queue of 24 hours. They then move whatever they have staged or unsent.
Those that reach no better depot stay.

Since the trains go one at a time, each hears a wait that already counts those that went before it. So they do not all move at once, and the two queues end at about the same time.
