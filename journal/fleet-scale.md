# From 24 replicas to 2,400

What each step taught us. The figures of the runs that count are in [docs/fleet.md](../docs/fleet.md). All were single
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
  the killed one had only 39. We did not find out why.
- **The check itself got in the way.** Replicas that had settled were exporting 0.3 GB each on the same cores as those
  still catching up.

What it did show is that overload costs only time: 7 million checks found no hole, no false `current` and no refusal.

At 10,000 writes a second on the same machines the median fell to 6 s and every promise held, yet the p99 was 90 s. All 13
late trains were on two saturated machines. With 11 returning trains to a machine, the p99 of 700 is simply the slowest
machine, so a shared rig needs room to spare on its worst host and not on its average one.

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
