# The benchmarks' history

This is BENCHMARKS.md as it stood at `e36e6ad`, with figures from many commits and machines. [The present one](../BENCHMARKS.md) replaces those that were run again.

A train on four cores makes up a ten-minute outage, 18 million writes, in under 7 seconds and 9.3 bytes a write. Against 100 million assets, on a
300 Mbit/s link, seven outages from half an hour to six hours are each made up within 46 seconds, and one of nine hours in 54. Several targets are missed; each says why.

Every row is a `bin/tideline bench` command (`--help` lists them) with real processes, fsync, TLS, a fresh seed, and 30,000 writes
a second going on. The clock starts when the link is restored, so redialling counts, and the train's JVM is only seconds old.
The machine is a 32-core AMD EPYC virtual one, and links are a proxy on loopback. Every run is given, separated by slashes.
Unmarked runs had the machine to themselves. **†** had 4 to 16 cores of a slower one, mostly beside other benchmarks, and there **the main job takes nearly
twice as long**. Figures are from `2e3bd5f911` or `41a29aede2`, which differ in one merge rule for empty records, unless another commit is named.

**What is prepared.** A backlog is written straight into the depot's log and store, with 2,400 writers' tags, skewed clocks and real
conflicts, in blocks of the size that repacking leaves. The writes that go on meanwhile come through the depot's HTTP API, under
one writer's tag; in `steady` they come over a link, from 2,400. Hundreds of handshakes come from stand-ins that speak the real
protocol but store nothing.

**What is checked.** In the catch-up runs, about 2,000 records against a model that shares no code with the store, and 50,000 compared between replicas.
The digests of everything were compared too for the main job, the first 644-million run, the other shapes, the soak and `local-writes`.

## The main job, against `baseline`

`baseline` is `2e55040bc5`, the first commit that did the job from end to end. `bench catch-up`, the two run alternately:

| 18 million writes, 4 cores | `baseline` | now | ratio of medians |
|---|---|---|---|
| seconds to current | 12.9 / 14.1 / 12.4 | 6.29 / 7.19 / 6.75 | **1.9 times faster** |
| million writes a second | 1.40 / 1.28 / 1.45 | 2.86 / 2.50 / 2.67 | |
| link bytes a write | 9.38 | 9.25 | 0.99 |
| train's CPU seconds until current | 47.1 / 52.0 / 46.1 | 23.4 / 27.4 / 25.4 | 0.54 |
| depot's CPU seconds, live writes included | 27.3 / 32.2 / 26.4 | 7.2 / 8.9 / 8.8 | 0.32 |
| train's peak MB | 1,680 / 2,031 / 1,481 | 1,734 / 1,977 / 1,955 | 1.16 |
| train's clients, write p99 ms | 94 / 102 / 91 | 17 / 20 / 27 | 0.21 |
| train's clients, read p99 ms | 46 / 52 / 42 | 11 / 13 / 16 | 0.29 |

A current train has every write durable and readable, but [puts off some compaction](long-backlogs.md).

**Tarantool 2.6 memtx** (`bench tarantool --writes 3000000`†) made 295,000 / 318,000 / 249,000 writes a second at 100 bytes a write.
Tideline, alternately on the same cores†, made 1.49 / 1.37 / 1.68 million: **5.0 times as fast**, on a tenth of the bytes. Tarantool had the easier
job: a sixth of the backlog, one writer, no conflicts, TLS or live writes, and all in memory. An earlier survey once saw it reach 545,000,
against which our runs on the quiet machine are 4.9 times as fast.

### Against 0424b4a

`bench catch-up --no-digest`, run alternately. The target was 1.25 times as fast, and it is **missed**: the two do not differ beyond the noise. [The journal](faster-catch-up.md) has the profile, and the designs that were tried.

| 18 million writes, 4 cores | `0424b4a` | `50b43a9` | ratio of medians |
|---|---|---|---|
| seconds to current | 6.29 / 7.68 / 6.85 / 6.18 | 6.76 / 6.88 / 6.99 / 6.12 | **1.04**, against a target of 0.8 |
| train's CPU seconds | 24.4 / 29.5 / 26.5 / 23.7 | 25.9 / 26.6 / 26.7 / 23.4 | 1.03 |
| train's clients, write p99 ms | 25 / 27 / 27 / 24 | 43 / 33 / 34 / 35 | **1.31** |
| train's clients, read p99 ms | 14 / 16 / 16 / 11 | 16 / 18 / 13 / 16 | 1.07 |

The clients' write p99 was worse in every run, and is over its target of 25 ms. We have not found the cause.

## The targets

