# Benchmarks of earlier releases

These figures are from commits before release 0.5.0, which each section names. Their commands still work. Missed targets are in **bold**, and [BENCHMARKS.md](../BENCHMARKS.md) has the current figures.

## One depot's share of the storm

    bin/tideline bench storm                    # also --fault kill, --fault freeze, --depot-mbit 500
    bin/tideline bench evening                  # one to nine hours out; --scale 0.1 unless given
    bin/tideline bench storm --scale 0.1        # rates, links and ids at a tenth, for a small machine
    bin/tideline bench storm --scoped           # each train holds only its own 20 lines of the 400
    bin/tideline bench storm --shape lines      # ids begin with their line, and writers keep to regions
    bin/tideline bench storm --launcher OTHER/bin/tideline   # the replicas of another build

Thirty-nine trains return within a minute from ten minutes out, each with its own writes. They list two depots, each with one link of 1 Gbit/s, and a third depot brings the rest of the fleet's writes.
A train's time runs from its restored link to a `current` that is checked at once. Its floor is what the bytes that it received take on its own link. With so few trains, a class's p99 is its worst train.

These figures are from `2329f324`, on a 32-core AMD EPYC virtual machine with 128 GB. TLS, fsync, the links' rates, their 60 ms round trips, the 30,000 writes a second and the 100 million ids were real.
The assets were not preloaded, the live writes of the rest of the fleet had one writer's tag, and all 46 replicas shared the machine's cores and disk. **The cores were full for part of every run, which slows the fast trains.**
Every run passed its check of the data. Only run 1 compared digests as well. The last column is one run with `--fault freeze`, which stops the trains' depot after 30 s.

| seconds to current, by Mbit/s down and up | target | run 1 | run 2 | run 3 | frozen depot |
|---|---|---|---|---|---|
| 300 and 100 (4 trains), median | | 47.7 | 10.8 | 15.7 | 17.7 |
| p99 | 8 | **78.1** | **39.5** | **16.8** | **19.1** |
| floor, worst | | 5.1 | 4.8 | 4.7 | 4.7 |
| 100 and 20 (12 trains), median | | 55.1 | 26.0 | 19.9 | 19.8 |
| p99 | 20 | **74.7** | **45.5** | **33.8** | **34.9** |
| floor, worst | | 15.1 | 14.5 | 14.2 | 14.3 |
| 20 and 5 (15 trains), median | | 98.6 | 84.8 | 74.1 | 83.3 |
| p99 | 55 | **126** | **114** | **94.1** | **101** |
| floor, worst | | 80.3 | 77.9 | 77.9 | 78.5 |
| 5 and 1.5 (8 trains), median | | 338 | 318 | 324 | 314 |
| p99 | 270 | **385** | **346** | **343** | **373** |
| floor, worst | | 332 | 318 | 317 | 330 |

| figure | target | run 1 | run 2 | run 3 | frozen depot |
|---|---|---|---|---|---|
| seconds until a depot shows a train's own writes, worst | 5 | 4.7 | 2.8 | 3.5 | 3.6 |
| their floor, worst | | 2.2 | 1.7 | 1.7 | 1.9 |
| lag of connected trains in seconds, the worst class's p99 (floor 0.045) | | 0.78 | 0.51 | 0.61 | 12.6 |
| seconds until a train has the other depot, worst | 4 | | | | **12.3** |
| trains that finished at the second depot | | 30 | 30 | 17 | 36 |
| the two depots' CPU-seconds for shipping | | 977 | 860 | 833 | 629 |
| their other CPU-seconds | | 266 | 228 | 211 | 154 |
| seconds for which the machine's cores were full | | 68 | 18 | 31 | 24 |

There are no figures yet for `bench evening`, for a killed depot or for depots at 500 Mbit/s. [The journal](storm-benchmark.md) has the seeds, the method and the bottlenecks.

## One commit, on a quiet machine

Everything in this part is from `e36e6ad`. Each command ran alone on a 32-core AMD EPYC virtual machine. Every run is given.
The commands are those of `bin/tideline bench`, with real processes, fsync, TLS, a fresh seed, and 30,000 writes a second going on. The train has four cores, and its link is a proxy on loopback.
The clock starts when the link is restored, so redialling counts, and the train's JVM is only seconds old.

A backlog is written straight into the depot's log and store, with 2,400 writers' tags, skewed clocks and real conflicts. Afterwards a sample of records is held against a model that shares no code with the store,
and the replicas' digests are compared, unless the command says `--no-digest`.

### Ten minutes out, against Tarantool

`catch-up` and `tarantool` ran alternately, each with a backlog of 18 million writes, and with the returning replica on the same four cores.

