# What a connected train costs

## The problem

In [the storm of 2,400](fleet-with-scopes.md) the slowest returns were on machines that had run out of cores. A machine's eleven connected trains cost more than its five returning ones. A calm train took 0.12 core, against a target of 0.07.

**We took a sixth off, and missed the target.** We did not make a return cheaper, and could not time its clients.

## How we measured

We ran a variant of `bench steady`, which was not committed. It had several real trains, each with its own build or flags, so that all met the same machine at the same time. They had the storm's flags, TLS, a million assets and 30,000 writes a second from 2,400 writers. Each also had the rig's mean client: six writes a second, a scan each second, and a scan and a status every five.
The times are the kernel's for each thread, and the profiles are async-profiler's, with native and kernel frames. **The machine had a load of 50 to 350 on its 32 cores,** so compare only the figures within one table or row. Each is one run.

`bench steady` itself had overstated a train's cost. Its probe of the lag waited on `/v1/clocks`, and so had the train write out 2,400 tags 13 times a second. It now waits on the record that it wrote.

## The result

These are two trains, each with a depot of its own build, over 210 s from their sixth minute. The later build also has some unrelated changes of the same day. The row of flushes is what the threads that had ended leave of the total.

| thousandths of a core | `42294490` | now |
|---|---|---|
| committing, with its second sync | 25.0 | 18.5 |
| flushing the store | 22 | 23 |
| the loop | 19.7 | 15.5 |
| packing writes into runs | 10.6 | 9.3 |
| decoding, and packing its own writes to send | 9.7 | 9.3 |
| the compilers | 10.4 | 9.8 |
| the scrub and its comparisons | 10.5 | 3.3 |
| clients' requests | 8.5 | 8.0 |
| sockets and TLS | 5.5 | 4.7 |
| the rest | 4 | 4 |
| **the train** | **126** | **106** |
| its depot, which had eight stand-in trains too | 269 | 239 |

## The roofline

| work in a second | at best | here |
|---|---|---|
| 30,000 writes to decode, pack and flush | 2.4 ms, at the 80 ns a write that we reckon as the floor of a catch-up | about 40 ms |
| about 40 syncs | | 6 ms in the kernel |
| 380 wakings of a thread | | about 10 ms, by estimate |
| deciding about 2.5 batches, 6 writes, 2 ticks and a scan | under 1 ms, by estimate | the other 40 ms |
| compiling, which ends | 0 | 10 ms |

