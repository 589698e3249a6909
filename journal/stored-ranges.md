# Scoped backlogs from a depot that is short of cores

## The problem

In [the scoped storm with the index](fleet-with-the-index.md#scoped-trains), the median return took 16 s and the p99 130 s. Each return cost its depot about 2.2 CPU-seconds, two thirds of them for decoding the index's ranges and packing the scope's rows again. One depot's bulk lane got under one core. Its trains finished in two clumps, most of them only after the fleet had stopped writing, and none tried another depot.

## The guess about the order, checked

`SliceWorkers` ran the last of the nearby streams first, so that a crowd shares its decoding of the log. Jobs on the index share nothing, so we guessed that the rule only held everybody back. In `BusyDepotTest`, 16 trains return to a depot whose jobs take 0.35 s each, while the fleet goes on writing. These are simulated seconds, for three seeds. Every job takes equally long there, so the table shows the order and not the saving in CPU.

| | the first train is current | the last |
|---|---|---|
| `df9984c0` | 18, 35, 46 | 22, 81, 121 |
| furthest first | 4, 6, 6 | 37, 40, 37 |

So the guess was right: the crowd moved together, and its backlog grew while it waited. The first seed's last train is later than before. We suppose that this is because stored messages cover fewer writes, and so take more of the equal jobs.

Streams that have come through the index now go strictly furthest first, and that puts their last stretch ahead of everything. Streams that only filter the log still gather. Later arrivals start further on in the log, and could pass an earlier train for ever, so one start in 16 goes to a job that has waited over 5 s.

No order makes 39 returns fit a depot that has less than the 86 CPU-seconds which they cost, though. That took the next change.

## Sending the ranges as they are stored

[The index's page](range-index.md#options-that-we-did-not-take) had rejected this for its bytes. But most links have bytes to spare, and the choice can be made for each message.

A *split* slice is a sparse block whose body is the touched ranges, copied from the index. Its header needs only sums that the index already has. The train logs it as it came, and merges its rows into log order whenever it decodes the block. So nobody packs anything, and the protocol has no new message. The train's store skips the rows from beside the scope, as it does in a whole block.

These are CPU-seconds on one warm thread of a busy machine, for four scopes with 3.3 to 6% of the writes. We ran 2.4 million writes of 2,400 writers twice, without files or sockets, and scaled to ten minutes.

| for one return | packed | as stored |
|---|---|---|
| the depot | 0.7 to 2.1 | 0.04 to 0.06 |
| the train's decoding | 0.14 to 0.42 | 0.54 to 1.27 |
| megabytes | 5.3 to 11.6 | 13.3 to 22.2 |

A stretch is still packed if the train has some of it, if it changes users, whose tags the header must name, or if it might not fit a block. The log's end, which the index has yet to reach, costs what it did. That was about 0.45 CPU-seconds a return in the fleet.

## Which way a message goes

Twice the bytes cost a train on 100 Mbit/s under a second, and one on 5 Mbit/s about 16 s. `PackingChoice` therefore sends a message as stored in these cases, and packs it otherwise.

1. The link has shown that it carries 4 MB/s.
2. It has shown 1 MB/s, and all but one of the depot's threads are packing.
3. It carries the stored bytes sooner than the last message was packed, counting the wait for a core. Packing is tried again after four times as long.
4. The train had confirmed everything by the time that the last message was ready.

## With real processes

**Our five cores could not time this.** The machine's load was 90 to 200, the depots were cold, and the trains often had less of a core than the depot. These are single runs of `bench storm --scoped --assets 1000000 --seed 11`, with the home depot confined to one core. Each passed its check of samples.

| | seconds to current: median, worst | the home depot's bulk lane, CPU-seconds | its megabytes |
|---|---|---|---|
| eight trains within 2 s, `df9984c0` | 31, 37 | 13 | 70 |
| the same with the first three cases | 40, 46 | 13 | 70 |
| the same with all four | 34, 40 | 11 | 88 |
| four trains, the depot stopped for 60 ms in every 100, `df9984c0` | 78, 83 | 12 | 42 |
| the same with everything on this page | 53, 67 | 5 | 33 |

With eight trains nothing was gained. We take the trains' own cores to have been the limit, and packing is then the right choice, but we did not show that. In the last run three of the four trains moved, and the second depot spent 2 CPU-seconds more in its bulk lane. The connected trains' median lag was 3 s there, and 18 s in the run before.

These two runs had `--scale 0.33 --trains 8 --within 30s --fault KILL`, with 15 replicas on the five cores. Both passed the comparison of digests. The second build was altered never to pack what it could send as stored.

| Mbit/s before scaling | trains | worst seconds to current | target | always as stored | worst seconds until own writes are safe |
|---|---|---|---|---|---|
| 300 and 100 | 1 | 3.7 | 3 | 4.3 | 1.5 |
| 100 and 20 | 2 | 8.5 | 4 | 7.2 | 1.5 |
| 20 and 5 | 3 | 7.0 | 7 | 10.2 | 2.9 |
| 5 and 1.5 | 2 | 21.1 | 20 | 40.0 | 3.3 |

A killed depot may add 5 s to those targets. The two depots' bulk lanes took 7 CPU-seconds in the first run, which packed nearly everything, and 4 in the second. So ranges must not always go as stored: that doubles the slowest trains' time.

The altered build also passed one round of `audit/strict-history/backlogs --seed 63`, in which a narrow train's feed must give exactly its scope's writes. That does not say how many split slices came. The simulator's audit lets a split slice have rows from outside the scope, and still checks the train's store and answers. No test on real processes widens a scope, or replays the log for an index, after a split slice. The server does not tell such a block from any other there.

## Moving to another depot

A depot quoted only the queue for its link. It now also counts the time for which a filtered backlog's link has stood idle. Past 4 s, the train is told that it is queued for half as long again, and a newcomer is quoted the whole of the longest such time. The existing rules do the rest: one train is invited at a time, it must gain 3 s, and it then stays for a minute. It keeps what it has received, so a move repeats at most one message.

In the simulator, eight trains at a depot whose jobs take over 2 s are now all current within 30 s, which they were not before. With two equally slow depots of six trains each, one or two moved.

## Wrong guesses

- **That one estimate would do for both the wait and the quote.** Three or four of those twelve trains then moved between equally busy depots. The wait must err low, and the quote high.
- **That any stream could go stored when the threads were taken.** Trains on 20 Mbit/s would then hold the threads, while those on 5, which are the p99, got twice the bytes. The slowest links now wait for a thread.
- **That confirmations show a link's rate.** A starved depot has one message on the way at a time, so its links seem slow, and it went on packing for all of them. The fourth case is for that.

## Not done

- **No run has yet shown the gain at the fleet's size.** The one that should have [lost its records](last-runs-of-0.5.0.md#the-storm-of-mostly-scoped-trains-which-gave-no-result). One depot's storm on real machines had a history that was prepared without an index, so it sent nothing as stored.
- **A depot without an index costs what it did,** which was 272 CPU-seconds for the 39 trains of that run.
- **Making the index is no cheaper.** It takes 24 CPU-seconds for ten minutes, or 4% of a core.
- **Own writes.** In the fleet they were safe after 1.8 s at the median and 9.4 s at p99, against a target of 5. A depot verifies a large upload in its bulk lane, where it could wait behind up to eight packing jobs. That lane now has less to do, but we did not show that it was the cause.
