# Measuring the storm and the evening under real conditions

**Problem.** The storm had been measured only with links that were all equal or uncapped. The old `bench storm` had 32 uncapped trains and one depot.
It is replaced by `bench storm` and `bench evening`, which share `lab/bench/storm`. [The benchmarks of that time](benchmarks-of-earlier-releases.md#one-depots-share-of-the-storm) has the figures.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| How many depots? | Three. The third has no trains, and takes the rest of the fleet's writes. | Two. With the home depot frozen, the survivor was cut off from all other depots, and so no train ever became `current`. I lost ten minutes to that run. |
| What is scaled in the storm? | Nothing but the preload. Rates, links and the 100 million ids are real. | `--scale 0.1` hides the depot's CPU, and fixed costs do not shrink: the live stream took 9.3 bytes a write at full rate, 9.6 at a fifth and 29.5 at a hundredth. A preload would take up to 26 GB for each of 46 replicas. Even without one a run takes 50 GB. |
| Live writes | By HTTP, so under one writer's tag. | The stand-in train of `bench steady` has 2,400 writers (13.3 bytes a write), but it speaks one link version and sends other writers' tags, which a depot that checks roles refuses. So the slowest class's live stream is flattered. |
| Folders | Always format 2, written without the server's classes. Replicas migrate them at start. Timing begins after the depots have read each other's probes and report nothing unsettled or parked. | The build's own format, which an older build cannot open. |
| Cores | Trains are told that they have four, at low priority, on any core. | Pinning seven trains to each set of four cores, which would have some wait while other sets idle. Not measured. |
| Shipping CPU | The threads `loop`, `links`, `bulk`, `live` and `snapshot`, read from `/proc`. The JSON has every kind of thread. | A profiler, which needs the other build's co-operation. Collections and the checking of uploads are not told apart. |
| Lines | Regions wrap from line 399 to 000, and each line has its own Zipf ranks. | Without wrapping, lines near the ends get too few writes. One Zipf over all ids gives a single record 5% of the draws, which breaks the ratio of five to one. |

The proxy divides a full depot link in proportion to the trains' rates, where TCP would favour the slow trains. The uploads of the other 661 returning trains are not played,
although a real depot would pass them on, at about 6 Mbit/s to every train for a minute. The depots' JVMs are under a minute old.

## The runs, all on the product code of 2329f324

| run | seed | shipping CPU-s, home and second depot | of which `bulk` | of which `snapshot` | compacted trains |
|---|---|---|---|---|---|
| storm 1 | 4147128058085680 | 422 and 555 | 398 | 405 | 15 |
| storm 2 | 1977757609472087 | 343 and 517 | 352 | 337 | 17 |
| storm 3 | 2306006971357092 | 386 and 447 | 358 | 302 | 20 |
| frozen depot | 1880684423869015 | 54 and 575 | 305 | 210 | 12 |

**The evening has no figures.** I ran three at once with `--scale 0.03`, under a limit of 885 s that I had cut too fine. Preparing took 165 s. In each run all 39 trains became current and passed the check of that claim,
the last of them 657, 662 and 666 s after the first return, and no depot had scanned its store 535 s after the first return. The limit then ended all three about a minute into the check of the data, and the figures were printed only after that check.
They now go to stderr before it. Allow a run 20 minutes. Four trains with `--scale 0.01 --within 10s --shape lines`, on a busy machine, took 52 s at the median and 62.5 s at worst against floors of 44 and 55.5 s, and passed the check.

## What the storm shows about the bottlenecks

1. **Scans and the bulk lane are four fifths of the shipping CPU.** The two depots spent 830 to 980 CPU-seconds to send 10 GB, live streams included, which is under 0.1 Gbit for a CPU-second. Each peaked at 10 to 13 cores.
   Scans were 300 to 400 s of that, on a store without the preload, so a full store would cost more unless its snapshots are prepared. I did not isolate what the bulk lane spends its 350 to 400 s on. Profile it first, with `--profile`.
2. **The protocol thread is not the limit with 39 trains.** It peaked at 16% to 24% of a core.
3. **Fast trains lose their time in the crowd, and not on their link.** Those at 300 Mbit/s took 9 to 78 s for 5 s of bytes. Those that came in the first 15 s took 9 to 17 s.
   The times follow how long the machine was full (68, 18 and 31 s) only in part, so the depot's queue probably matters too. A train spent 33 to 55 CPU-seconds, which on four cores is over 8 s, so that target also needs a cheaper train.
   One machine cannot separate the depot's share from the trains'.
4. **Many trains change depot.** With no fault, 17 to 30 of the 39 finished at the second depot. The two runs in which 30 moved were the two slowest, and in them the second depot sent 7 GB and the home depot under 3. Both depots then scan.
5. **The choice of a compacted transfer comes late or never at 20 Mbit/s.** A train that came first got 117 MB in 50 to 60 s. Between 3 and 8 of the 15 stayed on a delta of 195 MB, with a floor of 77 s, and 11 did when one depot served nearly all.
   The other compacted trains took 120 to 190 MB, probably because they switched late. Even a perfect schedule misses 55 s unless every such train gets a compacted transfer at once.
6. **At 5 Mbit/s only fewer bytes help.** Trains came within 1% to 18% of their floor, and that floor is about 280 to 330 s, above the target of 270. They received 173 to 208 MB, of which the writes made meanwhile are about 90 MB by calculation.
7. **A frozen depot costs its trains up to 12.3 s,** and connected trains a lag of 13 to 15 s. Trains that returned after the freeze had the second depot in about a second. The times to current were within the range of the runs without a fault.
8. **Own writes and live lag hold.** Own writes were on a depot within 4.7 s, and connected trains lagged by under 0.8 s at p99.
