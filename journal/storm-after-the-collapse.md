# The storm of 2,400, after the collapse

## The problem

Release 0.4.0 collapses in [`storm.rig`](../scenarios/storm.rig). All 60 depots left `current` within 8 s of the first write, and none of the 700 returning trains ever became current. No test had 60 depots.

## The question for many machines

One machine of 32 cores can simulate the 60 depots' control plane, but it cannot run 2,400 processes at 30,000 writes a second. So two things need the whole fleet:

1. Does the fleet keep every promise with the fixes, on machines that are unevenly slow?
2. Where does a returning train's time go: to its link, its own cores, its depot's cores, or to waiting for others?

The scenario needs half a core for each replica, which is 149 machines of 8 cores. That is also what the earlier runs had, so the figures can be compared.

## The answer

**The fleet no longer collapses, but it still misses promise 4, and the storm is eight times as slow as its target of 20 s.** The limit has moved from the depots' loops to the trains' cores.

Each column is one run, with TLS and fsync, in two sites 30 ms apart. Every run got other machines, whose speeds differ. The prototypes were 13 rough patches on 0.4.0, which never passed the test suite.

| | `0424b4a` | release 0.4.0 | prototypes | `9581d76c`, spoiled | [`aa419aa1`](fleet/storm-2400-aa419aa1.html) |
|---|---|---|---|---|---|
| returning trains that became current, of 700 | 700 | 0 | 700 | 620 | 698 |
| seconds to current: median, p99 | 12, 41 | never | 28, 104 | 136, 225 | 60, 166 |
| seconds until own writes are safe: median, p99 | | 12, 201 | 5.6, 8.3 | 2.9, 39 | 1.6, 8.8 |
| lag p99 in seconds: calm, storm | 0.6, 1.7 | 541, 715 | 1.2, 38 | 12, 80 | 1.1, 15 |
| seconds for which a depot was not current: median, worst | | all | worst over 80 | 117, 347 | 5.7, 57 |
| cores when calm: a depot, a train | 0.26, 0.07 | 1.3, 0.19 | 0.51, 0.16 | 0.52, 0.16 | 0.55, 0.19 |
| the median machine's busy share in the storm | about 70% | | about 70% | 92% | 84% |
| promises | held | 4 broken | held | not checkable | **4 broken by 2 replicas** |

The last two runs sample an uploading train four times a second, where the others did so every 5 s. That alone takes about 2.5 s off the time until its writes are safe.

At `aa419aa1` no read showed a hole, none of 1.7 million answers said `current` falsely, and no write was refused. 2,398 replicas had identical exports, the last of them 50 s after the last write.
The other two were returning trains on one machine, which was 96% busy. They had received 205 and 207 MB, as much as the trains that finished last, and were still catching up when the minute ended and the rig stopped their depots. So their own probes were never read in the final data, and the report marks that check of promise 1 as failed too.

## Where the time goes