**Most of the fixed cost is cold code.** A thread that wakes ten times a second on a shared machine finds nothing in the caches, so one pass of the loop takes 0.2 to 0.3 ms, and its profile is flat. A live batch cost about 7 ms besides its writes, and a client's write about 6 ms. So fewer events help, and making one step of an event cheaper hardly does.
The writes alone now take 40 of the 70 that the target allows, and a compaction, which these runs were too short to meet, would add some more. So the target needs [runs that depots sort](packed-runs.md#what-is-left) on the live path too, or a scope.

## Each change by itself

| change | measure | before | after |
|---|---|---|---|
| After a batch of 4,000 writes, a depot's broadcast rests for 400 ms in place of 200. | a train, in thousandths of a core | 140 | 123 |
| The scrub verifies the checksums of the store's files, and unpacks no record. | the same, for that scrub | 9.3 | 0.7 |
| The sizes of unflushed runs are added up as they come. | the same, while runs are spilled | 4 to 6 | too little to show |
| A `TickSet` appends without searching, and intersects from the smaller side. | ms for four operations on 2,400 spans, in a new JVM, three runs | 24 to 30 | 8 to 9 |

Two changes were not timed. A live block of up to 3 MB is now verified on its lane. From 1 MB, which a storm's blocks reach, it had gone to the store's workers, whose low priority is meant for backlogs. And a status no longer copies the depot's map into a hash table.

**The longer rest is a trade.** In one pair of `bench steady --assets 1000000 --held 3000000 --own-rate 6 --no-digest`, with the storm's flags, the lag's p99 rose from 305 to 498 ms, and a write's bytes on the link fell from 10.9 to 10.2. A fleet with under about 10,000 writes a second keeps the old pace. In that pair a restart after `kill -9` took 7 to 8 s with either build, presumably because the busy machine had put off the flush.

The scrub no longer notices a record that passes its checksum and cannot be merged. The comparison with a depot still does, far more slowly. In return the scrub now reads the tables' indexes and filters, and never reads from RocksDB's cache.

## What failed, and the wrong guesses

- **Reviewing a current train's link only every 100 ms** ([the patch](attempts/paced-train-reviews.patch)) left the loop at 28.7 against 29.3. It saved about 2 on reviews, but each review that it owed was another waking.
- **The compilers' thresholds.** Ten times higher, they cut the optimising compiler from 15 to 2 and raised the loop from 23 to 36, since profiled code is slower than any other. Five times lower, they gained about 10 in the third minute, spent as much on compiling, and made no difference by the seventh.
- We skipped the filing of clocks for a head whose parents are held, which took a cold `meet` from 9 ms to 5. `fdfed22c` mends that cause for every head, so we dropped ours.
- With only the quick compiler, decoding and packing took 37 in place of 20.
- A young generation of 64 MB from the start saved 14 in the first two minutes, and cost 7 to 9 afterwards.
- We guessed that time stolen by the hypervisor hid a busy machine from the store, which would then flush in the middle of a storm. The JDK leaves stolen time out of its total, so it does not.
- We guessed that dropping its own writes from each shared block was much of a train's commit lane. It is 1 of 40.

## A return's compilers

Six trains returned at once from 12 million writes. Without clients, a train's compilers took 4.3 of its 18.4 CPU-seconds, for 557 optimised methods, of which 50 were thrown away. With `bench catch-up`'s 200 calls a second they took 6.7, and the whole train 36. So that benchmark's CPU time includes much that its clients cause.

| options | the optimising compiler's seconds | the train's |
|---|---|---|
| as shipped | 3.0 | 18.4 |
| no uncommon traps | 2.8 | 19.3 |
| less inlining, and four loop optimisations off | 3.1 | 19.1 |
| thresholds four to ten times higher | 2.4 | 18.0 |

The last costs a calm train more than it saves a return, so we kept none. Decoding and packing were 7.3 s, or 600 ns a write, and their profile is mostly waits for memory. **Eight CPU-seconds for 18 million writes need the depot's sorted runs,** whose four steps [are listed](packed-runs.md#what-is-left). They change the log, the wire and the feed together, so we did not begin them.

## A returning train's clients

Their p99 had risen to 50 ms for writes and 20 ms for reads. On our shared machine the same figures were about 200 and 80 ms, and a collection with 2 ms of work took 20 to 60, so **we cannot say whether the targets of 25 and 15 ms are any nearer.** Timing every call against samples of the loop and the commit lane showed this much.

- **The worst stall of the writes came as the link came up,** before any backlog. For 0.6 s the loop was hardly free, and every write passes through it twice. It was comparing a few writes with those of 2,400 writers, again and again, in code that was not yet compiled. The cheaper `TickSet` is for that, as is `fdfed22c`, which no longer files every clock under its writer.
- **A shorter return has a worse p99 for the same stall.** At 100 calls a second, the p99 of 7.3 s is the eighth worst call, and that of 4.5 s is the fifth. Calls that wait out one stall differ by 10 ms each, so that alone can add 30 ms. This is arithmetic, and we have not shown that it is the cause.
- No task of the commit lane took over 12 ms of CPU, so writes do not wait for large blocks to be decoded there. The lane's long waits were for syncs, on a disk that others shared.
- Reading the spilled runs was a seventh of the time on the requests' threads, and no request was seen to take over 7 ms of CPU.

## What is left

- Flushing is now the largest item. Half is the merge of 60 to 120 runs, and a third is RocksDB's table builder.
- Each of a train's own writes is sent at once, and confirmed by itself. Gathering those for which no client waits might save 6 thousandths of a core, but they would be on one disk for longer.
- The rig's own process took 0.025 core for each of nine replicas, without its compilers. By subtraction, about a third of a machine's busy time in the last storm was outside its replicas.
