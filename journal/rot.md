# Finding rot

**The problem.** Every read is checksummed, but most records are not read for months, and a train first needs one in a tunnel. And no checksum sees a
record that was already wrong when it was written: replicas exchange writes and never results, so a bug in merging would go unnoticed for good.

## Comparing replicas that are never at rest

At 30,000 writes a second, two replicas never hold the same writes, so their hashes never match. These were compared on paper; only the last was built.

| option | why not, or why |
|---|---|
| A Merkle tree kept up to date, as in Dynamo and Riak | Every remote write would have to read the record that it changes, which is what makes catch-up slow elsewhere. |
| Stop both at an agreed map, as CockroachDB does at a Raft index | There is no common order of writes. A depot may never pass through the map that a train is at. |
| Hash each row less the entries beyond the common map | A later write destroys the value that it replaces, and rows differ by how far they are reduced. |
| Both list the keys touched beyond the common map, and then hash the rest | Right, but it takes two round trips, and both must keep a view open between them. |
| The asker names its map, and the depot waits until it shows all of it | Chosen. The common map is then the asker's, so only the depot has anything to leave out. Hashes are summed, so the asker can leave out the same keys afterwards. One round trip, and no view stays open. |

It rests on the fact that trimmed snapshots rest on: if no entry of a record comes from beyond a map, the record is as it was at that map. **Reclaiming removals
will break that** for an asker whose map is below the depot's reclaimed map, so the depot must then decline, as it declines a trimmed snapshot.

A difference names a range and not a record. Bisecting would take a dozen more round trips and a second state machine, to save an operator one `diff`. Nothing is mended
by itself, since two replicas cannot tell which of them is wrong.

## What the scrub does about damage

Our first plan was to let the scrub's exception take the path of a client's: set the store aside and start again. On a train in a tunnel that would turn one bad
block, which nobody wanted, into an empty database. So the store is replaced only once it can be refilled.

Telling that was harder than we guessed. A train and its depot exchange maps only when they meet, so after six hours "does the peer hold my cutoff?" is answered from
a map that is older than the cutoff. The outbound stream knows better: a peer that has confirmed the log up to its start holds all that came before.

Fetching only the damaged range would spare a whole snapshot. But the range must be installed at the same map as the rest of the store, and RocksDB cannot drop
one file from the middle of its tree. We left it: a disk that returns bad data should be replaced, and that takes a snapshot anyway.

The lineage and the segments' heads are also in memory, so those are simply written again. Before, four bad bytes in the lineage cost the log, and often the store, at the next start.

## Results

**No false alarm** in 5,000 simulator seeds from 11000000, two thirds of them with the scrub on, under every fault. In 27,235 of their comparisons some record had changed
in between. Every random run now fails at any alarm. Nor was there one on real processes in `faults.rig` (12 replicas, 4,000 writes a second, `--scrub-rate 16M`, one run).

**Planted faults are found:** a lost record and a stale value in `ScrubTest`, under load; and in `RotTest`, on RocksDB, a field too many in a 700 KB record.

**Cost.** An idle depot and train with 1.5 million records, on a shared 32-core machine, one run of 128 s: each scrubbed 1.6 MB/s and used 0.020 of a core, against 0.009 with the scrub off.
The train compared 39,000 records in four ranges. Each request also carries a map, which at 2,400 writers we estimate at 5 to 7 KB. We did not measure it under load or at full size.

**Not covered.** Prepared snapshots and indexes are not scrubbed, since they can be made again. Reads go through the page cache, and RocksDB's indexes are read only when a file is opened. The open segment waits until it is sealed. A record that is
written every second is never compared, though that leaves the least time for it to rot.
