# Replacing a damaged store while it serves

A replica used to give up a store with one bad block as soon as a linked peer seemed able to refill it. If the link then failed, it refused every read ([W2](bugs/W2-one-bad-block-empties-a-train-in-a-tunnel.md)). It also lost its log, wrote blind, and forced snapshots on its peers.

| option | why not |
|---|---|
| Wait longer, or ask the peer first. | The link can fail a moment later. |
| Fetch only the spool, and install it after the restart. | The replica is restoring during the install, and learns too late that the snapshot is bad or does not fit. |
| Replace the tables inside the open store. | Memtables, caches, indexes and prepared snapshots all assume that rows only merge. |
| **Fill a second store, and swap folders at a restart.** | Chosen. To the start, a spare store is only a store that was flushed some time ago, and the log replays the rest. |

- **It reuses the transfer.** `StagedTransfer` now has a target, so the spare store gets resumption across links, sources and restarts. If no one peer has everything, a second snapshot is trimmed by the first.
- **It borrows the link's stream.** A second stream beside it would keep the replica `current`, but the queue, the leases and resumed messages are all kept by peer. So the replica may be `catching-up` meanwhile.
- **The log catches up before the swap,** for up to 30 s. Otherwise the start raises its cutoff, and a depot's trains need snapshots.
- **No marker file.** An install is atomic, so the spare store is valid at every moment. It moves in whenever the store's folder is empty.

The old way remains for a disk with no room for two stores, a peer of the previous release, and a forked store, whose answers are wrong.

## A snapshot that needs its room twice

The spool lay beside the tables that were made of it, so a store that took 60% of its disk could never be refilled. After a transfer has failed for room, the next keeps its chunks in memory, and confirms each only once the store has taken it, so the send window bounds them. Such a transfer survives a cut link but not a restart. Its failure is also how a replica learns that no spare store fits, so no estimate is needed.