| Tideline | target | run 1 | run 2 | run 3 | run 4 | run 5 |
|---|---|---|---|---|---|---|
| seconds to current | | 6.98 | 6.82 | 7.20 | 6.54 | 6.60 |
| million writes a second | 1.5 | 2.58 | 2.64 | 2.50 | 2.75 | 2.73 |
| link bytes a write, both ways | 14 | 9.26 | 9.25 | 9.25 | 9.25 | 9.25 |
| seconds until its own writes are safe | 5 | 0.55 | 0.51 | 0.54 | 0.71 | 0.48 |
| the train's CPU seconds | | 26.9 | 25.9 | 27.7 | 24.9 | 25.4 |
| the depot's CPU seconds | | 9.6 | 8.8 | 10.0 | 8.9 | 8.4 |
| the train's peak MB | 4,000 | 1,617 | 1,551 | 1,872 | 1,744 | 1,531 |
| its clients' write p99, ms | 25 | **32** | **27** | **34** | **26** | **33** |
| its clients' read p99, ms | 25 | 12 | 13 | 17 | 12 | 14 |

| Tarantool 2.6 memtx | target | run 1 | run 2 | run 3 | run 4 | run 5 |
|---|---|---|---|---|---|---|
| seconds to current | | cut off | 78.1 | cut off | 101 | 80.7 |
| million writes a second | | | 0.23 | | 0.18 | 0.22 |
| link bytes a write | | | 100 | | 100 | 100 |
| the replica's CPU seconds | | | 93 | | 112 | 92 |
| the replica's peak MB | | | 1,350 | | 645 | 1,819 |
| times as long as Tideline | 4 | | 11.5 | | 15.4 | 12.2 |

Our own limit of 240 s on the whole command, loading included, cut off two of Tarantool's runs. It was raised for runs 4 and 5.
Tarantool has the easier job: one writer, no conflicts, no TLS, no live writes, and everything in memory. But it uses little more than one of the four cores, and 2.6 is Debian's release, not the newest.
It did better on a backlog a sixth the size, and an earlier survey once saw it reach 0.545 million writes a second. Tideline's median is 4.8 times that.

### Narrow links, staying current and local writes

Each command ran once.

| command | figure | target | result |
|---|---|---|---|
| `catch-up --mbit 50 --round-trip 50` | seconds to current | | 28.5 |
| | times what its bytes take on that link | 1.25 | 1.02 |
| | seconds to the first write | 2 | 0.89 |
| | clients' write p99, ms | 25 | 13 |
| `catch-up --mbit 150`, whose check of the data our time limit cut off | seconds to current | | 10.3 |
| `steady` | link bytes a write | 20 | 13.3 |
| | the train's lag, p99 in ms | | 228 |
| | the train's cores | 0.4 | 0.21 |
| | the depot's cores | 0.4 | 0.33 |
| | seconds to restart after kill -9 | 10 | 1.6 |
| `local-writes` | writes a second, in batches | 100,000 | 275,700 |
| | writes a second, singly | 20,000 | 25,600 |
| | a single write's p99, ms | | 6.4 |

### Queries

`queries --assets 100000000 --no-digest --indexes 0,1 --during --recovery` ran once. The train has 25 million defects, and an index on line, status, time and severity.
It returns from ten minutes out, and its crew asks for a line's 50 newest open defects of severity 4 or more. Every answer is checked.

| the return | target | no index | one index | one index, queried meanwhile |
|---|---|---|---|---|
| seconds to the first answer once current, from the link's return | | | 11.4 | 13.6 |
| of which after `current` | 2 | | 0.34 | 0.08 |
| seconds to current | | 9.43 | 11.0 | 13.5 |
| longer than with no index | 15%, if not queried | | **17%** | 43% |
| the train's CPU seconds | | 35.4 | 43.0 | 52.3 |
| a query during the delta, p99 in ms | 1,000 | | | 607 |

The 17% may understate an index's cost. The trial with no index was unusually slow, and earlier runs showed 23% to 106%.

| with one index | target | result |
|---|---|---|
| 20 queries a second, median in ms | | 8.1 |
| 20 queries a second, p99 in ms | 20 | **23.8** |
| cores that it adds to a current train with no queries | 0.05 | 0.012 |
| seconds to build it, in the first trial | 20 | 18.4 |
| the same, in the second | 20 | 18.3 |
| seconds to the first answer after kill -9 | 5 | 2.8 |
| seconds to the first answer after damage | 20 | **24.7** |
| bytes a record on disk, as built | 60 | 47 |

### Other shapes of record

`catch-up --writes 6000000 --shape ...` ran once for each. The times include half a second to a second of connecting. The floor is [the entropy of the shape](bytes-of-other-shapes.md).

| shape | seconds | writes a second | link bytes a write | floor | clients' write p99, ms | read p99, ms |
|---|---|---|---|---|---|---|
| *target* | | | | | *25* | *25* |
| `railway` | 3.16 | 1,897,000 | 9.2 | 7.5 | **29** | 16 |
| `uuid_ids` | 3.88 | 1,548,000 | 21.2 | 19.5 | **54** | **26** |
| `nested` | 4.10 | 1,465,000 | 13.1 | 10.8 | **36** | 18 |
| `floats` | 4.20 | 1,427,000 | 17.4 | 15.1 | **59** | 22 |
| `free_text` | 4.95 | 1,212,000 | 29.3 | 26.0 | **35** | 19 |
| `all_keep` | 4.24 | 1,416,000 | 10.4 | 7.5 | **40** | **33** |
| `large_bodies`, 100 KB each (`--writes 20000 --rate 30`) | 4.07 | 4,900 | 13,341 | 12,300 | **46** | 21 |

