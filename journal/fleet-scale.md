# From 24 replicas to 2,400

What each step taught us. The figures of the runs that count are in [fleet-runs.md](fleet-runs.md). All were single
runs on virtual machines, whose speeds differ.

## The first storm failed, and it was half the rig's fault

At 240 replicas, 70 trains came back from ten minutes out. Every promise held, but every target was missed.

| | first try | second try |
|---|---|---|
| replicas to an 8-core machine | 20 | 15 |
| collector | G1 and Serial, mixed | Serial |
| trains yield cores to depots | no | yes |
| cores busy in the storm, median machine | 81% | 44% |
| seconds to current, median / worst | 40.7 / 93.2 | 7.0 / 14.9 |
| lag of connected replicas in the storm, p99 | 40 s | 0.9 s |

We changed these at once, with 20 minutes of other work on the store between them, so we cannot apportion the gain.
What the first record showed:

- **A storm is not only the returning trains' problem.** Their ten minutes of writes reach everyone within one minute, so
  the live rate at every replica goes from 21,000 to about 120,000 a second. We had sized the machines for 30,000.
- **A returning train takes every core that it can get**, over two of them for seven seconds. Depots on the same machine
  were left 0.4 core and fell 17 to 40 s behind. No real depot shares a machine with trains, so trains now run niced.
- **One slow depot holds up many trains.** They may not say `current` while their depot lacks a backlog, so dozens
  turned current in the same instant, long after their own transfers had ended.
- **A real bug:** the tree took a slow depot for a broken link, and sent it its backlog several times
  ([depot-tree.md](depot-tree.md)). The second try ran before that fix, and the 2,400 after it.

## The full storm failed for want of cores

We sized it from the second try, at 160 machines. Requests for 162 and then 110 failed, and we got 64, which we
expected to be short by about a third. It was far worse: 187 s to current at the median, and promise 4 broken. Our errors:

- **We scaled from 240 writers.** With 2,400, on a smaller heap, a train's steady cost was 0.13 core and not 0.08.
- **We forgot the compaction.** Every machine was full from 590 s, half a minute before the first train returned.
- **Overload compounds.** A train that is kept waiting has more to fetch, and 186 trains moved to a second depot, though
  the killed one had only 39. See below.
- **The check itself got in the way.** Replicas that had settled were exporting 0.3 GB each on the same cores as those
  still catching up.

What it did show is that overload costs only time: 7 million checks found no hole, no false `current` and no refusal.

At 10,000 writes a second on the same machines the median fell to 6 s and every promise held, yet the p99 was 90 s. All 13
late trains were on two saturated machines. With 11 returning trains to a machine, the p99 of 700 is simply the slowest
machine, so a shared rig needs room to spare on its worst host and not on its average one.

## Why 186 trains changed depot

The run's logs were not kept, so this is inference. The depot that was killed accounts for 39.

| suspect | finding |
|---|---|
| A busy depot sent them on | No. That takes 96 backlogs at one depot, and each had 39 trains. |
| Heartbeats wait behind slow work | No. In the simulator, with every lane taking up to 20 s and stalls of 8 s, no link ends (`StarvationTest`). Nor did any in the first seconds of a storm of 33 real replicas on four cores. |
| A stalled train | Loses its link, but goes back to the same depot. |
| A stalled depot | After 10 s of silence it loses all its trains at once, as it must. Four such stalls would explain the rest, and 1% of the replicas did take over 10 s to answer a write. |
| A stalled rig | With 27 replicas and the rig on one core, every link fell silent in the same seconds, twice, though the replicas at both ends were running. The proxies had stopped. Some trains then came back at another depot. |

So it was most likely real silence, from depots or proxies that got no core for 10 s. We changed nothing, because moving was a symptom and
added no load: the trains that moved took 192.9 MB at the median against 194.9, and 950 duplicates each against 1,220.

## The collector decides how many replicas fit

The same run, four machines each, trains that stayed connected, at 21,000 writes a second:

| | cores | memory | a returning train's CPU, over two minutes |
|---|---|---|---|
| G1, 768 MB heap | 0.125 to 0.137 | 0.92 to 0.96 GB | 42 to 47 s |
| G1, 512 MB | 0.135 to 0.161 | 0.66 to 0.69 GB | 44 to 51 s |
| Serial, 768 MB | 0.074 to 0.096 | 0.94 to 0.95 GB | 33 to 40 s |

The large scenarios use Serial. With the default 2 GB heap each replica grew to 1.6 to 1.9 GB, which is fine on a train
and ruinous at 20 to a machine. A JVM also spends about 16 CPU-seconds in its first minute, against 5 later, so a dense
fleet starts saturated, and the report takes its calm figures from later on.

## Smaller things

- **The rig must not be the one that starves.** Its proxies stand for the network. In the first 400-process run it got
  half a core of a saturated machine, and the fleet was 40 s behind at 400 writes a second.
- **Replicas on one machine compact in step**, because they get the same writes at the same time. The peaks in the
  reports' machine load come from that, and a real fleet would not add them up.
- **We first gave each depot six peers**, to keep its sockets constant. The tree is shallowest with all depots linked, so
  they now are, and a depot has a socket for each other depot and each of its own trains.
- **Bytes a write depend on how many writers there are.** 240 writers sending a dozen writes at a time cost 7 bytes a
  write, which flatters: writes of one batch share a time and a clock. Trust the figure from 2,400.
