# Waiting for a core

**The problem.** This follows [an earlier look](client-latency.md) at the same clients. During a ten-minute catch-up on four cores, the train's own writes should have a p99 of 25 ms. It was 24 to 27 at `0424b4a` and 26 to 34 at `e36e6ad`, and we did not know what had changed it.
Run in one sitting, the two cannot be told apart, and **both miss the target in most runs**. We tried shorter turns on a core, and removed them again.

## The p99 of one run says little

A run has about 650 writes, so its p99 is its seventh worst, and two or three bad moments decide it. In the sitting below, `0424b4a` itself gave from 24 to 42 ms. So we did not bisect.
We timed every call, every task of the loop and the commit lane, and every safepoint, in builds that were not committed, on a shared machine. With 12 million writes, and run alternately, the two commits could not be told apart:

| a write, in ms | median | p90 | p97 |
|---|---|---|---|
| `0424b4a`, two runs | 8 / 7 | 19 / 18 | 26 / 27 |
| `b3d8795`, two runs | 6 / 7 | 20 / 17 | 28 / 26 |

We found one thing that the loop had gained. Since `cb77df6` each call for the status joined two maps of 2,400 heads to an empty one, which was 0.4% of the train's CPU, and the benchmark asks up to 50 times a second. That is gone,
but it is too small to explain the difference that we had recorded, and **we have not shown what did**.

## The tail is the wait for a core

A slow write has no one long step. It wakes seven threads in a row: the socket's, its own, the loop, the commit lane, and back. By the kernel's count, those threads spent about as long waiting for a core as on one.
The store's heavy work already has a low priority, but that only sets its share. A thread that wakes may still have to wait until another's turn ends, and a turn is 2.8 ms here.

Whole runs of one build took from 12.8 to 19.3 CPU-seconds with different settings, mostly as the machine's load changed, and their tails followed that. So a script changed the threads' settings from outside every 150 ms, in random order, **within** a run.
These are four runs of 24 million writes at `b3d8795`, with about 400 of the train's own writes for each setting, in ms:

| setting | mean | p90 | p97 | verdict |
|---|---|---|---|---|
| as it was | 7.2 | 15 | 23 | |
| heavy work only when a core is idle (`SCHED_IDLE`) | 4.8 | 8 | 16 | a busy host would starve the catch-up |
| heavy work at nice 19, not 7 | 5.4 | 10 | 15 | likewise |
| heavy work takes turns of 30 ms | 6.3 | 12 | 22 | too little |
| so do the JIT compilers, at nice 7 | 6.0 | 12 | 21 | too little |
| **a request's threads ask for turns of 0.3 ms** | 5.1 | 9 | 12 | built, in `9a0fbec` |

Since Linux 6.12 a thread may choose the length of its turns, and one with shorter turns gets each sooner. Its share stays the same, so this needs no privilege and starves nobody.
`serve` asked once, before it started any thread, and the store's workers gave it up. We repeated the trial twice in that form, and the gain was smaller:

| trial | writes for each | mean before | after | p97 before | after |
|---|---|---|---|---|---|
| four runs | about 480 | 6.3 | 5.5 | 17 | 16 |
| six runs, while the machine was heavily loaded | about 1,100 | 14.0 | 10.6 | 60 | 47 |

In the first of those, turns of 0.1, 0.7 and 1.5 ms gave means of 5.9, 5.9 and 5.6, so the length matters little.

## The result

`bench catch-up --no-digest`, in pairs of runs that alternated between the commits, with fresh seeds, on an otherwise idle 32-core machine. Our time limit cut off the first run of `0424b4a`.

| the train's write p99, ms | every run | median | runs under 25 |
|---|---|---|---|
| `0424b4a` | 25.8 / 30.0 / 31.7 / 23.8 / 27.3 / 27.2 / 42.1 / 25.6 / 34.8 | **27.3** | 1 of 9 |
| `9a0fbec` | 28.0 / 30.8 / 37.7 / 28.3 / 22.5 / 25.7 / 31.3 / 24.8 / 25.9 / 22.4 | **27.0** | 3 of 10 |

With 6 million writes, where the first cold second weighs more, single runs gave 36 ms against the old commit's 39 for `free_text`, 49 against 32 for `nested`, and 43 for `floats`.

The commit before the change was not in that sitting, so we ran two more. Only the second has the same code with and without it.

