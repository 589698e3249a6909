# The sync call and its checkpoints

## The problem

The change feed gives writes, and its cursor works at one replica. A copy built from it was wrong for every contested record. A sync sends merged records, and its checkpoint is the map of the view that they came from. Records depend only on the set of writes, so any replica that covers the map can say what has changed.

## Finding the changes

| way | cost | used when |
|---|---|---|
| Read the log for keys, and look each up. | follows the missed writes | The log covers the checkpoint. |
| Scan the scope for entries beyond the map. | follows the scope | The log does not, or an estimate from the stored bytes says that this is cheaper. |
| Reset, and send everything. | follows the scope | The scan is needed, but tombstones beyond the checkpoint are reclaimed. |

Live syncs share one thread, which does the first of these for the union of their ranges every 50 to 750 ms. Streams copy slices of its text. It keeps 40 MB and waits for nobody: an old round's lines are dropped under a slow reader, who then reads for itself. I did not use the store's listener, which would have been a second mechanism beside the one that resuming needs, and which holds up writers.

## When a map is not enough

**Forks.** A reverted machine uses tags twice, so equal maps can mean different records. The first version, f4bca686, hashed only the last write of the checkpoint's issuer. A mirror that moved between two depots with different branches of a train's fork was then sent nothing, and stayed wrong (W71). A checkpoint now has a 16-bit hash of the write that each head names, and the next replica compares them with its own log. It also resets a checkpoint that names one of its own writes with no hash to compare, if no peer has confirmed that write.

| option | why it lost |
|---|---|
| One hash over all the heads | The two replicas can rarely read exactly the same heads, since their logs are cut at different places. |
| A table of hashes that every append keeps up to date | The catch-up path would pay for it, even with no mirror. The hashes are instead read from the log when a checkpoint needs them, and only for the heads that have moved. |
| Searching the whole log | An idle train's last write may be six hours back, which is 13 GB at the fleet's rate. The search stops at ten million writes. A replica that is cut off, where a fork stays unrepaired, takes hours to write that many. |
| A reset whenever a hash cannot be compared | A checkpoint must also work at a replica that got its writes in a snapshot. |

A process that is given its own checkpoint compares only its own heads, so returning clients cost no search.

**Not caught:** a fork whose write is out of reach at either replica, and one fork in 65,535. The copy mixes the branches until the repair, whose copies are ordinary writes and so reach it. If the fork is mended by replacing a store instead, the copy stays wrong until those records change or it syncs afresh. This is by reading, and it is preventable: a running hash for each clock, carried by snapshots too, would catch it. That would be paid for on every write, and was not built. A hash of the records in the checkpoint does not work, because the replica no longer has the old values to check it against.

**Lost writes.** A checkpoint that names lost writes would get 503 for ever. A current replica resets it if it is their writer, or the writer is retired. A depot also does so once the writer has stayed current, and has had nothing to send, and a train does so for its own depot's writes ([N859](bugs/N859-lost-writes-never-reset-a-copy.md)). For other writers a train answers 503. A wrong guess gives an announced reset to a state that the replica shows.

## The size of a checkpoint

With 2,400 writers it has about 34 KB, mostly random clock ids. By calculation, cutting ids to their 40 random bits saves only a third, and shorter ids collide in a long lineage. Leaving out writers that never touched the scope fails, since the map must also be compared with the cutoff and the reclaimed map. So a stream's checkpoints share a base map, and a client may ask not to be sent that again. That measured 70 kbit/s for a tablet, beside 505 kbit/s of records; whole checkpoints would take about 360. The hashes of the heads came later. By calculation they add 6.4 KB to each checkpoint, or about 70 kbit/s.

A checkpoint tells a restricted user how many writes each clock has made. It hashes a write's contents only if the user may read them.

## Measurements

The first version had one complete run of `bench sync`, at `68b1e468`, on ten shared cores of a 32-core machine whose load was 30 to 110. **Nothing has been measured on a quiet machine.**

| figure | target | result |
|---|---|---|
| first sync of 10.2 million records, records a second | 200,000 | **162,000** |
| lag of 1,000 tablets at 30,000 writes a second, p99 | 2 s | 1.37 s |
| the depot's cores for them (3.11, against 0.34 without) | 2 | **2.8** |
| until all 1,000 had resumed at once, from 30 s behind | | 228 s |

This version was run once, with `--assets 2000000 --tablets 10 --rate 3000`, on three cores that it shared with its client, of a machine whose load was 90. The first sync gave **123,000** records a second, which misses the target, and took 1.32 of the depot's cores. The ten tablets lagged by 0.8 s at most, and got 108 kbit/s of checkpoints each. A thousand tablets have not been run again.

In the first version, two thirds of the shared work's samples are in RocksDB's point reads, which read a block of each file that has the record. Next to try are `MultiGet`, and keeping the hottest records' states between rounds. In a first sync, a fifth of the time turns values into strings and back.

## What went wrong

- The choice of a scan never fired, because the estimate was asked of a wrapped view. A thousand returning tablets each decoded minutes of log, and timed out.
- Those tablets filled the queue that all queries use. They now wait in their own, and are sent spaces meanwhile.
- On a starved machine every private read took over a second, and was run again from a flushed view. That left several tiny files a second, which slowed all reads. Such reads now start together every five seconds and share a flush. The gain is unmeasured, and no test counts the flushes.
- By calculation, a round overflows at about 60,000 changed records a second, which a storm of returning trains can reach. Streams then read for themselves, and stay right but may fall minutes behind. This has not been run.
