# What profiling a catch-up taught

All runs are `bench catch-up`: 18 million writes, a train on four cores, one run each, on an otherwise idle 32-core machine.
Runs of one commit differ by about a tenth. On the shared machine, at a load of up to 1,000, the same run took 22 s and taught nothing.

**Where it went at first.** `baseline` took 13 s with all four cores busy: it was never the link, the log or the depot. Of the train's
51 CPU-seconds, about 18 went to folding writes into sorted runs, 8 to verifying blocks, 5 to the JIT compiler and 3 to the collector.
The depot's own clients waited up to 2.8 s, mostly while `keep` writes looked up hot records through many runs.

**Folding waits for memory.** No method stood out; the profile was flat across code that only moves bytes. That pointed at page
faults and address translation, which cost double in a virtual machine.

| at `1f4399e` | seconds | train's CPU seconds | of them in the kernel |
|---|---|---|---|
| ordinary pages | 11.1 | 40.9 | 3.5 |
| transparent huge pages | 8.1 | 30.5 | 1.5 |

Huge pages won, though the first run was also the colder. They cost a lightly loaded replica 33 MB (97 against 129, PSS), so a host
with hundreds of replicas should pass `-XX:-UseTransparentHugePages`.

**A wrong guess: that the clients' tail was the collector's.** Tried at `02ad797`:

| collector | seconds | write p99 ms | read p99 ms |
|---|---|---|---|
| G1, pauses up to 30 ms | 13.8 | 165 | 60 |
| G1, huge pages, heap fixed at 2 GB | 10.5 | 76 | 44 |
| ZGC | 12.1 | 80 | 43 |
| generational Shenandoah, huge pages | 12.2 | 113 | 40 |

With next to no pauses the tail stayed. A write passes through several threads, and each waited for a core. Running the store's heavy
work at a low priority (`60e5565`, which also folds a block while it is still decoded) took it to 35 ms. G1 stayed, with its small
heap when idle. A trace of the remaining slow calls shows no pattern by record or by moment. The target of 25 ms is still missed.

**A storm's cost is not in the backlog.** Stored blocks go out untouched. What the depot pays for is its own live writes, TLS, and
joining the small blocks at the end of its log once for every train: a third of the shipping threads' samples. That joined
tail is now shared: see [storm.md](storm.md).

**A binary search is not cheap when a probe is.** With 1,000 restarts of every writer inside the log, a handshake took 1.1 s, 90% of it in
`Log.find`: to compare a map with an old checkpoint is to walk the lineage back that far. Galloping back from the newest end (`0206224`) took it to 27 ms.

**Measuring fairly.**
- Live writes sent to the depot's API carry one tag, and would flatter the bytes of a live stream. `steady` feeds 2,400 writers over a link.
- Tarantool first ran through the link proxy, at 120,000 writes a second, and at 238,000 without it (both on the shared machine). It now connects directly.
- Subtracting the depot's earlier load from its CPU in a storm gave a negative cost, since the JIT was still at work. The figure was dropped.
- Preparing a history is itself a job: 644 million writes take four minutes, and two full-size runs were lost to time limits set too tight.
