# Repacking sealed segments

**Problem.** Group commit logs whatever one fsync gathered, often a few dozen writes, and columns compress badly in small blocks.
A delta sends stored blocks as they are, so the size on disk is the size on the link.

**Options.** Leave them; join them for each train as it is sent, which is work per write per train; or join them once, when the segment
is sealed. Measured on 1.5 million railway writes from 2,400 writers, one run each on a heavily shared machine, frames and checkpoints included:

| writes a commit | bytes a write as logged | repacked | CPU a write |
|---|---|---|---|
| 5 | 70.2 | 9.6 | 6.9 µs |
| 30 | 35.2 | 9.5 | 2.4 µs |
| 300 | 22.2 | 9.4 | 2.0 µs |
| 1,000 | 18.0 | 9.4 | 2.0 µs |
| 6,000 | 12.9 | 9.4 | 1.7 µs |

Joining once wins: about 0.06 of a core at 30,000 writes a second, for 27% to 86% fewer bytes in every delta.

**What it needed.** Positions count writes and not bytes, so leases and cursors survive it. The new file has a new name, so a reader cannot
use old offsets in it. A segment sealed just before a restart is never repacked, because finding such segments would mean reading the log.

**A wrong guess.** Blocks over 1 MB decoded were first left alone as large enough. That is only 7,000 railway writes, at 13 bytes each. The bound is now 3 MB.

## The end of the log

The open segment is not yet repacked, and every returning train must pass through it. `storm --trains 10 --writes 3000000` on 8 cores of a
shared machine, one run each. Seconds of the depot's CPU, from a profile:

| | run's length | joining and choosing, for each train | joining once, for the feed | repacking | link bytes a write |
|---|---|---|---|---|---|
| join for each train that is over 1.6 s behind (`27aba19`) | 34 s | **3.2** | 1.0 | 1.4 | 8.86 |
| the same, repacking sooner: segments of 512 KB (`9a12995`) | 41 s | 0.8 | 1.4 | 1.5 | 8.81 |
| keep the last 4 MB of the feed's beats, and serve all trains from them | 54 s | 0.9 | 1.7 | 2.2 | 8.80 |

The middle columns grow with the run's length, which followed the machine's load. Both ways of joining once do away with the cost for each train.
Keeping the beats won because small segments cost elsewhere: each has a checkpoint of 2,400 clocks, 19 KB in memory, and a six-hour log would
have eight times as many. That was worked out, not measured.
