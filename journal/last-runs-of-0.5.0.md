# The last runs on many machines before release 0.5.0

## The questions for many machines

One machine has neither the cores for 2,400 replicas, nor the disk for 47 stores of real size, and it cannot lose its own power.

1. Does [`storm.rig`](../scenarios/storm.rig) keep every promise on the final code, and what is its p99? It gets the same 149 machines as before.
2. Does the fleet keep them on the railway's four kinds of link, with depots' links of 1 Gbit/s, mostly scoped trains and a frozen depot? That is [`storm-mixed.rig`](../scenarios/storm-mixed.rig). A depot's link can be capped only if it has a machine to itself, so it needs 60 small machines and 67 for the trains.
3. How long does one depot's storm take when each train has real cores and real data, full and scoped, and one train has been away for 5 h 58 min? That is [`storm-real-data.rig`](../scenarios/storm-real-data.rig).
4. Do power cuts under load lose anything? That is [`power-cuts.rig`](../scenarios/power-cuts.rig), on three machines.

## The storm of 2,400 full trains

**`storm.rig` kept every promise for the third time, but this was its slowest run since the collapse: the median is 17 s and the p99 143 s, against a target of 20.** This is [one run](fleet/storm-2400-9c356eef.html) of `9c356eef`, less `6b99c6d1`, which touches only scoped trains. Later commits fix rare recoveries.

| | `4e555bda` | `4f16a9b0` | `9c356eef` |
|---|---|---|---|
| seconds to current: median, nine in ten, p99 | 11, 22, 72 | 12, 27, 65 | 17, 46, 143 |
| the slowest train | | 79 | 201 |
| seconds until own writes are safe, p99 | 7.1 | 8.0 | 10.6 |
| lag p99 in seconds: calm, storm | 0.9, 2.7 | 1.5, 2.7 | 1.5, 18 |
| the longest that a depot was not current, in seconds | 3.9 | 1.4 | 87 |
| seconds from the last write until the last replica had it | | 1.7 | 55 |
| each replica's slowest read, p99 in seconds | | 0.9 | 19 |
| time that the hypervisor took in the storm: the median machine, one in ten | | 3.7%, 16% | 10.6%, 30% |
| CPU-seconds from 618 to 738 s: a connected train, a returning one | | 23.5, 41.6 | 22.5, 40.3 |

**We think that the machines explain it, but one run cannot prove that.** The trains did the same work as before, and the hypervisor took nearly three times as much. Thirteen of the 14 slowest trains were on machines that were 92 to 98% busy. We read the samples of the three machines that finished last, and two of them had needed 1.4 and 1.9 times the usual CPU time for the same calm work. A machine of this fleet has no slack for that, since its 16 replicas fill it in a storm anyway. Promise 4 held by only five seconds.

The code cannot be ruled out, because two changes reach this run. Short reads now have a fixed pool of threads, and [flushes wait longer on a crowded machine](flushes-in-a-storm.md), which makes reads dearer meanwhile. Reads took 0.7 CPU-seconds on a connected train and 1.2 on a returning one, against 0.4 and 0.7.

The later flushes gained less than we had estimated. These are the trains' CPU-seconds on the machines that lost under 4% of their time, of which there were 79 and then only 20.

| seconds into the run | 618 | 638 | 658 | 678 | 698 | 718 | 738 |
|---|---|---|---|---|---|---|---|
| `4f16a9b0` | 67 | 96 | 103 | 84 | 49 | 40 | 41 |
| `9c356eef` | 63 | 81 | 89 | 76 | 53 | 50 | 46 |

That is 41 fewer in the first 80 s, where we had hoped for 90. We kept the change for that, and it has no shown effect on the p99.

**What limits this storm.** The trains' links need 10 s. On the mean machine, 4.7 returning and 11 connected trains, the depots and the rig need about 500 CPU-seconds in two minutes, mostly within one, and it has 480 a minute before the hypervisor's share. So a p99 of 20 s needs the trains' work to fall by about half again, which only [runs that depots sort](packed-runs.md#what-is-left) might give. With four cores of its own and 100 Mbit/s, the median train [took 18 s](#one-depots-storm-on-real-data), of which its link needed 15.

## The storm of mostly scoped trains, which gave no result

**We ran `storm-mixed.rig` once, at `88c175d7`, and lost its records. So the second question is unanswered.** Each depot had a machine of three cores with a link of 1 Gbit/s, and 35 trains shared each of 67 machines with 8 cores and 32 GB.