All of this is from `aa419aa1`. The rig [traces each return](../docs/rig.md#where-the-time-goes).

**The limit is 9.5 s at the median and 10.6 s at p99.** That is what each train's bytes, 178 MB at the median, take at its link's 150 Mbit/s. The storm took 60 and 166 s, which is 6 and 16 times the limit.

| seconds from a train's restored link until | half | 90% | the last |
|---|---|---|---|
| it is linked, and has a verdict | 0.6 | 1.6 | 3.1 |
| its own writes are on a depot | 1.6 | 4.8 | 12.0 |
| it has taken its backlog | 60.2 | 119.7 | over 181 |
| it is current | 60.2 | 119.7 | over 181 |

| the mean return | the quickest 90% | the slowest 10% |
|---|---|---|
| seconds in all | 58.6 | 142.7 |
| of which dialling | 1.0 | 3.1 |
| queued at its depot | 8.9 | 30.0 |
| taking its backlog | 48.5 | 109.4 |
| waiting for its depot to be current, or for the last writes | 0.2 | 0.2 |
| seconds for which its link was sending | 9.2 | 10.3 |
| its CPU-seconds | 53 | 92 |
| seconds for which its threads waited for a core, added up | 162 | 417 |
| its machine: busy | 93% | 97% |
| its machine: stolen by the hypervisor | 1.7% | 6.1% |
| its machine: idle and waiting for the disk | 0.7% | 0.6% |

**The machines were computing.** A train's threads waited three to five times as long for a core as they ran, while its link was idle five sixths of the time. A depot in the storm used 1.0 core. Trains also waited in their depots' queues, but their machines were full meanwhile, so we do not expect shorter queues to help.

**The last ones were on slower machines.** Among the 80 machines with six returning trains, the quarter that was least busy in the calm (2.8 cores) had a median of 48 s, and the busiest quarter (4.0 cores) 100 s. A return took 47 CPU-seconds on the first, and 72 on the second. A slow train also has more to do, since the fleet keeps writing.

Such a machine has 8 cores for six returning trains and eleven connected ones. The connected trains and the rig take about 3 cores, because every train applies the 5 million writes that the others bring back. The six need about 320 CPU-seconds within a minute of each other, from the 5 cores that are left. So the work arrives faster than the machine can do it. A p99 of 20 s on these machines needs a return to cost about a third of what it does.

| CPU-seconds by thread, from 618 to 738 s | a returning train | a connected train | a depot of the storm |
|---|---|---|---|
| the store's decoding, sorting and flushing | 24.8 | 12.4 | 2.5 |
| RocksDB's compaction | 7.2 | | |
| committing to the log | 5.9 | 3.5 | 6.9 |
| the JIT compilers | 4.7 | 1.8 | 5.2 |
| the collector | 2.7 | 0.7 | 4.8 |
| the loop | 2.7 | 2.4 | 24.7 |
| sockets and TLS | 1.3 | 0.8 | 24.7 |
| the bulk, live and upkeep lanes | 3.0 | 4.6 | 50.3 |
| all | 55.1 | 28.1 | 123.6 |

Threads that ended within that time are missing from this table. From flight recordings of five returning trains and two depots:

- `LogWriter.fit` is 76% of a returning train's commit lane. It decodes and encodes again every block that holds any of the train's own writes. [The page on packing](packing-once.md) has two untried designs.
- `Blocks.without` is still 41% of a depot's bulk lane, and joining blocks is 55% of its live lane and 95% of its upkeep.
- In the calm, a connected train spends 0.046 core on compaction, 0.027 on commits and 0.019 on its loop. A train that is cut off costs 0.072, which is the whole target.

## What went wrong, and what we do not know

**The first run was spoiled by our own mistake.** We put the replicas on a disk of 8 GB for each machine, which 17 replicas nearly fill. At least 14 machines ran out, the rig failed on seven, and one machine's record was lost. Its figures come from the other 148, after we dropped torn lines.
A store with little free space also compacts in small, frequent rounds, which probably explains much of that run's 85 CPU-seconds for a return. The scenario needs about 12 GB on each machine, and the second run had 24.

**We do not know why this code is slower than the prototypes.** These are the candidates:

- The machines. Some lacked AVX-512, and within our one run a return cost half as much again on the slower ones.
- The rig now asks each returning train for its status twice a second.
- Blocks now travel whole, so a train may repack more of them. But all of its commit lane is only a tenth of its CPU.
- Every write now has room for an author.

One train alone shows no clear change. These runs of `bench catch-up --no-digest` alternated on a quiet machine:

| | `7f750409` | `01cf6734` |
|---|---|---|
| seconds to current | 9.57, 7.09, 7.26 | 8.06, 7.58, 7.94 |
| the train's CPU-seconds | 36.9, 27.0, 28.0 | 30.5, 28.8, 30.3 |
| its clients' write p99, ms | 65, 49, 64 | 53, 87, 54 |

The medians are 8 to 9% worse, and within the older commit's range. The same return costs 53 CPU-seconds in the fleet, where it has 22 million writes, a heap of 768 MB and cores that share their caches with 16 other replicas. We have not separated those.

**Our wrong guess** was that the depots' repacking made the prototypes' storm slow. [Packing once](packing-once.md) cut a depot's cores to a third in a benchmark of bursts, and the storm is no faster, because its depots were not the limit.

**Depots name stragglers too readily.** Their logs have about 3,000 changes to those lists, or 50 for each depot, though no depot had been slowed on purpose.

## What stands in the way

A train must do less for each write. In order of size, that is the store's 25 CPU-seconds, compaction during the backlog, the repacking of its own writes, and the compilers. [Small changes to the store](faster-catch-up.md) have gained nothing twice, so it takes either fewer writes for each train or a store that accepts sorted files whole.
