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

## Options that we did not take

- **Making it from the live streams' decoding.** That would save a fifth of its cost, which is 1% of a core. But decoded batches would have to live for six seconds, and so reach the old generation, and there are none while a depot's trains are all away.
- **Backfilling.** A depot that meets its first scoped train would spend 28 CPU-seconds just as a storm begins. It filters its log instead. That is what a depot with only full trains does when it takes over a neighbour's scoped ones.
- **Sharing packed slices among trains with one scope.** Each train has left at its own moment and has its own writes, so only the middle of a backlog could be shared. The workload has hundreds of regions for a depot's 39 trains.
- **Sending the ranges as they are stored,** for the train to merge. The depot's cost would almost vanish. But the index has 10.7 bytes a write where a slice has 8.8, and the touched ranges have rows from outside the scope. The slowest links are bound by bytes, and the fastest by the train's cores.

## Wrong guesses

- **That a live stream could use the index too.** One that did so just after a segment was sealed sent two slices where one would do, and no longer shared its decoding. Two scripted tests noticed.
