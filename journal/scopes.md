# Sending a train only its scope

## The problem

A full train on 5 Mbit/s needs over five minutes for ten minutes of the fleet's writes, and is within 5% of what its bytes take. That train is the storm's p99. With a twentieth of the records it needs 8.5 MB, which that link carries in 13.6 s, and the target is 20 s.

This page is about how a depot makes those bytes. [What a scoped train answers](scoped-api.md) is apart.

Unless it says otherwise, a figure is from one run on three cores of a machine whose load was about 100. The backlog is 18 million writes from 2,400 writers, and a scope has 20 lines of the 400. Times on that machine vary by a third, and the counts of bytes and of decodings do not.

## The design

A scoped train has an ordinary stream, and its depot filters the log by key as it sends it. A slice accounts for every tick of its stretch, so the train's map has no holes, and verdicts, leases, the window and the state work as they did.

An earlier attempt kept each stretch of log sorted by key as well, and sent pieces of those runs. A prototype compared the two:

| | filtering the log | sorted runs |
|---|---|---|
| bytes for each write in the scope | 8.65 to 9.05 | 8.55 to 8.98 |
| a depot's CPU-seconds beforehand | 0 | 75 |
| a depot's CPU-seconds for each train | 5.6 to 7.3 | 0.2 |
| a train's CPU-seconds to unpack | 0.2 | 2.0 to 2.3 |

Sorted runs save 1% of the bytes, cost every depot an eighth of a core for ever, and lose the feed's causal order. We chose filtering, and then had to make a crowd of trains cheap.

## What each part gains

| change | without it | with it |
|---|---|---|
| Slices of about 60,000 rows, and not 8,000 (prototype) | 9.71 bytes a write | 8.65 |
| Short codes for the scope's busy writers (prototype) | 9.13 bytes a write | 8.65 |
| Spans as changes to the last slice's (prototype) | 19.7 KB of header a second | 2.5 KB |
| Comparing ids by their first eight bytes, with no branch | 0.7 to 1.5 CPU-seconds, in the prototype | 0.3, on a slower machine |
| Filtered backlogs run together: twelve trains at once | the last after 65 s, 89 CPU-seconds, 12 decodings | 19 s, 29 CPU-seconds, 1 decoding |
| A live slice just after each heartbeat | an extra map after up to 6 heartbeats of 20 | none |

The last row is from the simulator. The twelve trains were stubs that confirm and discard, so that the depot had the cores, and it filtered on two threads. Stubs do not report what has arrived, which may have made the queue stricter than real trains would.

A depot also makes the next slice while the link carries the last. We found that by reading, and could not measure it alone: with 30,000 live writes a second, the three cores were the limit both with it and without it, at 23 to 25 s.

With 2,000 live writes a second, `bench catch-up --scoped --mbit 5 --round-trip 60` took 19.3 s, and its data were checked against the depot's. That is 1.28 times what its bytes take, which include the train's own 37,500 writes. The first write came after 2.4 s, of which dialling and the handshake took 1.3.

## Where a depot's time goes

One backlog took 5.6 CPU-seconds on the filtering threads:

| step | share |
|---|---|
| decoding tags, stamps and what writes replace | 17% |
| decoding ids | 22% |
| decoding values | 28% |
| choosing and copying rows | 9% |
| packing | 17% |
| reading the log, and the rest | 7% |

So only about a quarter is work that each train needs for itself. The rest can be shared through a small cache of decoded blocks, but only by streams that are at one position at one time.

## Making a crowd share

The first run of 2,400 replicas was bound by its depots' filtering. A depot with 39 returning trains filtered on less than one core, with its machine half idle, and most trains were still behind 90 s after the last had returned. That build ran backlogs one after another, as the first wrong guess below explains. We then tried the order of jobs on one depot with a heap of 768 MB, which was told that it had four cores:

| stubs | the order of jobs | slowest train | CPU-seconds | decodings |
|---|---|---|---|---|
| 12 at once | in turn, on two threads, giving way to any two million writes behind (default heap) | 19 s | 29 | 1 |
| 12 at once | on all threads, with two jobs in the lane for each, and none waiting for a block that another is decoding | 11 s | 22 | 1 |
| 39, 1.5 s apart | likewise, giving way to any six million writes behind | 41 s | 159 | 20.5 |
| 39, 1.5 s apart | **the furthest on first,** giving way to any two million behind | 21 s | 151 | 14.9 |

Giving way over a long distance was the worst of both. Each newcomer still decoded alone until it reached the crowd, and the crowd waited for every one of them. What saves work is that newcomers wait at the start while the cores are busy, and then set off together. With idle cores nobody waits, and nothing needs sharing. The same order puts a live stream that has slipped before every backlog.

A crowd holds its rows unpacked until each slice is full, so slices shrink to keep all of them within a tenth of the heap. On 768 MB, collections still paused the depot for 12 s in all during the last run, and the longest took 0.17 s.

## Options that we did not take

- **Skipping the values of unwanted rows.** Each column predicts a number from the one before, so a skip must still unpack it, and saves only the printing. The profile puts that at about 15%, for a second way through every kind of column.
- **An index of each segment, in 128 ranges of keys.** In the prototype it took 6% of a core and a second copy of the log, and a train then cost 1.3 to 1.7 CPU-seconds. Twelve trains that come together cost about as much without it. It would cut the work for trains that come a few seconds apart by more than half, and it needs no change to the protocol. A storm was still bound by its depots' cores, so [we built it later](range-index.md).
- **Always running the job that is furthest back.** The first run of 2,400 had that order. Streams with a megabyte left got 2 to 6 KB a second, because each newcomer stopped them until it had passed them.
- **Choosing between a delta and a snapshot by measured rates,** as a full train does. Each scope would need a sample of the store of its own, in a storm. A fixed rule of 30 million writes and 20 minutes keeps storms exact, and sends the evening's trains their ranges.

## Unsettled writes

A slice must not cover a write that only one depot has. If that depot's disk were lost, the train would have a map that no depot could ever reach, and nothing to give back. In a model of 2,000 histories, 573 lost a write or never converged without this rule.

So the stream waits for a second depot. If none is linked, the writes go whole, and the train keeps them as a full train would. Lateness must not have that effect, or an overloaded depot would send twenty times as much. But a linked depot with a full disk would then hold every scoped train back for ever, which the design had missed. The stream now gives up on a write that has not settled in 15 s, and goes back to slices as soon as that write has.

## Wrong guesses

- **That the depot's queue needed no change.** It admits more backlogs only when it sees the link with room, and it ignores periods in which the depot itself is slow. So filtered backlogs ran one after another, and the sharing above never happened. Five real trains took 27 CPU-seconds where one took 5.6. A filtered backlog now counts as filling none of the link, until it has gone a period without waiting for the depot.
- **That a resting stream is free.** The loop skips only the trains that have all of the broadcast, and a scoped one is behind it for most of each second. It now skips those too.
- **That the simulated store was enough.** A slice with no rows stopped every real train within seconds, while hundreds of seeds passed. `simulate --scopes --store` runs the real one.
- **That nothing else reads records for a peer.** The regular comparison of records raised false alarms, since the depot hashed what the train does not hold.
