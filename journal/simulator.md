# The simulator

**The problem.** The failures that hurt our predecessors were races: a verdict against a truncation, a crash between two
files, a restored disk. Real processes meet those by luck, and never twice. So the shipped `Replica`, `Log`, codecs and merge
rules also run on one thread of virtual time, where a seed decides everything.

## What it checks against

| option | why not, or why |
|---|---|
| Compare digests at the end | blind to a hole that heals, a false `current`, and a loss that all replicas share |
| Compare the replicas' clock maps at each step | a wrong map vouches for itself |
| Number every write in a ledger, and reason with plain sets of those numbers | chosen; compared on paper only |

Each write is recorded with all that its replica showed when it was made. Each log is read back as it grows, and the wire is
tapped, so maps, verdicts, deltas and states are all held against those sets. Twin runs must agree on a hash of every event and frame.

Each seed also draws its topology, its limits and which kinds of fault occur at all. The limits are tiny (segments of 500 bytes,
10 s of retention, one slot), so a few hundred writes reach truncation, queues and snapshots.

`simulate --revocations` runs the same fleets, and revokes some scrapped train every few seconds. It is a kind of run of its own, so the seeds of the others are unchanged.
With no thief, no replica has cause to [write anything again](disputed-tags.md), and the ledger refuses any such copy. Disks are neither restored nor cloned there, since an old copy of one may rightly do so.
Revocations alone did not find [W28](bugs/W28-crash-and-revocation-bring-back-a-deleted-record.md), planted again, in 1,000 seeds. So one train there also keeps crashing where only its neighbours hear it. Four of the first 200 seeds then found it, and 1,000 were clean without it.

## Results

All on a shared and often overloaded machine. A seed is about 19,000 steps, 70 simulated seconds and 0.2 s of a core.

**Of 100,000 fresh seeds on c1e0961, 99,990 were clean.** They start at 550953430330, and took 16 minutes on 20 threads:
1.9 billion steps, and 2,032 simulated hours. None lost a write, showed a hole or said a false `current`. The other ten, whose seeds replay on that commit only:

| seeds | what | example |
|---|---|---|
| 5 | While writes went on, a train was not current within a minute. We blamed its link, and were wrong: see below. | 550953450791 |
| 4 | A fleet with no name and no TLS split for good, after both its depots were wiped or restored several times. Wall clocks jumped in all four, but seed 700853 does it without. [The rule is now another.](empty-disk.md) | 550953487087 |
| 1 | The check was wrong: it held a verdict against the cutoff from before a truncation in the same step. It now looks again first, and the seed is clean. | 550953529507 |

| reached | times |
|---|---|
| verdicts: current, delta, unknown, ahead, below the cutoff | 1,800,948; 927,033; 1,432,215; 970,152; 770,294 |
| snapshots installed, and resumed | 322,311; 9,001 |
| leases broken; trains sent on by a busy depot | 16,013; 885 |
| forks, and forks joined | 107,919; 57,681 |
| power cuts inside a disk operation; failed fsyncs; writes refused | 196,047; 227,040; 192,686 |

