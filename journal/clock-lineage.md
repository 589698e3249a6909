# Clock lineage

**The problem.** A restored disk cannot tell that it was restored, so it must never continue a counter: every start needs
a new clock. But 2,400 writers restarting daily would then grow every map by 2,400 entries a day.

| option | map after 1,000 restarts each | why |
|---|---|---|
| Keep every clock | 2.4 million entries, about 26 MB a handshake | too large |
| Retire old clocks by agreement | 2,400 entries | needs every replica to agree, and some train is always away; Tarantool and MariaDB both broke recovery this way |
| One counter a writer, plus an epoch | 2,400 entries | a restored disk reuses the epoch too |
| A clock names its parents, and a map keeps only heads | 2,400 entries, about 27 KB | chosen |

The sizes are arithmetic, at 11 bytes an entry. The measured handshake is in [the benchmarks' history](benchmark-history.md).

A restored disk makes a fork, which shows as a second head until the writer's next clock names both. A clock is opened by
its first write, so a restart without writes costs nothing. The opening travels in the block with tick 1 and takes no tick
of its own, so tags count only clients' writes.

**Comparing maps** needs the ancestors, and expanding all of them would cost 2.4 million steps a verdict. `CausalContext`
expands one writer, only when asked about a clock that is not a head, and only down to that clock's depth. A property test
holds it against plain sets of tags over random histories with forks.

**Unknown heads.** The plan was that whoever meets an unknown head asks for its lineage. But after a long absence *most* of
the depot's heads may be unknown to the train, and the answer would be every restart that it missed, before the first
verdict. The side that knows more can answer with one bit: "I hold your head" (`Common`). A source now asks only if an
unknown head could hide a write that it would otherwise send, and a train that has only its own writes to give asks only
about its own writer.

**Where it is kept.** At first the lineage was on the heap, packed, at about 70 bytes a restart, so that verdicts needed no IO. A year of daily restarts is 876,000 clocks, and it never shrinks.
A cache in front of a table on disk would have put a miss path into every walk. Instead the same packed pages and their hash index lie off the heap (`LineagePages`).
They were once mapped from scratch files, so that the kernel could evict the cold ones. But nothing checked what it read back, and on a full btrfs touching a page killed the process.
One megabyte and a bit for each clock stay on the heap. A replica that is sent years of clocks saves them 5,000 at a time, as they share a lane with clients' writes.

**A year away.** We thought that this was enough, until we ran it on real processes (`bench snapshot --restarts 365`). The train never finished its install. Joining a year-old map with a new one walked all 876,000 clocks,
and the store retried the join whenever a local write got in first. The same retry is in `9e0b540`. Now the long join is made once, and only the writes since are joined, under a lock.

The walk is mostly gone too. A writer that has never been restored or wiped has one unbranched line of clocks, so any deeper clock covers a shallower one, up to a tick that the lineage notes.
Covering, counting and meeting take one step for such a writer. One that has forked is still walked, so these costs come back in proportion to the writers that ever have.

Before the mend the train was not current after nine minutes. After it, on an idle machine of 8 cores, with 100,000 assets and 3,000 writes a second, run alternately:

| a train returns by snapshot | seconds | the train's slowest write, ms | the depot's |
|---|---|---|---|
| after 365 restarts of every writer | 4.3 / 5.2 / 7.0 | 71 / 86 / 145 | 86 / 87 / 95 |
| after none | 1.4 / 1.4 / 1.5 | 27 / 20 / 55 | 24 / 17 / 29 |
| with an empty disk, after 365 | 3.6 / 4.6 / 5.8 | 59 / 85 / 176 | 25 / 40 / 32 |
| with an empty disk, after none | 1.9 / 1.8 / 2.1 | 33 / 44 / 44 | 17 / 20 / 25 |

So a year's clocks, 27 MB on the link, still add up to about 0.1 s to the slowest write. We have not found where. A start still reads the whole lineage.
