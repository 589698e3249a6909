# An index of the log by key, for scoped backlogs

## The problem

In [the scoped storm of 2,400](fleet-with-scopes.md), the median return took 34 s and the p99 83 s, on every kind of link. A depot had 39 trains, each ten minutes behind, and decoded all 18 million writes again and again to send each train its 900,000. It spent 139 CPU-seconds on that and 32 in the collector. Trains that come 1.5 s apart [share little of the decoding](scopes.md#making-a-crowd-share).

Unless it says otherwise, a figure here is CPU time on one thread of a machine whose load was 50 to 190. The JVM had a heap of 768 MB and the serial collector, as in that storm. The log has 18.2 million writes from 2,400 writers, and a scope has 20 lines of the 400.

## The roofline

Decoding takes about 0.3 µs a row, and packing about 0.5. A slice that is packed for one train therefore costs at least 0.75 CPU-seconds, and a depot's 39 cost 30. Only sending stored bytes as they are could cost less.

## The design

A depot splits each stretch of up to 200,000 writes into 64 ranges of keys. A range is the body of a sparse block, with each row's place in the stretch. A slice decodes the ranges that its scope touches, puts the wanted rows back in log order, and is packed as before. The protocol is the same, and so are the rows and their order, which we compared by checksum.

| for ten minutes | filtering the log | from the index |
|---|---|---|
| CPU-seconds for each train | 6.0 to 6.7 | 1.2 to 1.5 |
| garbage for each train | 2.8 GB | 0.8 to 1.0 GB |
| bytes for each write in the scope | 8.81 and 8.93 | 8.79 and 8.92 |
| CPU-seconds beforehand | 0 | 28, which is 4.6% of a core |
| disk | 180 MB of log | 194 MB more |

The index pays for itself from the sixth train that would have decoded the log alone.

A message is one job, which reads, merges and packs. So only the jobs that are running hold rows on the heap. Before, every waiting stream held its rows across many jobs, and a crowd got smaller slices for that reason.

- **The cuts come from a sample of each stretch,** so UUIDs and ids with one long prefix split as evenly as the railway's. Each collection also starts and ends a range, or the few alerts in every scope would bring 3,000 other rows with them.
- **It follows the repacker,** which is up to a segment behind the log's end. Those blocks are large and final. The last few hundred thousand writes of a backlog still come from the log.
- **It is never synced.** Each read checks the head and the ranges that it uses against their checksums. A stretch that fails is dropped, and its writes come from the log.
- **A start compares each file with the log,** by the checksums of the blocks from which it was made. That takes 0.7 CPU-seconds for ten minutes. Positions or maps would not be proof, since a new log starts again at 0, and a fork has other writes under the same tags.
- **A depot indexes for a day after its last scoped stream,** so it goes on while all its trains are away. Files that it finds at a start count as such a stream. Any other replica does no work, and has no folder.
- **It keeps what a gap can need that is too short for a snapshot,** which is the last 20 minutes or 30 million writes. It gives way before any other derived data.

## With real processes

These are single runs of `bench storm --scoped --scale 0.33 --trains 8 --within 30s --assets 3000000`, old and new in turn, and each passed its check of the data. Fifteen replicas shared four cores, which were full throughout and had other users too. So the seconds say little, and the depots' CPU is the figure. The benchmark prepares the index with the history, on every depot.

| | `42294490` | with the index |
|---|---|---|
| no fault: CPU-seconds in two depots' bulk lanes | 21 | 9 |
| no fault: seconds to current, median and worst | 21, 24 | 23, 29 |
| a killed depot: CPU-seconds in the bulk lanes | 19 | 7 |
| a killed depot: seconds to current, median and worst | 34, 45 | 13, 29 |

**The first write comes no sooner, and perhaps later.** We ran `bench catch-up --scoped --writes 6000000 --rate 2000 --mbit 5 --round-trip 60` twice with each build. It came after 1.52 and 1.57 s before, and after 1.81 and 1.91 s now. A first slice is at least one stretch, which is about twice as many bytes, and other changes lie between the two builds. We did not trace it. The whole return took 7.4 and 7.6 s before, and 7.0 and 7.1 s now.

## On 100 machines

**The median return fell from 34 s to 15.8, but the p99 rose from 83 s to 130.** This is one run of `storm-scoped.rig` at `a4e13ddc`. Its machines were worse than the last run's: a train's lost 11% of its time to the hypervisor, where it had lost 3%. The report also marks three checks as failed, since depot-36 was never seen to settle. We have not traced that.

A depot of the storm spent about 100 CPU-seconds of 120 in its bulk lane, where it had spent 139, and 13 in the collector, where it had spent 32. This is depot-2's bulk lane:

| work | share |
|---|---|
| slices from the index, about half of it packing | 68% |
| slices from the log's end, which the index has yet to reach | 19% |
| making the index | 10% |

So the index was used, but a train cost about 2.2 CPU-seconds there, and 39 in a minute need 1.4 cores besides the depot's other work. Depot-2's first ten trains took 2 to 5 s each. Then they came faster than it could pack, and the rest took up to 24 s.

**The tail was depot-16, whose machine lost 44% of its time to the hypervisor.** Its bulk lane got 0.5 to 0.9 core, so it could not have been quick. But its trains finished in clumps: ten within 12 s, about a minute after they came, and 27 within 2 s, 18 s after the writes had stopped. That depot has no profile, so the cause is inferred from the code and these times. `SliceWorkers` runs the last of the nearby streams first, so that a crowd moves together and shares its decoding. Jobs on the index share nothing. So the rule only makes every train wait for the last, while all their backlogs grow by 30,000 writes a second. We missed that, since no run on one machine had more than eight trains.

The next steps, in order:

1. Run jobs on the index strictly furthest first, so that trains finish one by one. Test that with a slow bulk lane and a steady load of writes.
2. Give the last stretch of a backlog precedence. It takes three jobs for each message, and each waits in the lane behind whole messages from the index.
3. Send stored ranges as they are to trains on fast links. That alone removes the packing, which is the floor of this design.
4. Index the log's end sooner, and let a depot that is short of cores send trains on to another.

## The calm

We profiled one depot with 39 live scoped links, at 30,000 writes a second from 2,400 writers, in an altered `simulate load` that has no sockets and no store. That was with five live batches a second. It took 0.58 core:

| work | share |
|---|---|
| packing the links' slices | 14% |
| choosing and copying their rows | 10% |
| comparing each batch's spans with each train's map | 8% |
| making the index | 12% |
| joining live batches | 11% |
| committing to the log | 8% |
| repacking the log | 8% |

A link takes 3 to 5 ms a second, and no one method has over 6% of that. We had suspected `ownPartOf`, which runs on the loop, but it takes about 0.004 core. Treating a second's batches as one would save at most 0.04 core, and we did not build it. So the index adds 0.05 to 0.07 core to a calm depot, and nothing here takes that back. On 100 machines it took 0.035 core. A calm depot's median fell from 0.74 to 0.67 there, but that build had other changes too, such as fewer live batches.

The split spends over a third of its time copying rows that lie far apart. Fetching them ahead took it from 27.8 to 24.9 CPU-seconds in single runs, but a third run, without it, took 66 while the load passed 400.

## Long gaps

A train that has been out for hours gets prepared pages, and needs the index only for the last minutes. We ran `bench evening --scoped` with three trains that had missed 22 to 24 minutes at 29,700 writes a second, and seven replicas on four cores. Two things were wasted.

- **The pages at a scope's edges were cut one at a time,** and each was decoded to its end. That was two thirds of the depot's bulk lane. They are now cut ahead on up to six cores, and only as far as the scope's last key. The profile's samples for cutting fell from 741 to 467. The three transfers took 5.7, 7.7 and 13.3 s before, and 3.3, 4.0 and 7.1 s after. The returns took 13, 14 and 26 s before, and 11, 13 and 20 s after. These are single runs, with the data checked by samples.
- **A transfer that was complete, and waited for the train's own upload, made the train ask for a delta meanwhile.** The depot then filtered the oldest part of its log, on all its cores, until the upload was over. A scoped train now waits for up to 20 s first. A scripted test shows that, and we have not timed it.

## Options that we did not take

- **Making it from the live streams' decoding.** That would save a fifth of its cost, which is 1% of a core. But decoded batches would have to live for six seconds, and so reach the old generation, and there are none while a depot's trains are all away.
- **Backfilling.** A depot that meets its first scoped train would spend 28 CPU-seconds just as a storm begins. It filters its log instead. That is what a depot with only full trains does when it takes over a neighbour's scoped ones.
- **Sharing packed slices among trains with one scope.** Each train has left at its own moment and has its own writes, so only the middle of a backlog could be shared. The workload has hundreds of regions for a depot's 39 trains.
- **Sending the ranges as they are stored,** for the train to merge. The depot's cost would almost vanish. But the index has 10.7 bytes a write where a slice has 8.8, and the touched ranges have rows from outside the scope. The slowest links are bound by bytes, and the fastest by the train's cores.

## Wrong guesses

- **That a live stream could use the index too.** One that did so just after a segment was sealed sent two slices where one would do, and no longer shared its decoding. Two scripted tests noticed.
- **That our first test of a foreign index tested the fingerprint.** It passed without that check. The test now gives two logs blocks of the same sizes at the same positions.