| sitting | build | the train's write p99 in ms, every run | median | single local writes a second, median |
|---|---|---|---|---|
| first | `67d9527`, without | 25.8 / 28.8 / 27.3 / 30.1 / 26.2 | 27.3 | 27,800 |
| | `0d42c13`, with | 22.9 / 23.8 / 32.6 / 22.3 / 27.0 | 23.8 | 25,800 |
| second | `ef14152`, without | 47.5 / 28.6 / 25.5 / 26.3 / 36.9 / 23.9 / 29.9 | 28.6 | |
| | `ef14152`, with | 22.2 / 28.6 / 27.4 / 29.8 / 27.0 / 29.8 / 31.0 | 28.6 | |

The first looked like a gain, and the second showed none at the median. The worst runs were better with it, and single writes may have been slower. That is too little for a system call made by number, so **it was removed**.

**What is left** is the collector's pauses, about five a second of 5 ms each, the fsync of a slice of backlog that a write may wait behind, and the seven wakings themselves.
Not unloading classes shortened the two to four `Remark` pauses of a run from 6 to 11 ms to 1, in the one run that we tried. They are too few to move the p99, so that flag stays out.

## A second look, after packed runs

A return now takes 4.5 s, and its clients' write p99 has risen to 50 to 70 ms. **It is still the wait for a core, and the targets of 25 ms for writes and 15 for reads are still missed.** All runs below are `bench catch-up --no-digest` near `df9984c0`, on an otherwise idle machine, and each passed its check of the data.

We traced every slow call, every long task of the loop and the commit lane, every long sync and every pause, in five runs. We had expected one stall as the link comes up, as [an earlier trace](calm-train.md#a-returning-trains-clients) showed.
There is such a stall, of 30 to 70 ms, but about a fifth of all writes take over 25 ms, from the first second to the last. Most lie beside a commit of 12 to 40 ms, in which neither the sync nor the reading of records took long. A slice of backlog costs that lane only about 4 ms of CPU. A run had two to four pauses of over 10 ms.

Then we changed one setting at a time, mostly from outside the process. These are three runs of each, in turn.

| setting | seconds to current | write median, ms | write p99 | read p99 |
|---|---|---|---|---|
| as it is | 4.2 / 4.5 / 4.7 | 14 / 15 / 16 | 84 / 66 / 123 | 25 / 20 / 29 |
| one message to a commit | 4.6 / 5.1 / 4.9 | 13 / 17 / 16 | 55 / 60 / 64 | 23 / 25 / 18 |
| two workers in place of four | 5.8 / 5.2 / 5.2 | 11 / 9 / 10 | 44 / 52 / 46 | 20 / 15 / 15 |
| heavy work kept off one core | 5.1 / 5.2 / 4.8 | 11 / 13 / 11 | 42 / 50 / 46 | 16 / 19 / 18 |
| turns of 0.3 ms for requests, and the compilers at nice 7 | 5.0 / 4.5 / 4.5 | 11 / 11 / 9 | 39 / 39 / 47 | 19 / 17 / 14 |
| the workers in the idle class | 5.2 / 4.7 / 4.7 | 7 / 7 / 7 | 41 / 35 / 34 | 13 / 18 / 14 |

**The last row is about the floor of what scheduling can do, and even it misses the target.** So over half of a median write is waiting behind the store's workers. What remains is presumably the compilers, cold code, the pauses and the sync of a slice. We refused the idle class again, for [the old reason](client-latency.md).

Short turns help only together with lower compilers. In a noisy sitting of four runs each, where a return took 4.6 to 6.9 s, the median write took 18 ms with neither, 17 with short turns, 18 with lower compilers, and 14 with both.

We built that pair ([the patch](attempts/short-turns-and-low-compilers.patch)). A train asks for it when a verdict says that it lacks a million writes. These are seven runs of one build with it and seven without, in turn.

| median, and range | without | with |
|---|---|---|
| write median, ms | 14.5 (13.6 to 15.5) | 10.5 (9.8 to 10.8) |
| write p90 | 32 (29 to 41) | 25 (21 to 26) |
| write p99 | 52 (48 to 72) | 42 (38 to 58) |
| read p99 | 20 (16 to 28) | 19 (14 to 33) |
| seconds to current | 4.37 (4.31 to 5.24) | 4.69 (4.30 to 5.46) |
| the train's CPU-seconds | 16.1 (15.8 to 19.6) | 17.4 (16.0 to 20.0) |

**We left it out.** It takes a fifth off the write p99, and meets neither target. The mean return was 3 to 4% slower with it in each of the three sittings. That is within the noise of each, but the storm is bound by the trains' CPU, and we could not try it there. A compiler's priority also cannot be raised again without privilege.

Meeting 25 ms needs less work on the train, so that a core is free, or fewer wakings in a write. We tried neither.