The rows for 5 h 58 min and nine hours are on an uncapped link, from before gaps could come compacted; [the newer figures](#time-and-bytes-against-the-length-of-the-outage) are below.
"Before" is `c064007`'s published figure. Beyond the main job, `baseline` was run on only a few rows, once each.

| case and command | target | measured | | before | `baseline` |
|---|---|---|---|---|---|
| 10-minute gap: `catch-up` | 1.5 M/s, 4 × Tarantool | 2.67 M/s; 5.0 ×† | met | 2.15 M/s | 1.40 |
| `--mbit 50 --round-trip 50`† | 1.25 × bytes / rate | 28.9 s, 1.03 × | met | 1.04 × | |
| `--mbit 150` | 1.25 × | 10.0 s, 1.11 ×; 1.22 / **1.39** / 1.18 ×† | met on a quiet machine (1) | 1.13 × | 2.3 ×† |
| `--mbit 300`, `1000`† | report | 12.6 s, 2.8 ×; 11.9 s, 8.7 × | | | |
| link restored to first write logged | 2 s | 0.7 to 1.0 s at a 50 ms round trip | met | | |
| bytes a missed write, both ways | 14 | 9.25 | met | 9.4 | 9.4 |
| bytes a live write: `steady`† | 20 | 13.3; through 5 Mbit/s the lag's p99 is 0.36 s | met | 13.0 | 13.4 |
| duplicates | 2% in a fleet | 0.1% to 0.5% in [the rig's fleets](fleet-runs.md), which were not run again; under 0.001% in `storm` | met | | |
| 5 h 58 min: `catch-up --writes 644000000 --full-log --train-cores 28` | by delta, 120 s; go for 60 | by delta, 69.9 / 68.1 / 69.3 s, with 2.5 to 2.9 M writes truncated meanwhile | met, but not 60 (2) | 144 s | |
| the same on 4 cores† | | by delta, **345 s** | | | |
| `verdicts --writes 648000000` | p99 5 ms | p50 1.05, p99 **5.16** ms | **missed**, narrowly (3) | 5.7 | |
| against a log a hundredth the size | 2 × | p99 4.80 / 4.89 ms, so 1.1 × | met | 5.5 | 8.5 |
| one five-hour-old missing write | reads 10 MB | 4.2 MB | met | 4.3 | |
| `storm`: 32 trains, 700 handshakes | no snapshots | none; all current in 61 s; dial to verdict p99 86 ms | met | 107 s | |
| writes shipped a depot CPU-second | 20 M | **7.1 M**; 6.9 / 6.0 M with `--crowd-dir` | **missed** (4) | 3.9 M | |
| the depot's live stream meanwhile, p99 | 1 s behind | **3.9 s**; 0.37 / 0.37 s with `--crowd-dir` | **missed on one disk** (5) | 3.6 s | |
| `restarts`, 1,000 each against 1† | 64 KB each way, within 10% | 31.3 and 32.6 KB for both; dial to verdict p50 15.3 / 15.5 ms against 14.9 / 15.8, p99 20 / 26 against 29 / 28 | met | | |
| nine hours: `snapshot --assets 100000000 --writes 972000000 --then-empty` | trimmed under a quarter of full | 1,523 MB in 45.1 s: **31%** | **missed** (6) | 1,882 MB, 114 s | |
| a full snapshot to an empty disk, in that run | time it | 4,857 MB in 93.6 s | | unfinished | |
| `--cuts 10 --cut-every 12 --rate 0`, 10 M assets† | resends 5% | 158 MB against 152 with that seed: 4% | met (7) | 8% | |
| `--trains 16`, 10 M assets, at `42631e4` | 2 × one train's CPU | 114 s against 72: 1.6 × | met, scaled down | 1.6 × | |
| the returning train's clients, write and read p99 | 25 ms, none over 1 s | Ten minutes: 20 and 13. Nine hours: 20 and 12. Empty disk: 23 and 13. 5 h 58 min: **72** and **32**. Storm: **3,330** and **36**; **73 / 78** and **28 / 27** with `--crowd-dir`. Among 16 snapshots: **364** | **missed in part** (8) | | 94, 46 |
| its own backlog safe on the depot | 5 s | at most 2.2 s in all of these, with up to 2 M writes | met | 6.5 s | 1.6 s |
| `steady`† | 0.4 core | train 0.26 to 0.30; depot **0.38 to 0.51** in five runs of a minute, 0.31 over the soak | **missed** by a depot, but for the soak (9) | | 0.40, 0.66 |
| `steady --preload --assets 100000000`† | 0.4 core, 4 GB, restart in 10 s | train 0.27 / 0.29 core, 1.2 GB, 2.8 s; depot **0.45 / 0.46** core, 1.4 GB | met but for the depot | 0.35, 0.45 | |
| `steady --seconds 1200 --log-retention 2m`† | levels off | log 35 to 38 MB; the train's memory swings between 0.9 and 2.6 GB with no trend | met (10) | 0.3 to 0.5 GB | |
| `local-writes`, 4 cores | 100,000 batched, 20,000 single | 320,000 / 282,000 batched, and 31,700 / 28,400 single; 130,000 and **14,600**† | met on a quiet machine (11) | 231,000 batched | 52,000† |

1. At 150 Mbit/s the link carries 2 M writes a second, which is about all that four shared cores apply.
2. 9.3 M writes a second, on 19 of 28 cores, and then 136 CPU-seconds of compaction (`--aftermath`). In a trial with 200 M writes the collector stopped everything for about an eighth of
   the time. See [the journal](long-backlogs.md).
3. The tail does not depend on the log's size, and is no longer the collector's. We do not know what it is.
4. The figure counts all of a depot that has just started and also takes 30,000 writes a second over HTTP. In a run with `--crowd-dir` at `a6fbfdf`, shipping itself was about 27 of its 91 CPU-seconds.
   See [the journal](storm.md).
5. Thirty-four replicas wait for one disk. `--crowd-dir /dev/shm` puts the 31 trains that are only load in memory, where fsync is free, and off the measured train's
   cores. The depot, its follower and that train keep the real disk.
6. Nine hours bring a reading to 98% of the assets and rewrite most defects. By [our count of the entropy](snapshots.md), a perfect codec would reach 30%.
7. A cut costs 0.1 to 0.6 MB, so a 31 MB snapshot on an uncapped link resent 6%. It was not run at full size. Two more runs, with live writes and so with no uncut twin,
   moved 163 MB each (uncapped, and at 50 Mbit/s).
8. On the quiet machine no call took over 0.21 s, except in the storm on one disk (3.9 s) and among 16 trains on 24 cores. On the shared one† write p99 was 23 to 300 ms. The tail is the collector's pauses,
   waiting for a core, and at 9 M writes a second the disk. See [the journal](client-latency.md).
9. A short run includes the JIT compiler's work and the growth of the heap. `c064007`, run alternately, took 0.58 / 0.45 against 0.45 / 0.41.
10. The heap could then grow to 2.5 GB, and the highest peak of any run was 3.8 GB, in the 644-million ones. It is now 2 GB at most, and a current train [gives it back](train-memory.md).
11. Single requests now go over bare sockets, since the JDK's client was the limit. They do not compare with older figures.

## Staying current, against 9e0b540

`68ff389` and 9e0b540, run alternately on otherwise idle virtual machines of 8 cores, with 2,400 writers making 30,000 writes a second. Samples of the data were checked, and not the digests.
In the first two rows 38 of the trains are stand-ins that write and listen, but store nothing.

| command | figure | 9e0b540 | now | ratio of medians | target |
|---|---|---|---|---|---|
| `steady --trains 39 --own-rate 12 --seconds 120` | the depot's cores | 0.511 / 0.481 / 0.481 / 0.443 | 0.227 / 0.262 / 0.248 / 0.240 | 0.51 | 0.5, just missed |
| the same | the train's cores | 0.188 / 0.172 / 0.173 / 0.171 | 0.135 / 0.152 / 0.149 / 0.136 | 0.83 | 0.5, **missed** |
| `steady` | the depot's cores | 0.233 / 0.226 / 0.250 | 0.245 / 0.242 / 0.245 | 1.05 | |
| the same | the train's cores | 0.153 / 0.138 / 0.158 | 0.143 / 0.139 / 0.144 | 0.93 | |
| `catch-up` | seconds for 18 million writes | 4.98 / 5.23 / 5.67 / 6.04 | 5.74 / 5.51 / 5.62 / 5.43 | 1.02 | 0.67, **missed** |

Most of a connected train's cost is now its own clients' requests and the JIT compiler, not the fleet's writes. [The journal](live-path.md) has the profiles.

## Time and bytes against the length of the outage

![seconds](catch-up-seconds.svg) ![megabytes](catch-up-bytes.svg)

`bench gaps --assets 100000000`, one run each: a train on 4 cores, a depot on 8, and a 20 ms round trip. The depot has
[prepared its snapshots](../docs/long-gaps.md) as a long-running one would. Samples were checked, and not the digests; [the evening return](fleet-runs.md) compares those.
*Trimmed* is the size of a snapshot made for that very train, which is the least that the store can send. [The journal](measuring-long-gaps.md) has the method.
The figures are from `62efa03`. Those marked ‡, and all at 50 Mbit/s, are from `8a797d7`, when the rule for compacting looked only at the link.

| gap, at 300 Mbit/s | how it came | seconds | MB | times trimmed | first data, s | own backlog safe, s | clients' write p99, ms | read p99, ms | depot's CPU, s |
|---|---|---|---|---|---|---|---|---|---|
| *target* | | *50 up to 6 hours, then 60* | | *1.3, unless by delta* | *2* | *5* | *25* | *25* | |
| 1 minute‡ | delta | 1.6 | 19 | 1.47 | 0.3 | 0.4 | **53** | 22 | 3 |
| 10 minutes‡ | delta | 7.9 | 180 | 1.81 | 0.4 | 0.7 | **28** | 17 | 10 |
| 30 minutes | delta | 19.7 | 535 | 2.10 | 0.3 | 0.8 | 24 | 12 | 20 |
| 60 minutes | delta | 38.7 | 1,067 | 2.40 | 0.3 | 0.9 | 23 | 13 | 33 |
| 75 minutes | compacted | 29.1 | 812 | **1.54** | 0.3 | 0.9 | 22 | 11 | 31 |
| 90 minutes | compacted | 33.0 | 888 | **1.48** | 0.3 | 1.2 | 17 | 11 | 36 |
| 2 hours | compacted | 32.9 | 961 | **1.33** | 0.3 | 0.9 | 17 | 10 | 34 |
| 3 hours | compacted | 44.8 | 1,239 | **1.34** | 0.4 | 1.5 | 23 | 12 | 50 |
| 6 hours | snapshot | 45.6 | 1,538 | 1.22 | 1.1 | 1.1 | 21 | 13 | 76 |
| 9 hours‡ | snapshot | 53.7 | 1,797 | 1.20 | 1.3 | 1.5 | 21 | 13 | 62 |

The log keeps six hours, so that gap is just beyond it. At `8a797d7`, 5 h 58 min came compacted, in 46.6 s and 1,651 MB, and 3 hours took 38.2 s.
The compacted rows miss their target for bytes. They include the delta that came before the switch, which is longest where the train's cores are the reason, since those take five seconds to judge.
The depot's CPU includes taking 30,000 writes a second over HTTP, on a new JVM. With 39 trains it comes to 19.5 s each.
The shortest gap's p99 rests on fewer than 200 calls.

| gap, at 50 Mbit/s | how it came | seconds | times what trimmed would take | MB | times trimmed | clients' write p99, ms |
|---|---|---|---|---|---|---|
| *target* | | *60* | *or else 1.5* | | *1.3, unless by delta* | *25* |
| 1 minute | delta | 3.5 | | 19 | 1.47 | 20 |
| 10 minutes | delta | 30.0 | | 186 | 1.88 | 16 |
| 1 hour | compacted | 97.1 | 1.34 | 601 | **1.33** | 10 |
| 5 h 58 min | compacted | 266 | 1.28 | 1,664 | 1.28 | 7 |

Three hours and nine hours were not run at this rate.

**Without prepared snapshots**, at `b65582b`, the depot scanned its store for each train. That takes fewer bytes, but its eight cores could not keep up with the link:

| gap, at 300 Mbit/s | how it came | seconds | MB | times trimmed | clients' write p99, ms | depot's CPU, s |
|---|---|---|---|---|---|---|
| 1 hour | delta | 40.5 | 1,072 | 2.37 | 19 | 38 |
| 5 h 58 min | compacted | **64.6** | 1,416 | 1.09 | **116** | 406 |
| 9 hours | snapshot | **69.2** | 1,547 | 1.03 | 14 | 451 |

### Every write of 5 h 58 min, while the log is truncated

`bench gaps --assets 100000000 --gaps 5h58m --trials exact --no-digest` at `62efa03`, one run, on 4 cores at 300 Mbit/s. The train left two minutes, or 3.6 million writes, inside the log's oldest end.
So the truncation passed its starting point while it caught up.

| figure | target | result |
|---|---|---|
| writes missed | | 644,400,000 |
| writes received, with those made meanwhile | at least as many | 652,045,500 |
| writes received twice | 0 | 0 |
| snapshots and compacted transfers | 0 | 0 |
| writes truncated from the depot's log meanwhile | some | 7,560,000 |
| seconds to current | | 251 |
| MB on the link | | 6,298 |
| the train's CPU seconds | | 985 |
| the train's peak MB | 4,000 | 3,545 |
| its clients' write p99, ms | 25 | 19 |
| its clients' read p99, ms | 25 | 14 |

The four cores are the limit, as the link would need 168 s. Afterwards the two maps were equal, 2,480 records matched the model, and 50,000 matched between the replicas. The digests were not compared.

### Twenty trains that were off for a weekend

`bench weekend` at `62efa03`†, one run each. Every train needs a whole snapshot, and no two left at the same point. [The journal](sharing-scans.md) has the commands.

| size | they return within | the depot's scans (target: at most 3) | fastest train, s | slowest train, s |
|---|---|---|---|---|
| a tenth | 10 minutes | 1 | 32 | 35 |
| a hundredth | 10 seconds | 1 | 59 | 77 |

### Faults in mid-transfer

`gaps --gaps 5h58m --trials plain,kill_train,kill_depot,change_depot` at `8a797d7`, one run each, at a **tenth** of the assets, writes and link rate, on a busy machine. The undisturbed transfer was 174 MB, and the target is under 10% more.

| fault | more bytes, if faults begin once it is compacted | if they begin at once (`--early-faults`) |
|---|---|---|
| the train is killed ten times | 4.0% | **10.5%** |
| the depot is killed ten times | **16.1%** | not run |
| the train changes depot 12 or 13 times | 22.4% | 14.7% |

Every one finished with the right records, and those of the first column with equal digests. Before transfers could resume, the three took 91%, 91% and 272% more, for nine hours at a hundredth of the size.
A new source costs up to one shard of a prepared snapshot, whose size does not grow with the store, so the last two rows should be smaller at full size. We have not measured that.

## When the depot's link is the narrow one

Thirty-nine trains return within ten seconds to a depot whose link carries 500 Mbit/s for all of them, and the depot [schedules that link](../docs/depot-link.md).
The median train is current in 45 s and the last in 65, where equal shares took 72 and 83. The price is that trains which stayed connected lag for longer. Several other targets are missed, and are in bold.

These are runs of [the rig](../docs/rig.md) with TLS, fsync, and 30,000 writes a second over 100 million asset ids. The outages took their real time, and nothing was prepared. Each depot had a virtual machine of 4 cores
to itself, whose link was capped. The trains shared 8 to 13 more, four to six to a machine, each with its own link of 150 Mbit/s. The machines' speeds differ, and their network has packets of up to 60 KB.
Each scenario was run once, at `62efa03`, with `--set duration=750s` unless it is longer. The rig's checks of the promises held in every run.

| scenario | figure | target | measured | equal shares, at `0424b4a` |
|---|---|---|---|---|
| [`shared-uplink.rig`](fleet/shared-uplink.html) | seconds to current, median | 55 | 45.4 | 72 |
| | the same, worst | 80; go for 70 | 65.2 | 83 |
| | trains that came compacted | 0 | 0 | 13 |
| | links that fell silent | 0 | 0 | some |
| | seconds until a train's own writes are safe, worst | 10 | 3.7 | |
| | trains that moved to the other depot | | 10 | 0 |
| | lag of the other depot's 39 connected trains, p99 in seconds | | **36.0** (1) | 14.5 |
| `shared-uplink-spare.rig`: the other depot has only two trains | seconds to current, median | 35 | 33.3 | |
| | the same, worst | 70; go for 60 | 48.1 | |
| | trains that moved | | 19 | |
| | lag of connected trains, worst in seconds | about 7 (2) | 4.9 | |
| `shared-uplink-alone.rig`: the other depot is out of reach | seconds to current, median | 60 | 45.4 | |
| | the same, worst | 95 (3) | 83.6 | |
| [`shared-uplink-20min.rig`](fleet/shared-uplink-20min.html): twenty minutes out | trains that came compacted | 0 | **1** (4) | |
| | links that fell silent | 0 | **2** (5) | |
| | seconds to current, median | | 94.3 | |
| | the same, worst | | 149.4 | |
| | lag of connected trains, p99 in seconds | | 70.6 | |
| [`shared-uplink-yard.rig`](fleet/shared-uplink-yard.html): the 39 are neighbours | seconds to current, median | | 37.5 | |
| | the same, worst | 55 | **65.3** (6) | |
| | megabytes that crossed their depot's link in the storm, which were 4,041 in the first run | | 267 | |
| | seconds until a depot has a train's own writes, worst | 10 | **31.3** (6) | |
| | links that fell silent | 0 | **1** (5) | |

1. The returning trains upload about 60 MB, and the other depot must send that to each of its 39 trains, which takes 37 s of its link. Their newer writes queue behind it.
2. That is 2 s more than the uploads, about 100 MB here, take on a connected train's own link.
3. That is 1.15 times the 83 s of the first row under equal shares, when no train used the other depot. This scenario was not itself run with equal shares. In the simulator the ratio is 1.01.
4. The depot took a share that this train had got before it was made to wait for its own link's rate. `cedd3f9` mends that in the simulator, and the run has not been repeated.
5. Each was a connected train of the other depot, in the first seconds of passing on the uploads. It linked again within a second.
6. The trains' machines were full, since here all 39 apply their backlogs at once, with 1.3 cores each and a connected train beside each. The tree also broke up and formed again twice. [The journal](depot-link.md#the-yard) has the details.

### A stated rate, a halved link and slow trains

These scenarios have a tenth of the rates, and all 80 replicas on one machine. They ran once each at `62efa03`, on 8 cores where they ask for 16. **That machine was 93% to 99% busy in the storm**, so the times say more about its cores
than about the schedule. They do show that nobody starves.

| | `shared-uplink-stated.rig` | `shared-uplink-halved.rig` | `shared-uplink-slow.rig`, the 29 fast trains | the 10 slow ones |
|---|---|---|---|---|
| trains that never became current | 0 | 0 | 0 | 0 |
| seconds to current, median | 60 | **129** | 58 | 284 |
| the same, worst | 96 | 139 | 71 | 463 |
| returning trains that came compacted | 0 | 0 | 0 | 0 |

In the last run one *connected* train came compacted, which load must never cause. `ab1e470` mends one cause of that, but not all.
The first two were run again at `6a523f4`, on 16 cores each and with 80 s less out. A time limit of our own ended both while they were settling, so they gave no times and no check. In the first, **one connected train again came compacted**.

### The evening return, with the depot capped

This is [the evening return](fleet-runs.md#the-evening-return-with-real-data-on-real-machines) at a tenth of its size: 5.8 million assets, 3,000 writes a second, 30 Mbit/s for each train and 100 Mbit/s for the depot.
The folders are prepared from a recorded history, and the trains share five machines of 4 cores. Both runs are of `a57a96e`, with the same history and timetable. For the plain queue, a backlog's rank was changed to its time of arrival.

| | target | [as shipped](fleet/evening-capped.ndjson) | [a plain queue](fleet/evening-capped-plain-queue.ndjson) |
|---|---|---|---|
| seconds to current, median | | 41.5 | 43.7 |
| the same, worst | 100, and 1.25 times a plain queue's | 78.0 | 88.0 |
| seconds until a train's own backlog is safe, worst | | 4.4 | 3.7 |
| greatest lag of the two trains that never left, in seconds | | 8.1 | 12.4 |
| greatest lag of a train that had returned, in seconds | | 14.5 | 17.8 |
| equal digests | 42 | 42 | 42 |

### Where no depot is capped

`storm-240.rig` should be no slower than before, and **it was slower**. Each run had 20 machines of 6 cores in two sites 30 ms apart, but on different days.

| | [`68ff389`](fleet/storm-240-tls.html) | [`ab1e470`](fleet/storm-240-scheduled.html) |
|---|---|---|
| seconds to current, median | 9.5 | **12.0** |
| the same, worst | 26.9 | **50.9** |
| lag of connected replicas in the storm, p99 in seconds | 1.35 | **2.26** |
| cores busy in the storm, median machine | 64% | 68% |
| trains that were queued and moved to another depot | | 21 |
| trains that came compacted | 0 | 0 |

Seven of the ten slowest trains were on two machines, so part of this may be those machines. But no link was full, and so no train should have been queued at all.

## Neighbours

Twelve [neighbours](../docs/neighbours.md) behind one 50 Mbit/s link are all current 32 s after a ten-minute outage, where one train alone takes 29 s, and their link carries 2% more than that one train's.

These are runs of `bin/tideline bench yard --assets 100000000 --no-digest` at `d33a891`, at full size, and each was run once. Every train has a 1 Gbit/s port on the yard's network, and pairs of trains share four cores.
Each brings back its crew's own writes, and the trains could not reach each other while they were away. The link's bytes are counted in both directions, with TLS. The data were checked by samples, and not by digests.

| case | figure | target | twelve neighbours | one train alone, write by write |
|---|---|---|---|---|
| ten minutes out | seconds until all are current | 60 | 32.2 | 28.8 |
| | megabytes over the link | 267, or 1.5 times one train's | 181 | 178 |
| | Mbit/s while they stay current | 4.9, likewise | 3.58 | 3.27 |
| | lag once current, p99 in ms | | 335 | 238 |
| 30 minutes out (`--writes 54000000`) | seconds until all are current | 112, or 1.3 times one train's | 90.9 | 85.9 † |
| | megabytes over the link | | 542 | 535 † |

A third of the way through the ten-minute backlog, the train that fetches for the others was cut off (`--fetcher LEAVES`) or paused (`--fetcher STALLS`).

| figure | target | it leaves | it stalls |
|---|---|---|---|
| longest wait of any other train, in seconds | 5 | 3.2 | 3.0 |
| writes that the depot sent again | under 10% | 1% | 3% |
| snapshots | 0 | 0 | 0 |
| seconds until the others are current | | 34.1 | 33.0 |

Two neighbours left their depot for two and a half times the retention, and only one came back (`bench tunnel --assets 100000000`, †). The retention was **scaled down to 60 s**. The digests agreed afterwards.

| figure | target | measured |
|---|---|---|
| until each sees a write of the other's, worst in ms | 1,000 | 84 |
| until the depot has the absent train's 1,952 writes, in seconds | | 0.7 |
| snapshots that the depot took | 0 | 0 |

The runs marked † were made a few commits earlier, at about `adbd182`. **A small yard gains less:** at a tenth of the rate, backlog and link, twelve trains took 30.2 s, but then used 0.81 Mbit/s to stay current, which is over twice
a tenth of the figure above, since each train's heartbeats and own writes do not shrink. The 39 neighbours of `shared-uplink-yard.rig` [missed their target](#when-the-depots-link-is-the-narrow-one).

## Where the 60-second promise holds

For a train on 4 cores, with 100 million assets and 30,000 writes a second:

| link | with `--catch-up auto`, up to an outage of | with `exact` |
|---|---|---|
| 5 Mbit/s, by calculation | 1 to 2 minutes | the same |
| 50 Mbit/s, between the measured gaps | about 30 minutes | 20 minutes |
| 300 Mbit/s, measured | nine hours | about an hour and a half, by interpolation |

At 300 Mbit/s the slowest gaps under six hours should be those just short of the switch to compacted, at about 70 minutes, where the delta is allowed 45 s. Sixty minutes took 38.7 s.
Ninety minutes used to come write by write, in 48 to 58 s and once in 80, and now take 33.

**It does not hold beyond these**, nor for an empty disk at full size, which is 4.9 GB. At 50 Mbit/s, 5 h 58 min takes four and a half minutes, where every write would take at least 17.

## Radio links

Between two virtual machines with 1,500-byte packets and CUBIC as their default, after `deploy/allow-bbr`. [journal/radio-links.md](radio-links.md) has the method.

| link | case | target | result |
|---|---|---|---|
| 50 Mbit/s, 60 ms, 1% loss | Mbit/s to the train | 35 | 46.7 / 45.7 |
| | Mbit/s to the depot | 35 | 45.5 / 46.4 |
| the same, 3% loss | to the train, and to the depot | | 44.4, and 45.4 |
| the same, 10% loss | to the train, and to the depot | | 36.1, and 41.2 |
| 5 Mbit/s, 150 ms, 1% loss | seconds to make up a 2-minute tunnel write by write, at 30,000 writes a second | made up | 119 / 118 |

On a 4 Mbit/s link that is up for 3 s and reset for 3 s (`bench flapping`, on one shared machine), the target is that 70% of the bytes that cross are progress.

| transfer | railway writes | 1 MiB bodies |
|---|---|---|
| upload | 87 / 83 / 89% | 94 / 95 / 94% |
| delta | 94 / 94 / 94% | 95 / 95 / 94% |
| snapshot | 92 / 92 / 93% | 94 / 94 / 93% |
| compacted, with the delta before the switch counted as waste | **69 / 63%, a miss** | 77 / 74% |

That delta is about 3 MB however long the gap, and the transfer that missed was only 6 MB. One of 20 MB reached 84%.

## Running for years

On a busy machine. [journal/reclaiming.md](reclaiming.md) has the method and the plot.

| command | figure | target | result |
|---|---|---|---|
| `reclaim --assets 40000`, 30 days | a full snapshot, less the lineage | flat from day 3 | 839 to 848 KB; 23,759 KB without reclaiming |
| | the hottest record | flat | 42 to 44 KB; 1,286 KB without |
| | the store on disk | flat | 3.7 to 9.0 MB with no trend; up to 347 MB without |
| `reclaim --assets 1000000 --preload` | sweeping | 0.1 core at full size | 21 to 24 CPU-seconds a day, so 0.03 by extrapolation |
| `queue --ids 100000000` | a poll, on depot and train | 10 ms | p99 **14.2 and 13.5 ms**; on idle machines 3.0 and 2.7, and once **267** and 4.8; 8 to 11 s before |
| `snapshot --restarts 365 --assets 100000` | a train that missed 876,000 clocks | no write waits for them | on an idle machine, current in 4.3 / 5.2 / 7.0 s; slowest write **71 / 86 / 145 ms**, against 27 / 20 / 55 with no restarts |

## Queries

`bench queries --assets 100000000 --no-digest`: a train on four cores has 25 million defects, and an index on line, status, time and severity. Its crew asks for a line's 50 newest open defects of severity 4 or more,
the moment that it is current. Every answer is checked, and at the end the index is held against a scan of a million records. **No run had a machine to itself.** They are from `421a237`, on 8 cores of a busy
machine, unless marked. [The journal](index-merge-state.md) has earlier runs and the profiles.

The headline is the time from the link's return to the first answer. With the [index before this one](indexes.md), it was 106 s after ten minutes out.

| outage | **link restored to first answer** | of which after `current` (target 2 s) | to current | the same with no index | added | target |
|---|---|---|---|---|---|---|
| ten minutes | **10.3 s** | 0.30 s | 10.0 s | 5.84 s | **71%, missed** | 15% |
| ten minutes ‡ | **17.5 / 18.3 s** | 0.88 / 0.99 s | 16.7 / 17.3 s | 11.3 / 11.0 s | **48 / 57%, missed** | 15% |
| ten minutes, `--indexes 3` | **11.0 s** | 0.37 s | 10.6 s | 5.84 s | **82%, missed** | 25% |
| ten minutes, `--mbit 150` | **13.1 s** | 0.33 s | 12.8 s | 10.4 s | **23%, missed** | 15% |
| ten minutes, with 20 queries a second, `--during` | **12.8 s** | 0.07 s | 12.8 s | 5.84 s | 119% | |
| ten minutes, `--shape UUID_IDS` | **13.3 s** | 0.29 s | 13.0 s | 5.99 s | 117% | |
| ten minutes, with a second index on free text, `--indexes 2 --others '["note"]'` | **11.0 s** | 0.51 s | 10.5 s | 5.84 s | 80% | |
| an hour by delta, `--writes 108000000` | **36.0 s** | 0.49 s | 35.5 s | 28.0 s | **27%, missed** | 15% |
| an hour compacted, at 100 Mbit/s, at `1575803` | **45.3 s** | 1.96 s | 43.3 s | not run | | 15% |
| nine hours by snapshot, at `1575803` | **64.0 s** | 0.69 s | 63.3 s | 49.5 s | **28%, missed** | 15% |
| nine hours at two fifths of the size, `--assets 40000000 --snapshot --writes 389000000` | **31.7 s** | 0.24 s | 31.4 s | 23.8 s | **32%, missed** | 15% |
| the same, killed after 300 of its 635 MB, and timed from the link's second return | **12.9 s** | 0.21 s | 12.7 s | not run | | |

‡ On another machine, whose other 22 cores were preparing a nine-hour backlog. Everything took about twice as long there.

The time to current is missed because a catch-up already keeps all four cores busy, and one index added 9 to 16 CPU-seconds to the ten minutes' 22 to 42. An interrupted snapshot has not been run at full size since it was mended.
Before that its first answer came 53.5 s after `current`, against a target of 20, and a transfer that goes on with another snapshot should still take about as long.

| with one index | target | result | result ‡ |
|---|---|---|---|
| a query during the delta, p99 | 1 s | 0.86 / 0.64 s | not run |
| 20 queries a second, median | | 6.7 ms § | 11.1 / 11.2 ms |
| 20 queries a second, p99 | 20 ms | 18.9 ms § | **30.8 / 25.5 ms, missed** |
| the train's cores, with no queries | 0.05 more than the next row | 0.091 § | 0.142 / 0.138 |
| the same with no index | | 0.080 § | 0.162 / 0.156 |
| building it | 20 s | 10.4 to 12.0 s | **24.5 / 22.8 s, missed** |
| the first answer after damage, from the start | 20 s | 17.8 s § | **29.8 / 24.3 s, missed** |
| the first answer after kill -9, from the start | 5 s | 1.47 s § | 3.14 / 2.58 s |
| bytes a record on disk, as built | 60 | 47 | 47 |
| the same, some 30 s after the catch-up | 60 | 52 § | 56 / 56 |

§ At `8bc203d`.

| other indexes | result |
|---|---|
| building three | 34 s |
| three on disk | 3,525 MB |
| three on the heap, at rest (target 200 MB) | 39 MB |
| building one, with UUID ids | 10.2 s |
| its bytes a record | 77 |
| building the usual one and one on free text | 34.5 s |
| bytes a record of the one on free text | 252 |

An index on an array has not been measured.

## Other shapes of record

`catch-up --writes 6000000 --shape ...`†, one run each. The times include about a second of connecting, and a cold JVM. They vary more
with the machine's load than with the shape. The floor is [the entropy of the shape](bytes-of-other-shapes.md).

| shape | seconds | writes a second | link bytes a write | floor |
|---|---|---|---|---|
| `railway` | 6.3 | 949,000 | 9.1 | 7.5 |
| `uuid_ids` | 6.7 | 896,000 | 21.1 | 19.5 |
| `nested` | 4.9 | 1,225,000 | 13.1 | 10.8 |
| `floats` | 4.6 | 1,300,000 | 17.4 | 15.1 |
| `free_text`, a remark with every reading | 7.0 | 858,000 | 29.6 | 26.0 |
| `all_keep` | 10.6 | 565,000 | 10.4 | 7.5 |
| `large_bodies`, 100 KB (20,000 writes, `--rate 30`) | 5.9 | 3,370 | 12,950 | 12,300 |

That `all_keep` row is from before [the work on contended records](all-keep.md). At `d4b95a5`, on the quiet machine, 12 million such writes took 6.02 / 6.03 / 7.04 s against the
railway mix's 4.70 / 4.51 / 5.24. That is **1.28 / 1.34 / 1.34** times as long (target 1.3), and the train's clients had a p99 of **27 to 35** ms (target 25).
On one core a replica took 49,600 / 42,100 / 36,800 `keep` writes a second (target 30,000).

A gap of three hours, from `gaps --gaps 3h --shape ...` at `8a797d7`, one run each. These are at a hundredth of the assets, writes and link rate, on a busy machine.
So small a store is not prepared ahead, and the delta before the switch weighs more than at full size.

| shape | how it came | seconds | MB | times trimmed |
|---|---|---|---|---|
| `railway` | compacted | 39 | 14.5 | 1.48 |
| `uuid_ids` | compacted | 85 | 32.1 | 1.19 |
| `nested` | compacted | 51 | 18.7 | 1.42 |
| `floats` | compacted | 67 | 24.0 | 1.35 |
| `free_text` | compacted | 93 | 36.0 | 1.24 |
| `all_keep` | compacted | 49 | 17.9 | 1.32 |
| `large_bodies` (10,000 assets, 3 writes a second, 10 Mbit/s) | compacted | 101 | 134 | 1.16 |
| `append_only`, where each reading is a new record | delta | 107 | 40.6 | 1.18 |
| the same with `exact` | delta | 107 | 40.6 | 1.18 |

Where little is overwritten, `auto` costs no time and no bytes. The depot used 40 CPU-seconds against 33, which one run on that machine cannot tell from noise.

[journal/profiling.md](profiling.md) tells what the first profiles showed.

## Ten minutes out, against an older commit

`catch-up --no-digest` ran ten times at `9a0fbec`, alternately with `0424b4a`, on the same kind of machine. The journal has every run, for [the time](faster-catch-up.md#a-second-attempt) and for [the clients](waiting-for-a-core.md#the-result).

| figure | target | `0424b4a` | `9a0fbec` |
|---|---|---|---|
| seconds to current, median | 0.8 of the older commit's | 6.84 | **6.79** |
| the same, worst | | 8.16 | 8.05 |
| the clients' write p99 in ms, median of the runs | 25 | **27.3** | **27.0** |
| the same, worst | 25 | **42.1** | **37.7** |

## Scheduling against equal shares, at release 0.3.0

The first scenario is `shared-uplink.rig`.

With equal shares, at `0424b4a`, the first scenario took 72 s at the median and 83 at worst, but its connected trains' lag was only 14.5 s.

Where no link is full, scheduling should cost nothing. `storm-240.rig` at a third of its size ran on two sets of seven machines, and [the journal](depot-link.md) tells what `47b5e3c` changed.

| seconds to current, uncapped | first set, median | first set, worst | second set, median | second set, worst |
|---|---|---|---|---|
| `0424b4a`, with no scheduling, which is the target | 4.1 | 7.8 | 5.4 | 12.8 |
| `7765567` | **6.7** | **15.9** | **5.6** | **14.0** |
| that, with the change in `47b5e3c` | **4.5** | **11.8** | **5.7** | 9.0 |

These ran on one machine, at a tenth of the rates or less. [The journal](depot-link.md#at-a-tenth-of-the-rates) has the worse runs that came before them.

| scenario | commit | seconds to current, median | worst | trains that came compacted | seconds until own writes are safe, worst |
|---|---|---|---|---|---|
| *target* | | | | *0* | *10* |
| `shared-uplink-20min-small.rig` | `9807006` | 107 | 173 | 0 | **24.6** |
| `shared-uplink-halved.rig` | `3513d09` | 81 | 107 | 0 | **23.4** |
| `shared-uplink-yard-small.rig`, 13 neighbours | `3513d09` | 8.8 | 13.4 | 0 | **10.5** |

## During the work on release 0.4.0

    bin/tideline bench catch-up --no-digest
    bin/tideline bench local-writes --seconds 6 --no-digest

These three runs of `23c6e13f` were on a 32-core AMD EPYC virtual machine, whose host was busy during the first. A catch-up takes about 15% longer than in release 0.3.0, and [the journal](cost-of-custody.md) has the comparison.

| figure | run 1 | run 2 | run 3 |
|---|---|---|---|
| ten minutes missed, seconds to current | 9.04 | 7.73 | 8.16 |
| the train's CPU-seconds | 34.0 | 29.6 | 30.7 |
| its clients' write p99 meanwhile, ms | 50 | 51 | 42 |
| link bytes for a missed write | 9.31 | 9.31 | 9.30 |
| local writes a second, singly | 5,200 | 18,600 | 17,700 |
| local writes a second, in batches | 88,500 | 245,500 | 256,000 |
