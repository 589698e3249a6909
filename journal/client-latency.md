# The clients of a train that is catching up

**The problem.** While 18 million writes kept all four cores busy, the train's own writes took 28 to 38 ms at p99, against 25. A run has about 850
of them, so its p99 is the ninth worst, and one stall of 50 ms decides it. We timed the stages of every write. At the median it
takes 1 ms. No stage owns the tail: a write wakes seven threads in turn, and each can meet a collection (2.5% to 4.5% of the time, 5 to 13 ms) or wait
out a 4 ms tick behind a busy thread. About 10 ms of what a client sees lies outside the commit.

One run each, on a quiet machine, with [the same unchecked history and trial builds](long-backlogs.md). Of the losers only the long turns were
committed, as the others were a switch each. Runs of one build differ by as much as most of these rows do. p99 in ms:

| | write, inside the commit | write, at the client | read |
|---|---|---|---|
| heavy work at nice 7, as before | 19.7 | 33.6 | 17.1 |
| and in turns of 20 ms, which a waking thread may cut short (`8e40dfc`) | 30.7, 20.1 | 47.5, 47.4 | 17.1, 25.2 |
| heavy work in the kernel's idle class | 13.3 | 26.0 | 12.7 |
| ZGC | 20.5 | 32.1 | 14.5 |
| *later, with half the garbage and files kept cached* | 15.9 | 26.7 | 16.1 |
| a write never waits for two slices of backlog | 15.2 | 26.7 | 15.8 |
| only three cores fold | 19.4 | 28.8 | 15.3 |
| both | 14.3 | 25.0 | 13.0 |
| both, and the compiler at nice 7 | 11.2 | 28.8 | 14.0 |

**The idle class was the best single step, and we refused it.** Beside one busy process an idle thread gets 0.3% of a core. The catch-up would crawl, and since
a collection must wait for every thread, the whole replica would stop for seconds. Three cores took 7.3 to 9.2 s against 8.3, for no clear gain.
We kept the rule about slices, which is three lines.

We had expected the hottest record to own the tail. On a long backlog it was reads that went to the disk: see [long-backlogs.md](long-backlogs.md). On 28 cores what remains is the disk,
where the log's syncs wait behind some hundreds of megabytes a second of new files (21 to 37 ms at p99), and the collector.
