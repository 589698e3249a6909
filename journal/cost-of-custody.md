# What custody costs

The redesign adds work to every commit and every link. A prototype of the outbox's syncs had shown no cost (median ratio 1.03, with single pairs from 0.54 to 2.2), so we expected little. That guess was wrong.

## Method

Two commits ran alternately, three times each, on a quiet 32-core AMD EPYC virtual machine. Every run drew a fresh seed, and passed its check of sampled records.

    bin/tideline bench local-writes --seconds 6 --no-digest
    bin/tideline bench catch-up --no-digest

Each table is one sitting. Compare within a table, since the machine differed between sittings.

## The whole redesign

| figure | `2329f324` | `23c6e13f` |
|---|---|---|
| ten minutes missed, seconds to current | 14.5, 7.08, 6.85 | 9.04, 7.73, 8.16 |
| the train's CPU-seconds | 49.0, 26.5, 26.4 | 34.0, 29.6, 30.7 |
| the depot's CPU-seconds | 22.5, 10.5, 10.0 | 15.8, 13.4, 13.7 |
| the train's write p99 meanwhile, ms | 82, 33, 36 | 50, 51, 42 |
| link bytes for a missed write | 9.26, 9.28, 9.27 | 9.31, 9.31, 9.30 |
| thousand writes a second, singly | 20.9, 19.8, 23.5 | 5.2, 18.6, 17.7 |
| thousand writes a second, in batches | 228, 258, 284 | 89, 246, 256 |

The host withheld about 180 CPU-seconds from the first run of each commit. By the medians, a catch-up takes 15% longer and a depot 30% more CPU. Single writes are 15% slower, and batches 5%, which is within the noise.

## The outbox, parcels, the roster and the refill together

| figure | `2329f324` | `2b70ce92` |
|---|---|---|
| ten minutes missed, seconds to current | 6.89, 6.85, 7.28 | 8.03, 8.04, 8.72 |
| the train's CPU-seconds | 26.5, 25.6, 28.1 | 31.2, 31.3, 34.0 |
| the depot's CPU-seconds | 10.5, 9.4, 10.8 | 14.3, 13.8, 16.0 |
| the train's write p99 meanwhile, ms | 43, 30, 35 | 80, 50, 68 |
| link bytes for a missed write | 9.27, 9.27, 9.27 | 9.32, 9.30, 9.32 |
| thousand writes a second, singly | 21.2, 23.4, 18.9 | 17.4, 19.0, 15.6 |
| thousand writes a second, in batches | 195, 303, 267 | 257, 308, 215 |

## Parcels by themselves

The first commit has only the outbox, and the second adds the exchange of parcels.

| figure | `3285be9a` | `6fff9e47` |
|---|---|---|
| ten minutes missed, seconds to current | 7.61, 6.37, 6.77 | 8.57, 7.32, 6.97 |
| the train's CPU-seconds | 29.2, 24.2, 25.7 | 33.0, 28.1, 26.9 |
| the depot's CPU-seconds | 11.0, 8.6, 9.5 | 15.5, 11.9, 11.8 |
| the train's write p99 meanwhile, ms | 50, 48, 42 | 48, 56, 36 |
| thousand writes a second, singly | 17.3, 17.8, 20.8 | 16.1, 18.3, 20.5 |
| thousand writes a second, in batches | 170, 223, 278 | 246, 256, 285 |

Parcels were slower to catch up in all three pairs, by 3 to 15%, and cost the depot a quarter more CPU or worse. They did not change local writes.
So the loss in single writes probably belongs to the outbox, whose two copies are synced after the log. The outbox, the roster, signatures and forks were not timed by themselves.

## Where to look

One flight recording of each build was taken on an overloaded machine, where the new build ran twice as long under the same live load. So only the methods that are new mean anything.
On the train's commit lane, `OutboxWriter.append` had 37 of 116 samples, and `OutboxRelease.release` had 20, all in `ClockMap.meet`. Both walk a map of 2,400 writers, and client writes wait on that lane.
Nothing was tuned, because the bugs that lose writes come first.