**After the fixes for those**, with every disk fault allowed and every run asked to recover under load, 8,998 of 9,000 fresh seeds on d1d1808 were clean.
In the other two (22325845121, 22325846746) a backlog was still being sent after a minute of load. This time the link was full: the smallest
socket buffer and the longest delay let through eight messages a second, each of one small block. We have left them unexcused.
Another 5,000 on 4a66b9c, and 5,000 on 2e3bd5f, were all clean, and the six planted bugs were still caught on 42631e4.
On 41a29ae, 18,086 fresh seeds were clean and one (946294312580) did not recover under load in its minute; nor did one of 1,508 on fe81936 (672324407600).
Both had one slot for all transfers and the smallest window. [The cause](#a-depot-that-stood-idle-behind-its-own-queue) is mended.

An earlier run (9ee0c6d) was stopped after some 63,000 seeds. Five failed in the first two ways. Two more missed the 60 s because
slow readers kept their admission slots, which is fixed.

`simulate --railway-day N` takes 7 trains in 24 through a 10-minute outage and then a nine-hour one, against six hours of log.
The times are simulated, and the write rate is tiny, so they show the protocol's round trips and not its speed.

| replicas | commit | outages and retention | writes | steps | storm: snapshots, slowest to current | nine hours: the same |
|---|---|---|---|---|---|---|
| 240 | c13101c | real length | 539 | 145 million | 0 of 70, 0.7 s | 70 of 70, 2.0 s |
| 2,400 | 96fc1d9 | divided by 30 | 5,183 | 75 million | 0 of 700, 0.7 s | 700 of 700, 3.6 s |

The second took 75 minutes, and so is from an early commit. At real length it would be some 1.5 billion steps.

| planted bug | what stopped it |
|---|---|
| no fsync | after a power cut, the log refuses to open: a frame that it had called synced is unreadable |
| a skipped block | a write is shown without writes that it followed |
| an early `current` | it says current while its depot is restoring |
| a reused tick | a tag names a second write |
| a snapshot that drops local writes | writes that were durable are gone |
| a cache that remembers a write which the disk refused | the write differs from the one made without the cache |
| a late cutoff | writes above the cutoff are not in the log |

Each fell within its first few seeds. Jazzer played 169,746 peers against a live depot in five minutes, and found nothing.

## A depot that stood idle behind its own queue

**The problem.** About one seed in 10,000 was not current within a minute while writes went on. Counting each train's messages, a few seconds at a time, showed the same
picture in 946294312580, 672324407600 and a new one, 5008586 on 9e0b540: the depot sent to one train at a time, at the speed of that train's link, and did nothing for the rest.
A transfer that only trickles was meant to give up its slot, but that was judged at the end of its 15 s turn, and these took 3 to 6 s each. So the queue never
emptied, and snapshots went stale in it and began again. With the shipped sizes the same befalls any crowd of short backlogs on slow links.

| option | why not, or why |
|---|---|
| Hold a slot for each read, not for each transfer | Nobody ever queues, so in a storm all 700 trains share the depot and all finish last. Not built. |
| Judge after one second, by confirmed bytes | A 1 MB message is not confirmed within a second below 8 Mbit/s, and an overloaded depot confirms little too. Not built. |
| After one second, by bytes sent, if the transfer is waiting for its peer at that instant | Any large message fills the socket for a moment, so an overloaded depot would let everyone in. |
| The same, if it was waiting for its peer in most samples | Chosen. `AdmissionTest` holds both halves. |

To make the fault common, every run was made crowded (six trains, one slot) and given logs that cannot overflow. The same 2,000 seeds, from 8000000, with the
last rule judging at the end of the turn, as the old one did, or after a second:

| judged after | not current in a minute | simulated seconds to current: median | p90 | p99 | worst |
|---|---|---|---|---|---|
| 15 s | 22 | 2.0 | 7.9 | over 60 | over 60 |
| 1 s | 0 | 1.9 | 7.1 | 12.7 | 33.7 |

`TruncationRaceTest` had made readers queue by giving them slow links, which was this very fault. It now slows the depot instead, and asserts the same.

The other two old seeds (22325845121 and 22325846746, on d1d1808) had eight slots, and were what we first said: a link that carried 2.5 KB/s, full for the whole minute, of
messages that 100-byte reads kept from being joined. The shipped reads are 1 MB, so there is nothing to mend, and they stay unexcused. That has not recurred since.

## 200,000 seeds with reclaiming and compacted transfers

On fd78d28, from seed 640000000000, 199,987 were clean. They took about eight minutes on 80 cores. None lost a write, brought one back, showed a hole, said a false `current` or raised a false alarm.
The other 13 replay on that commit only:

| seeds | what |
|---|---|
| 640000142763 | **A depot crashed.** Its feed joined a writer's blocks from before and after a snapshot, whose ticks are not consecutive. The feed now skips such a stretch, and `SnapshotTest` holds it. |
| 640000 followed by 002819, 008464, 074460, 083087, 093255, 119793, 141632, 155404, 165509, 172437, 191418, 199972 | Not current within a minute while writes went on. They stay unexcused. In a scratch copy without that check, all twelve converged once writes stopped, with every other check holding. |

From their stories, the twelve seem to be of four kinds. None was mended.

- Seven: the laggard's own depot installed two to six snapshots in that minute, with a 3 KB log elsewhere among the depots. **Each install raises a depot's cutoff, and so sends all that follow it to a snapshot too.**
- Two (083087, 172437): snapshot after snapshot from a depot with a 20 KB log, where only 3 KB is excused.
- Two (119793, 155404): beside excused laggards, another train happened to be catching up at the moment of the check.
- One (199972): a delta in 100-byte reads, which had made up nine tenths of its gap, and ended 3 s later.

## What we guessed wrong

- **That it would find lost writes.** It found none. Its [bugs](bugs.md) were one crash, and otherwise stalls or waste: a flag that never cleared,
  a snapshot that never suited its own receiver, two peers that each seemed to promise a delta.
- **That safety and convergence were enough to check.** Some 10,000 seeds passed them, while 3% hid needless snapshots or miscounts.
  Those showed only once each verdict had to be the *best* one possible.
- **That five seeds had links too slow for their load.** The messages of 550953450791 show an idle link, and a depot that sent one beat of its feed
  every 200 ms, each cut at four reads' worth. So the feed capped what any train could be sent live: at 20 MB/s with the shipped sizes,
  which a fleet of large records can pass. A full beat is now followed by the next at once.
- **That random timing would cut snapshots.** It resumed 13 in 1,000 seeds. With faults aimed just after a catch-up's turning
  points, and resets in every run, it is about 90.
- **That our named cases raced the truncation.** At first the depot wrote the backlog itself, with its only train away, so the
  log was pinned by writes that no peer had, and the leases were never tried. The cases that expected a snapshot gave it away.

## What it does not see

- **RocksDB, Netty, TLS and HTTP.** Its store is a map with the shipped merge rules, and the shipped cache of what stands in a record, whose every write must equal the one made without it. The store's own tests and the rig cover the rest.
- **Two threads inside one call.** Offloaded work is interleaved whole, though a power cut can fall at any disk operation within it.
- **Overload that we excuse.** Every run must recover *while writes go on*, which is more than we promise. No run is excused by its settings. A replica
  is excused only if a 3 KB log offered it a snapshot, and then, in the last 20 s, found it below the cutoff again; others only if that replica is a depot.
  About 3 runs in 1,000 need this, and they must still converge once the writes stop. Until 9e0b540, one slot with 100-byte reads was an excuse too, which covered 28% of runs.
