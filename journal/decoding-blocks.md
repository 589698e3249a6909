# Decoding and verifying blocks faster

**Problem.** A returning train decodes and verifies every missed write. That was about a quarter of a catch-up's CPU, and
343 bytes of garbage a write. Each column became a whole array, then another for its forecast, then text, and a last pass
read every value back to check that it was JSON.

**How we measured.** The machine was shared, and one build varied from 145 to 460 ns a write within minutes. So both builds
ran in one JVM with a replica's options, in turns, on the same 262,144 writes, and the figures are medians of the ratios.
Even these move: on the railway workload the gain was 1.4 to 1.6 in quiet spells and only 1.04 in the busiest. The old build had
`MalformedException.unless` inlined too, which alone was worth 1.14 (the JIT inlines no method of an exception unless told to).

## What won

**All columns are open at once, and text is made row by row in its final place** (`0b6df94`). Numbers are unpacked 128 at a time.
**A template is proved once.** It is legal with any numbers if it is legal with the worst: `0` for a plain number, `00` for one that may
have leading zeros, and a letter for a hash or a time. A vocabulary is stored as one JSON string and checked as one. Whatever cannot
be proved so is checked value by value. Decoding is therefore the verification, and a large block is never decoded twice.

| one run of each | verify, times faster | bytes allocated a write | encode | join |
|---|---|---|---|---|
| railway, quiet spell (233 to 145 ns) | 1.6 | 343 to 107 | | |
| railway, busy spell (361 to 340 ns) | 1.04 | 343 to 106 | 1.09 | 1.03 |
| UUID ids | 1.52 | 422 to 136 | 1.01 | 0.98 |
| nested | 1.67 | 472 to 197 | 1.14 | 1.25 |
| floats (busy) | 1.10 | 427 to 129 | 1.13 | 0.99 |
| free text | 1.53 | 721 to 247 | 1.01 | 1.13 |
| all `keep` (busy) | 1.04 | 406 to 145 | 1.16 | 1.13 |
| 100 KB bodies | 1.40 | 228,000 to 96,000 | 1.05 | 1.12 |
| Cyrillic text | 2.49 | 845 to 367 | 1.10 | |
| 250 collections | 0.83 | 365 to 164 | 1.01 | |
| blocks of one write | 0.92 | 3,255 to 3,593 | 0.98 | 0.90 |

Two cases lost. With 250 collections, thousands of open columns no longer fit the cache. A block of one write only pays for opening them.

`bench blocks` (last in `accebff`), two runs of each build in a busy spell, could not settle it. With the default heap, verifying took 789 and 1,526 ns before and 341 and 405
after, but encoding 805 and 1,468 before and 1,912 and 2,567 after. With a fixed heap touched in advance, verifying took 377 and 392 against 390 and 369, and
encoding 1,796 and 738 against 1,448 and 1,695. We suspect page faults in a growing heap, and trust the runs in turns more.

## What lost

| idea | result |
|---|---|
| Taking each number from the bits when it is asked for | 303 ns against 268 for 128 at a time. 32 and 512 at a time were no better than 128. |
| One pass over all columns, 256 rows at a time, and fetching ids ahead (`e17d708`) | 8 to 20% slower once warm. A cold JVM spent 0.25 s less on its first 1.8 million writes, which was lost again by 18 million. |
| A copy of each writer's next id in a small table (`5ce7dd4`) | 1 to 5%, though a trial that faked those ids had promised 13%. Not worth a class. |
| Cutting templates row by row when encoding, with no text built (`e1b1c6f`) | 734 ns against 591 on the railway workload, and 2,235 against 2,662 on free text. Fetching 64 values at once gained as much there in ten lines. |
| Training the JVM's start-up cache on a catch-up's blocks | The first four blocks took a quarter less of the decoding thread, but the compilers used more than that. |

## Wrong guesses

- We reckoned on 85 ns. The machine code of one cell is about 250 instructions: bounds checks, and fields loaded again after every call.
  The profile is now flat: holes 19%, ids 15%, unpacking 10%, and nothing else above 7%.
- One rare call in the unpacking loop made the compiler keep every variable on the stack. Without it the loop went from 17% of the time to 7%.
- We took the third-level cache for granted. On this machine a random read costs 6 ns within 1 MB, 126 ns within 4 MB and over 200 beyond.
- Encoding hardly moved. A fifth of it follows the pointers of the `Write` objects that it is given, and the rest is as flat as decoding.

A cold JVM still spends 0.4 to 0.9 s on its first four blocks, and its compilers about a second more (on two cores).

## Is it still safe?

A proof that is wrong would let a bad value into the log for good. `TextColumnTest` packs columns with planted faults, and demands that
they are refused exactly when a value is not JSON. Of five faults that we planted in the proofs it caught four, and the fifth now has a test of its own.
Jazzer then tried 839,000 blocks in five minutes. We also damaged 4.2 million blocks at random, most with zstd off so that the damage reached
their literals. Of those 1.7 million were accepted, and every id and value in them was legal when checked one by one.
