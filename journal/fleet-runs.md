# The fleet at size

Runs of [the rig](../docs/rig.md) with real processes. **The storm of all 2,400 replicas at the full write rate met its targets at `0424b4a`**, with half a core to a replica. [Later commits do not](storm-after-the-collapse.md).
Earlier runs, of older commits and some on fewer cores, missed them, and are kept below.

Each figure is one run. Unless it says otherwise, machines were virtual, with 8 AMD EPYC cores and 31 GiB, in two sites 30 ms apart, and their
speeds differ. Every write was fsynced. Links ran without TLS, and trains' links were capped at 150 Mbit/s with a further
20 ms round trip. No run had a real data size or a six-hour log. Replicas ran the Serial collector on a small heap.

## The storm of 2,400

[`storm.rig`](fleet/storm-2400-tls.html) has 60 depots, 2,340 trains, a million assets and 30,000 writes a second. Seven hundred trains return from ten minutes out within one minute, and a depot is killed at the peak.
The depots' links were not capped, and nobody asked a query. It has not been run since depots began to [schedule their links](../docs/depot-link.md).

| | target | `9e0b540`, without TLS | `0424b4a`, with TLS |
|---|---|---|---|
| machines of 8 cores | | 150 | 149 |
| seconds to current, median | | 51 | 12 |
| the same, p99 | 60 | **98** | 41 |
| the same, worst | | 103 | 49 |
| the floor that the trains' links set, median | | 9 | 8 |
| lag of connected replicas in the storm, p99 in seconds | 5 | 4.5 | 1.7 |
| a train's cores before the storm | | 0.12 | 0.07 |
| a depot's cores before the storm | | 0.62 | 0.26 |
| promises | all | all held | all held |

## The storm of 240, with TLS

These runs are of `68ff389`, after [the work on the live path](live-path.md). Each had 20 machines of 6 cores, which is half a core to a replica, in two sites 30 ms apart,
with TLS on every link and 30,000 writes a second. Seventy trains return from ten minutes out to two of six depots, and one of those is killed.

| | target | [`storm-240.rig`](fleet/storm-240-tls.html) | [`storm-240-slow.rig`](fleet/storm-240-slow.html) |
|---|---|---|---|
| assets; trains' links | | 1 million; 150 Mbit/s | 10 million; 15 Mbit/s |
| seconds to current: median, worst | under 60 on fast links | 9.5, 26.9 | **82, 131** |
| the floor that the links set, median | | 6.1 | 54 |
| megabytes to each train, median | | 115 | 103 |
| trains that came compacted; by snapshot | none on fast links | 0; 0 | 69; 0 |
| lag of connected replicas, p99: before, during | under 2 s | 0.49, 1.35 | 0.50, **3.5** |
| identical after the last write | 60 s | 0.8 s | 0.8 s |
| promises | all | all held | all held |
| cores before the storm: train, depot | | 0.079, 0.23 | 0.083, 0.25 |
| CPU-seconds in the storm's 140 s: returning train, connected train | | 34, 22 | 21, 27 |
| cores busy in the storm, median machine | | 64% | 47% |

The first is slower than the earlier run of 240 below, which took 7.0 and 14.9 s with its machines 44% busy. That one had no TLS, no scrub and other machines, so we cannot say which is the cause.

On slow links the trains rightly switch to [compacted transfers](../docs/long-gaps.md), but gain little by it. They reckoned on about 30 s for those. A depot sends only 16 at once, so trains queued, and six were sent on to another.
And once it had installed one, the median train still lacked 4.8 million writes that had arrived meanwhile, since the other returning trains were uploading theirs.

