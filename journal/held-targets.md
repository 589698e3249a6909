# Asking for held targets

## The problem

In a large fleet, a depot keeps its targets from a peer that is behind, unless their link has a stream. That pause lets [sixty depots recover from an overload](depots-in-trouble.md#recovery). But it ended only when the peer said `current`, so that word could be false ([N841](bugs/N841-current-for-a-round-trip-before-a-relayed-target.md)).

Our first script did not show the bug. While any peer still hears the unreachable depot, the mesh is not full, and that peer's lag keeps the late depot behind. The holder must be gone for everybody.

## The design

One notice stands in for all the targets that a link holds back.

1. A depot sends `TargetsHeld` at the moment when it would have sent the first of them. The receiver waits for that as for a target, so it leaves `current` no later than it would have without any pause.
2. Once the receiver waits for nothing else, it sends `TargetsWanted`.
3. The first depot sends its targets, and then withdraws the notice. That includes targets which it has met meanwhile, since the receiver may still lack those writes.

The request stands until its sender is behind again. If each answer ended it, one peer could hold more back while another was still answering, and with 59 peers that might never end. A depot also asks while it is restoring or repairing a fork, because a fork's repair waits for all else to be current.

The rule that sent a straggler no targets is gone. A straggler that is behind is covered by the pause, and one that says `current` needs them.

Both messages go only between depots that take shares, so release 0.4.0 never sees them.

## What it costs

These runs are `simulate load --slowness=8 --faults=slow:all:4:34:8 --every=2`, with 60 depots and 2,400 writers. They charge real processor time, so a busy machine makes the overload worse. The two builds of a pair ran at the same time on the same three cores. A calm depot sends about 164 messages a second.

| build | all `current`, after the overload's end | peak of messages a second |
|---|---|---|
| before | 14 s, and 99% at 12 s | 429 |
| after | 14 s, and 86% at 12 s | 442 |

The peak is over the 2 s that follow the overload. In the last 2 s of the recovery each depot sent about 17 requests and 17 notices a second, which is under one of each for each peer. A calm fleet sends neither.

Two earlier runs were not paired, and the machine's load was up to four times its cores. The old build was 99% `current` at 18 s and whole at 22 s, in rows of 4 s. The new one lost far more links during its overload, peaked at 484, and was 74% `current` at 20 s, when we stopped it.

`simulate load three` has a slow, a flapping and a slow-disk depot. In three pairs, each build kept every other depot `current` in two runs. In its other run, one or two depots waited for the slow one for several seconds. We did not trace that. Three seeds with 20 depots and fixed delays, which repeat exactly, were `current` throughout with both builds.

## Options that we rejected

These are from reading.

- **Asking every peer before each return to `current`** needs no notice. But every short lapse would cost 118 messages, and last until the slowest peer had answered.
- **A flag in `Standing`** would wait for that message's pace of 0.5 s, and carry a list of all depots with each change.
- **An urgent map in place of the targets that were met** would put a whole map on each of 59 links, just as the fleet recovers.

## What is left

- A straggler's notice makes nobody wait, as its lags do not. It is still asked, and its targets count when they come.
- A notice ends with its link, whereas a target would have outlived it. The depot is then as it would be if the link had ended before the target was sent.
- Only the latest of a holder's targets is kept. It leaves out the writes that its sender has had since an earlier one, and only the sender's maps announce those.
- A link that has fallen silent counts as working until it ends, after 10 s. Until then no far peer passes on that depot's targets.
