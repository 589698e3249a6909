# Moving to a depot that is much faster

## The problem

A train takes the first listed depot that answers. If its route to that depot is slow, say over a mobile network while the next depot's Wi-Fi is in reach, it stays there for the whole backlog. It already moved for a shorter queue, for a delta in place of a snapshot, and away from a silent depot. But a depot can quote only its own queue. Neither end knows how fast the other route is until bytes cross it.

Most slow trains are slow because of their own radio, and no move can help those. In the railway's storm they are the p99, so whatever we do must cost them almost nothing.

## The options

| option | cost to a train whose radio is the limit | verdict |
|---|---|---|
| Remember the best rate that the train has seen at each depot. | None. | Rejected unbuilt. A train's routes change at every station, and a new process knows none. |
| Move on trial, and move back if it is no better. | Two handshakes, the messages in flight, and its place in the queue. Six trains in ten would do this at once in a storm. | Rejected unbuilt. |
| Take the backlog from two depots at once. | Half of the bytes arrive twice while both run. | Rejected unbuilt. It breaks the rule of one backlog at a time. |
| **Ask the other depot for padding, on the connection that asks about its queue.** | Part of the radio for one second. | Built, as `SpeedTrials`. |

The train asks for as many bytes as its present link carries in three seconds, and moves if they come within one. It does so only with 20 s of bytes left, and only at a depot that is current and has no queue. The padding is at most 4 MB, so a train on a link of over 11 Mbit/s never tries. By calculation, one second of TCP's slow start at a round trip of 60 ms could not prove much more than that.

## What it gains

One train had 0.4 Mbit/s to its first depot and 50 to its second, each with a round trip of 60 ms. It returned from 90 s out, in a fleet that made 3,000 writes a second, with `--catch-up exact`. The two builds ran in the rig at the same time, once each, on a busy machine.

| | seconds to current |
|---|---|
| without trials | 39.6 |
| with them | 10.1, of which 6.7 were before the move |

Most of those 6.7 s are the wait for the first message, from which the train learns what a write takes. We have not measured what a failed trial costs on a shared radio, since the rig gives each route a cap of its own.

## Wrong guesses

- **That the train's estimate of its remaining time would do as the trigger.** It follows whole messages, so early on it is far too long, and a backlog of seven seconds began a trial. The trigger is now the bytes left over the link's rate. That also keeps out trains that are slow for want of cores.
- **That one trial for each link was enough.** In the first run on real processes, at a load of 400, the train did not move until its link had broken and come back. We suppose that the first trial missed its second. Trials now repeat after 15 s, then 30, and so on up to eight minutes.
- **That a train with hours of its own writes would gain.** It does not move until its upload has nearly ended, like any other. In a run with 450,000 such writes on 2 Mbit/s, the upload took 21 s, and too little was then left for a trial.
