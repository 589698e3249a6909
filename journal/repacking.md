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
