# The process: memory, collector and the path of a write

One set of JVM options has to suit a replica that idles in under 150 MB, and one that folds a backlog in a gigabyte of heap
while its clients wait under 25 ms. All figures are from a 32-core machine that others were loading, with load averages
from 10 to over 200. Memory repeats well there. Times do not, and start-up (1.5 to 3.8 s in every variant) is not resolved at all.

## A lightly loaded replica

A depot and seven trains with TLS, 55 to 160 writes a second, for 30 to 45 s. Medians, in MB. PSS counts a shared page once
among the processes, and RSS in each.

| options | RSS | PSS | threads |
|---|---|---|---|
| G1 as it comes | 223 | 185 | 64 |
| Serial | 178 | 141 | 36 |
| generational Shenandoah, class cache | 267 | 214 | 71 |
| G1 on 4 threads, shrinking when idle, `malloc` trimmed | 164 | 128 | 43 |
| the same, with the class cache | 149 to 157 | 95 to 99 | 43 |
| the same, with huge pages: **the default** | 171 to 184 | 118 to 129 | 43 |
| Serial, C1 only, class cache, no huge pages | 134 | 80 | 35 |

So the default is under 150 MB by PSS where several replicas share a machine, and **not by RSS**. Single replicas reached 219 MB
for a while. Huge pages cost 25 MB here and are kept for what they do for catch-up. To pack a machine, use the last row:
`TIDELINE_JAVA_OPTS='-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages'`.

We expected the class cache to take most of the memory away. It saves 30 MB of PSS, but all 46 MB of it is resident, and the
20 MB that the JVM writes to is not shared. Leaving classes unlinked, so that fewer pages would be touched, was worse (170 and 114).
Making it takes 14 s, so `serve` never waits for it: the first build, `prepare` and the lab's commands make it.

## The collector

`bench catch-up`, 18 million writes, one run each at a load of about 45:

| | seconds | longest pause, each end | pauses over 25 ms | train's peak |
|---|---|---|---|---|
| G1, aiming at 10 ms | 25.4 | 54 and 57 ms | 19 of 498 | 1.3 GB |
| Serial | 27.3 | 182 and 196 ms | 49 of 1,771 | 2.3 GB |

G1 won on its worst pause, though Serial takes less processor time. At a load of 15, and 115,000 local writes a second, G1's
longest pause was 11 ms. Shrinking the heap to 40% free made five times as many collections under single requests, so it is 50%.
The heap has since been given more room, [for a backlog](long-backlogs.md) and [for a busy depot](storm.md). That costs a light replica about 12 MB.

## Local writes

`wrk` against one depot with fsync: half the ids skewed, 15% `keep`, three rounds of 8 to 10 s, the first of them cold.
These runs checked status codes only; `bench local-writes` checks the data.

| change | batches of 1,000 | single requests, 64 clients | load |
|---|---|---|---|
| first version | 71, 86, 68 thousand a second | 15, 18, 18 thousand | 20 |
| a filter on each of the store's runs | 91, 117, 103 | 16, 24, 20 | 14 |
| 4 carrier threads, not 8; 3 optimising compilers, not 1 | 112, 113, 121 | 23, 26, 28 | 15 |
| the same on a swamped machine | 65, 85, 99 | 10, 12, 11 | 50 to 85 |

We guessed that parsing JSON would limit batches. It runs on the clients' own threads, and never did. The one commit thread does:
45% of it went to searching about a hundred runs for each `keep` write's record. Single requests are limited by hand-overs between
threads, which is why they suffer most when cores are short (5,300 a second in one `bench local-writes` at a load of 96).

Each connection has a virtual thread, so that a handler reads as a plain sequence of steps. Its waits have no timers of their own,
since those kept a further thread busy for 5% of all processor time. Metrics and status are written by hand from one record; we did not
measure a metrics library against that.

## Abuse

A script sent one replica and its train 300 bodies of 1 MB at once, then 40 batches of 16 MB, then 3,000 readers that never read,
then batches of two million fields. The readers ended it the first time (see [bugs](bugs.md)). Now it survives all of them within
2.3 GB, with equal digests. But a batch is one commit, so other writes wait behind a pathological one: up to 8 s behind those fields.

Jazzer ran for a minute on each decoder, and found nothing: 0.8 million inputs to HTTP, 2.5 million to batches, 2.9 million to
framing and 1.4 million to protocol messages.