`all_keep` took **1.34** times as long as `railway`, against a target of 1.3.

## Runs that were not repeated

These need many machines or a long preparation. Each ran once, at the commit named, unless it says otherwise.

### Long outages

`gaps --assets 100000000 --no-digest`, with a train on 4 cores, a depot on 8 that has [prepared its snapshots](../docs/long-gaps.md), 300 Mbit/s and a 20 ms round trip. *Trimmed* is the least that the store could send to that train.

| gap | commit | how it came | seconds | MB | times trimmed | clients' write p99, ms |
|---|---|---|---|---|---|---|
| *target* | | | *50 up to 6 hours, then 60* | | *1.3, unless by delta* | *25* |
| 1 minute | `8a797d7` | delta | 1.6 | 19 | 1.47 | **53** |
| 10 minutes | `8a797d7` | delta | 7.9 | 180 | 1.81 | **28** |
| 30 minutes | `62efa03` | delta | 19.7 | 535 | 2.10 | 24 |
| 1 hour | `62efa03` | delta | 38.7 | 1,067 | 2.40 | 23 |
| 75 minutes | `62efa03` | compacted | 29.1 | 812 | **1.54** | 22 |
| 90 minutes | `62efa03` | compacted | 33.0 | 888 | **1.48** | 17 |
| 2 hours | `62efa03` | compacted | 32.9 | 961 | **1.33** | 17 |
| 3 hours | `62efa03` | compacted | 44.8 | 1,239 | **1.34** | 23 |
| 6 hours | `62efa03` | snapshot | 45.6 | 1,538 | 1.22 | 21 |
| 9 hours | `8a797d7` | snapshot | 53.7 | 1,797 | 1.20 | 21 |

With `--gaps 5h58m --trials exact` at `62efa03`, the train takes every write while the depot's log is truncated past its starting point.

| figure | target | result |
|---|---|---|
| writes missed | | 644,400,000 |
| writes received twice | 0 | 0 |
| snapshots and compacted transfers | 0 | 0 |
| seconds to current | | 251 |
| MB on the link | | 6,298 |
| the train's peak MB | 4,000 | 3,545 |

### When the depot's link is the narrow one

Thirty-nine trains return within ten seconds to one of two depots, whose links carry 500 Mbit/s each. These are runs of [the rig](../docs/rig.md) at `62efa03`, on 10 to 15 machines.

| scenario | figure | target | result |
|---|---|---|---|
| [`shared-uplink.rig`](fleet/shared-uplink.html), ten minutes out | seconds to current, median | 55 | 45.4 |
| | the same, worst | 80 | 65.2 |
| | trains that came compacted | 0 | 0 |
| | lag of the other depot's connected trains, p99 in seconds | | 36.0 |
| [`shared-uplink-20min.rig`](fleet/shared-uplink-20min.html) | seconds to current, median | | 94.3 |
| | the same, worst | | 149.4 |
| | trains that came compacted | 0 | **1** |
| | links that fell silent | 0 | **2** |
| [`shared-uplink-yard.rig`](fleet/shared-uplink-yard.html), where the 39 are neighbours | seconds to current, worst | 55 | **65.3** |
| | seconds until a depot has a train's own writes, worst | 10 | **31.3** |
| | links that fell silent | 0 | **1** |

The scheduler has changed since these runs, and has been run again only [at a smaller size](benchmark-history.md#scheduling-against-equal-shares-at-release-030).

### Neighbours

`yard --assets 100000000 --no-digest` at `d33a891`. Twelve [neighbours](../docs/neighbours.md) return from ten minutes out, behind one link of 50 Mbit/s.

| figure | target | twelve neighbours | one train alone |
|---|---|---|---|
| seconds until all are current | 60 | 32.2 | 28.8 |
| MB over the link | 267 | 181 | 178 |
| Mbit/s while they stay current | 4.9 | 3.58 | 3.27 |

### Radio links

Two virtual machines with 1,500-byte packets and real loss, after `deploy/allow-bbr`, on a link of 50 Mbit/s and 60 ms. The figures were recorded in `e691b02`, and [the journal](radio-links.md) has the method.

| packets lost | target, Mbit/s | to the train | to the depot |
|---|---|---|---|
| 1%, first run | 35 | 46.7 | 45.5 |
| 1%, second run | 35 | 45.7 | 46.4 |
| 3% | | 44.4 | 45.4 |
| 10% | | 36.1 | 41.2 |

### YCSB

`bin/tideline ycsb --records 250000 --operations 400000` runs YCSB 0.17 against one train of a fleet of three. It has been run only on six cores of an overloaded machine, so [its results](ycsb.md) are a lower bound. That page also shows how to run it against your own fleet.
