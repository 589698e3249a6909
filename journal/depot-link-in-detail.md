# How a depot shares its link, in detail

These passages were shortened or left out when [the manual's page](../docs/depot-link.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases. [The form at release 0.3.0](depot-link-at-0.3.0.md) is longer still.

When 39 trains return together, each needing 130 MB through a depot's link of 500 Mbit/s, that link is full for over a minute. If the depot served them all at once, they would all finish last, and live writes would queue behind them.
So a depot serves a few trains at a time, and lets the others wait or move to another depot. [The journal](depot-link-at-0.3.0.md) has the algorithm in full.

## What goes first

The backlog with the fewest bytes left goes first, since that gives the lowest mean wait. So that a long backlog cannot starve, its size is divided by 1 + age / 10 s. A train keeps its age through a cut of up to 30 s.

## How many run at once

A depot measures its link, much as the congestion control BBR does. Twice a second it divides the rate of all backlogs together by the rate that one gets on an uncrowded link. That is the number that just fills the link, and the depot runs 1.4 times as many.
A slow or stalled train counts as only a fraction. In case the estimate is wrong, each waiting backlog gets short trial runs, and keeps running if it proves fast.

`--uplink 500Mbit` caps all that the depot sends. Use it when the link must leave room for other traffic. If parcels alone use up that rate, snapshots get a further tenth of it.

If a router's queue is too short for a crowd of streams, some streams lose nearly every packet. The depot detects that loss and paces its sockets, after which the link carries a half to three quarters of its capacity.

## Waiting, and moving to another depot

Twice a second the depot invites one waiting train to ask its other depots how long it would wait there. Trains are invited one at a time so that they do not all move at once. A train moves if all of these hold:

- The wait there is shorter by a tenth, plus three seconds.
- That depot is current, holds what the train lacks, and would not need a snapshot in place of a delta.
- The train has not moved in the last minute, has no partial snapshot, and has no backlog of its own to upload.

A train that has 20 s of backlog left on a link of under 11 Mbit/s also times its routes to its other depots, and repeats that at ever longer intervals. It moves to one that has no queue and delivers in a second what takes its own three. If the train's own radio is the limit, that trial costs it under a second.

A depot whose disk has been full for 10 s, or stalled for 40 s, invites all of its trains to leave. A train with a backlog also asks its other depots once its own has been silent for 3 s. It moves to one that is current and would serve it within 7 s, unless it has a partial snapshot. Trains that keep up wait the 10 s until the link times out, so that a depot which stalls does not overload the next.
