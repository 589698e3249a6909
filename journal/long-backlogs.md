# A long backlog: from 4.5 to 9 million writes a second

**The problem.** 5 h 58 min of writes took 144 s against a target of 120, with half of 28 cores idle, and the train's own clients
waited up to a second. We had blamed flushes that take turns within a 2 GB heap. That was wrong.

Each figure is one run of 150 to 250 million writes. "Quiet" is an otherwise idle 32-core machine, with the train on 28 cores.
"Busy" is 10 cores of a shared one, where runs of one commit differ by a fifth. These trials ran `bench catch-up`'s homecoming on one kept
history with one seed, **checked no data**, and used builds with timing and switches added, which were not committed. The hashes name the nearest commit.
[The benchmarks' history](benchmark-history.md) has checked runs, with fresh seeds.

| step | quiet, million a second | busy | the train's worst read |
|---|---|---|---|
| before | 4.5 (at 644 million) | 2.4 | 540 ms (busy) |
| 3 GB heap, a second pool for flushes, rare compaction (`8e40dfc`) | 6.5 | 3.1 | 470 |
| the same in 2 GB | 6.8 | 2.9 | 520 |
| a message's blocks side by side, new files kept cached, a faster decoder (`91c6263`), in 2.5 GB | 9.3 | 4.6 to 5.9 | 70 |
| 20 folding threads in place of 28, and 7 compacting in place of 14 (23 and 10 were shipped) | 10.6 | | 110 |

**The limit seems to have been the link's window.** That is from arithmetic, since the fourth step changed several things at once. Runs two and a half times as large bought nothing, and cost 1 GB. A message is confirmed only when
it is folded and logged, 16 MB may be unconfirmed, and a message's two blocks were folded one after the other. So at most 14 cores could
fold, and none while a flush held them all. Now blocks are folded side by side, and a flush gets two thirds of the threads. A pool of its own for flushes
did that too, but with more threads than cores every collection waited 2 ms at the median for one that was off its core.

**Reads were going to the disk.** RocksDB's file writer tells the kernel to forget what it wrote, so the newest rows were the coldest, and were
read from a disk that the catch-up kept busy. Half of the time that reads spent in the store was in `pread`. Neither Java nor C can turn that off, so
`TableWriter` calls the C++ constructor by its symbol, and does without if the symbol is gone. Compaction's kernel time fell from about 50 s to 6,
helped by a `malloc` arena for each core.

**Compacting rarely.** Each round rewrites all the older rows. During a backlog it now waits for 4 GB of new files, not 1 GB or 128 files:

| 250 million writes, quiet | seconds | compaction's CPU seconds, to its end |
|---|---|---|
| as in steady state (this run also logged larger slices) | 24.4 | 190 |
| rarely | 23.6 | 90 |

Some of that work now comes after the train is current, so `bench catch-up --aftermath` counts it. A read may meet fifty layers of
files, which filters make cheap, except for a contended record, which is in every one. So a flush reads such a record (over 128 entries) and writes it whole.
Its removals are also thinned by hashing before they are sorted. Neither change was measured alone.

**Room for the collector.** A heap of 2.5 GB, kept half free, with a fixed threshold for marking (`260a454`) took 18 million writes on 4 cores in 6.3 / 6.7 / 6.1 s, against 7.8 / 7.0 / 6.2
alternately. On 28 cores it made 272 pauses in place of 460, and was 3% faster, for 0.5 GB.

**What gained nothing.**
- Writing rows to their sorted places, in place of fetching them in sorted order: 268 to 286 ns a write against 289 to 298. Not worth its code, and not committed.
- The compiler's default inlining: 280 against 290 ns, for twice the compiler's work in a cold train.
- We estimated, and did not build, a pass that drops overwritten readings before they are sorted. It must decode twice, and `keep` writes are a
  third of what remains, so it would save about a quarter, and only while ids are few.

**What is left.** All 644 million take 69 s, at 9.3 million a second, since more of the compaction falls within so long a run. A write costs about 1.8 µs: nearly half in decoding and folding, a third in writing files, and the rest mostly in compaction. On 28 cores
the collector stops everything for 12% of the time. Runs are large arrays, and G1 answers each one that takes it past its threshold with a pause,
about 15 of them for each cycle that frees anything. ZGC made as many pauses, shorter, and was no faster. Runs outside the heap would
end that, at the price of counting references to them; we did not build it.