The load ran to its end, and 120 of the 127 hosts had finished their final comparison four minutes later. That says nothing of the promises, which only the merged report judges. The other seven all held trains. On one the rig had been killed, and three stopped answering the network. We suppose that they ran out of memory when all their trains exported at once, but we saw no evidence. The step that was to pack every host's record then hung for three minutes, and the machines' budget ran out before we had copied any.

Two mistakes of ours lost it. We had planned the run with under four minutes of budget to spare, after the runs on real data had taken more than we meant them to. And we collected from all hosts in one step, so the slowest held up the rest. Copy each host's record as soon as it ends, and give each train's machine more memory than its trains' heaps.

So [sending stored ranges](stored-ranges.md) has not been measured at the fleet's size. The latest figures for 2,400 scoped trains are [those from before it](fleet-with-the-index.md#scoped-trains), and no run of that size has had a frozen depot or capped depots.

## One depot's storm on real data

These are single runs of `5a46fa09`, [full](fleet/storm-real-data-5a46fa09.html) and [scoped](fleet/storm-real-data-scoped-5a46fa09.html). [BENCHMARKS.md](../BENCHMARKS.md#one-depots-share-of-the-storm) has the times. The method and the scaling are [the evening's](the-evening.md): a store of 100 million assets does not fit a machine's 24 GB of disk, so there were 40 million, and the depots' logs lay in memory. The scoped run wrote for 240 s and not 600.

**Full trains kept every promise, and the slow ones are bound by their bytes.** On 20 and 5 Mbit/s, the median train took within 3% of what its bytes needed. So only sending less can help them.

| Mbit/s down | how it came | MB, median | the train's CPU-seconds, median |
|---|---|---|---|
| 300 | write by write | 190 | 30 |
| 100 | write by write | 191 | 27 |
| 20 | mostly compacted | 158 | 71 |
| 5 | compacted, and then write by write | 263 | 220 |
| 300, after 5 h 58 min | compacted | 1,004 | 138 |

The slowest class took 430 s, against 320 to 340 for [an earlier release on one machine](benchmarks-of-earlier-releases.md#one-depots-share-of-the-storm), with another shape of record and no preloaded assets. We did not run the two side by side, so we cannot say that it is no regression. For `train-3`, the compacted transfer was installed after 195 s. The other 240 s went on the writes made meanwhile, since the live stream alone takes over half of such a link.

The train that had been away for 5 h 58 min switched to a compacted transfer after three seconds, and was current in 41. So this run does not show a delta that outlasts the log's truncation. Only [an earlier release](benchmarks-of-earlier-releases.md#long-outages) has shown that at full size.

**Scoped trains were all current within 24 s, but fast links gained nothing over slow ones.** The depot's bulk lane took 272 CPU-seconds in 80 s, and 82% of that was filtering blocks. A folder that is filled from a history has no index of key ranges, and the depot had run for only two minutes. So this is the storm at a depot that has just been upgraded. No train moved to the idle second depot, which [later commits](range-index.md) address.

### The exports that never ended

Twenty of the scoped run's 47 replicas finished their final comparison, and all of those were equal. The other 27 were still exporting after 11 minutes, when we stopped them, so the report marks promises 1 and 4 as broken. We did not show that their data were right.

The cause was a real bug in the new parallel scans, which no test and no benchmark had met. A scan cuts its range into parts by halving the space of keys, and asking RocksDB how many bytes lie in each half. An export shrinks its parts to 16 KB when records compress well. But RocksDB counts a whole block at one key, so a block of over 8 KB was never divided, and the halving went on for all 2,568 bits of the longest key, across 119 files.

The simulator then found a second cause in the same place. RocksDB counts a file that has only range deletions in every range that overlaps it, so the search made cuts until the heap was gone.

| on the store of one stalled train, with four cores | records exported a second |
|---|---|
| as it ran | unknown; the export had not ended after 11 minutes |
| halving stops three zero bytes past a key | 28,000 and 31,000 |
| and the upper half gets what the lower one leaves, which also halves the calls | 34,000 |

We stopped each of those exports after about a minute. What remains is mostly the merging of rows from 119 files, and the search for cuts still takes up to a seventh of the time. `KeyPartitionerTest` pins both causes. Our first guess was an endless loop, and it was wrong for this train: its stack kept returning to the top.

## Power cuts

[One run](fleet/power-cuts-df9984c0.html) of `df9984c0` on three machines had 16 cuts in 205 s, which dropped every write that had not been synced. Seven of them hit all nine replicas at once. All eleven claims held, and none of 30,435 checks of the final data failed. The rig writes neither files nor counters, so [the outside checks](checks/since-df9984c0.md) cut the power under those, on loop devices of one machine.