From these runs we predicted a p99 of 30 to 50 s for 2,400 replicas, and [it was 41](#the-storm-of-2400).

## The storm, in earlier runs

Three trains in ten are out for ten minutes, writing all the while, and return within one minute to three depots in ten.
One of those depots is killed two thirds of the way through.

| | target | [240, full rate](fleet/storm-240.html) | [2,400, full rate](fleet/storm-full-rate.html) | [2,400, a third of it](fleet/storm-third-rate.html) |
|---|---|---|---|---|
| writes a second | 30,000 | 30,000 | 30,000 | **10,000** |
| machines; cores to a replica | | 16; 0.53 | 64; 0.21 | 64; 0.21 |
| assets; data as JSON | | 1 million; 0.36 GB | 500,000; 0.32 GB | 200,000; 0.13 GB |
| trains that returned | 700 | 70 | 700 | 700 |
| seconds to current: median, p99, worst | p99 under 60 | 7.0, 14.9, 14.9 | **187, 287, 313**; 98 not by the end | 6.0, **90**, 108 |
| the floor that the links set, median | | 6.0 | 10.4 | 2.7 |
| bytes a missed write, both ways | | 6.9 | 8.9 | 8.8 |
| snapshots | 0 | 0 | 0 | 0 |
| lag of connected replicas before the storm, p99 | 1 s | 0.44 | **1.6** | 0.52 |
| and during it | 5 s | 0.90 | **76** | 1.3 |
| identical within 60 s of the last write | all | all, in 0.5 s | **1,957 of 2,400** | all, in 14 s |
| holes, false `current`, refused writes | 0 | 0 | 0 | 0 |
| cores busy in the storm, median machine | | 44% | 99% | 63% |
| commit | | `482e7a4` | `9341d44` | `8e1d34f` |

**The bottleneck at 2,400 was the trains' CPU.** A returning train takes over two cores for seven seconds when it can
have them, and got about 0.2 here, while no depot used much more than one core or 500 Mbit/s. The machines were full
from half a minute before the storm, probably because all their replicas began to compact together. Promise 4 was
broken: 162 replicas settled late and 281 had not when the run ended, so their own writes were not checked in the final
data either. The 2,119 that settled were identical, and no check found a write missing. A real train has four cores,
19 times as much, but we have not shown the result that this suggests. The next run should have about 1,300 cores.

![Machine load in the full storm](fleet/storm-full-rate-hosts.svg)

**At a third of the rate**, 687 trains were current within 60 s. The other 13 were on two machines, whose cores were 96%
and 88% busy through the storm, against 63% for the median one. That run's timeline was 15 s earlier than `storm.rig`'s
with a shorter tail, and some trains were out for only 578 s because their hosts started late.

**The killed depot's trains** went on at another from where they were. At 240 replicas five were in mid-transfer. They
took 8.3 s and 117 MB at the median, against 6.8 s and 113 MB for the rest. By their own counters about 270 of each one's
17 million writes arrived though already held, against 160 for the rest: not quite nothing, but no transfer was repeated.

A [rehearsal](fleet/rehearsal.html) of all 2,400 at 850 writes a second, with 80 s out, kept every promise on 23
machines, with a p99 of 1.1 s to current.

## The evening return, with real data on real machines

Thirty-nine trains return to one depot within ten minutes, after gaps spread evenly from one to nine hours. Two more trains never left, and
make the fleet's 30,000 writes a second. Each replica has a virtual machine to itself, with 8 cores for a depot and 4 for a train, and uses TLS and fsync.
Each train's link is capped at 300 Mbit/s with a 20 ms round trip. The depot's is not capped.

There are 58 million assets, which is about what the machines' disks would hold. A train's export is 23 GB at the earliest departure and 27 GB at the end
(17 and 19 GB of it the bodies; scaled from a hundredth of the size). The second run adds a depot, and kills the first one while seven trains are catching up from it.
Each was run once, at `9e7429d`, on the same history.

| | target | [one depot](fleet/evening-one-depot.ndjson) | [two, and the first killed](fleet/evening-two-depots.ndjson) |
|---|---|---|---|
| seconds to current, median | | 38.0 | 38.3 |
| the slowest train, which of 39 is the p99 | 90, or 150 with the kill | 57.5 | 80.0 |
| trains that came write by write, compacted, by snapshot | | 4, 20, 15 | 4, 20, 15 |
| seconds to the first data, worst | 2 | 1.4 | 1.3 |
| seconds until a train's own backlog is safe, worst | 5 | 2.6 | 2.6 |
| the depots' CPU-seconds a train, with all their other work | 30 | 19.5 | 19.2 |
| lag of connected trains, the worst train's p99 | 1 s | 0.45 s | 0.37 s |
| their greatest lag | 1 s | 0.82 s | **1.4 s** |
| a returning train's write p99, median train and worst | 25 ms | **80, 134** | **80, 143** |
| its read p99 | 25 ms | **33, 47** | **32, 54** |
| equal digests of all 71.5 million records | all | 42 of 42 | 42 of 42 |

![Seconds to current against the length of the gap](fleet/evening-seconds.svg)

**The slowest trains had the shortest gaps.** Up to about 100 minutes the link could carry the delta in about 45 s, so it is not compacted, but four cores
cannot always apply it that fast. The train that took 80 s was one of these, and was current before the kill. The train with a gap of 111 minutes came compacted, in 30 s and half the bytes.

**The lag passed a second only once,** as the trains changed depot after the kill.

**The trains' clients miss their target.** Here the benchmark's own process, with the clients and the link's proxy, shares the train's four cores.
We have not separated its share of the delay from the replica's.

**The disks were barely large enough.** A train had 24 GB for a store of 15. On two trains the compaction after an install took all or nearly all of the rest for a moment, after they were current.
A third filled up during its digest, which takes five to seven minutes at this size, and keeps the store's old files while compaction replaces them.

To repeat it, record a history on one machine, offer it with any web server, and give every host a copy of one authority's folder:

    bin/tideline bench history HISTORY --assets 58000000
    bin/tideline certs init --dir CERTS

Then start [the rig](../docs/rig.md#on-many-machines) on each host. Put the start well ahead, since a host first prepares its folder, which takes up to a quarter of an hour:

    bin/tideline rig scenarios/evening-real-data.rig --history http://server/ --tls CERTS \
        --hosts h0,h1,... --index N --depots-alone --start TIME --out records --data DATA

For the second run, add `--set depots=2 --set trains=41+0 --set "at=360s kill depot-1"`.

The figures above came from an earlier harness, `bench evening`, which `accebff` still has. The scenario has the same fleet, data, gaps and links, and checks all five promises, but it has been run only at a tiny size.
Its trains return at even intervals and not at random, and the live writes come from one client on each connected train. It gives a replica's slowest read and write in place of their p99, and no time to the first data, which `bench gaps` measures. Its report leaves the trains of a killed depot out of the lag of connected replicas.
[The journal](measuring-long-gaps.md) says how the folders are made.

## The evening return, scaled down, in an earlier run

240 replicas on 12 machines at 30,000 writes a second, with 2 million preloaded assets (0.95 GB as JSON) and the
retention scaled from six hours to 120 s. 78 trains return to two depots within 40 s, after gaps of 20 to 180 s
([report](fleet/evening.html), commit `482e7a4`).

| | trains | gaps | seconds to current: median, worst | MB each, median |
|---|---|---|---|---|
| by delta | 53 | 20 to 128 s | 1.8, 2.6 | 17.6 |
| by trimmed snapshot | 25 | 123 to 180 s | 2.6, 9.9 | 21.2 |
| a full copy, to a wiped train | 1 | | 9.6 | 100.0 |

No train within the retention took a snapshot, and every train beyond 128 s did. In between either may happen, since the
log is cut in tenths of the retention. The 78 took 1.45 GB in all, where full copies would have taken 7.8 GB.

![Bytes against the length of the gap](fleet/evening-bytes.svg)

## What a replica costs as the fleet grows

Medians, with the fleet saving 30,000 writes a second. The two larger columns are from the calm before the storm, when
the absent trains' writes reach nobody, so connected replicas applied only about 21,000 a second. The first is `steady.rig`
on three 4-core machines. One machine's record was lost, so it has 15 trains and one depot, and was not checked.

| replicas | 24 | 240 | 2,400 |
|---|---|---|---|
| train: cores | 0.09 | 0.08 | 0.13 |
| train: Mbit/s in | 1.7 | 1.4 | 2.2 |
| train: threads, sockets | 40, 7 | 37, 6 | 40, 8 |
| train: memory, and its heap limit | 0.91 GB, 768 MB | 0.94 GB, 768 MB | 0.51 GB, 448 MB |
| depot: trains, other depots | 11, 1 | 39, 5 | 39, 59 |
| depot: cores | 0.37 | 0.37 | 0.52 |
| depot: Mbit/s out | 13 | 56 | 87 |
| depot: threads, sockets | 39, 18 | 37, 49 | 40, 104 |

A train's bytes grow with the number of writers, from about 7 to 13 a live write, because a block names more clocks. Its
CPU grows with them, and with the smaller heap. A depot has a socket for each of its trains and each other depot.

**400 processes on one machine** (`crowd.rig`, 400 writes a second, `d72d1d8`): a train took 73 MB and a depot 75 MB
(proportional set size, C1 compiler only), with 38 threads. Every promise held. The machine was overloaded by other work
both times that we ran it, with replicas 8 and 40 s behind, so those runs say nothing about speed.

## Power cuts and other faults

| scenario | runs | outcome |
|---|---|---|
| `power-cuts.rig`, 12,000 writes a second, half of the trains offline | 29 cuts on 9 machines (`69fc7e1`), and 24 on 3 machines, each hitting 3 replicas (`9341d44`) | none of 138,000 acknowledged probes was lost |
| the same with the fsync taken out | 5 cuts | caught: thousands were lost |
| `faults.rig` | 2 at `69fc7e1`, 2 at `8e1d34f` | every promise held |
| `chaos.rig`, nine seeds | 4 up to `69fc7e1`, 2 at `8e1d34f`, 3 at `5e1a4e6` | every promise held. Two seeds first aborted on a port clash in the rig, and were repeated once it was mended |

After the store, the block format and the commit path changed, `power-cuts.rig` ran three more times on 3 machines of 4 cores:
27 and 22 cuts at `2e3bd5f`, and 26 at `41a29ae`. In the last two runs, 10 and 15 of the cuts hit all nine replicas at once, the
last of them while the offline trains were catching up. All eleven claims held in every run, and none of the 58,883, 47,555 and
34,074 acknowledged probes was lost; no run needed a snapshot, so none cut the power during one. [Later runs](power-cuts-in-an-install.md) did.

Lessons are in [journal/fleet-scale.md](fleet-scale.md), and the planted bugs in
[journal/checking-from-outside.md](checking-from-outside.md).
