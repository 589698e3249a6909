# Mending a damaged disk

**Problem.** Flipped bits must be mended with nobody there, and a train's log may hold the only copy of its writes.

**Options.** Wiping the folder and restoring loses those writes. Patching the bad range from a peer needs a new kind of request, and does
not work for a store, whose files differ on every replica. We set the damaged part aside, start from what is sound by the paths that an
empty disk already takes, and feed the old log back in as if it were a peer. That adds nothing to the protocol.

**Then one byte.** That plan still lost an unsent write to a single flipped bit, and stranded all the writes after it. It also turned a flip
into a raised cutoff, and so into snapshots for other replicas. A CRC can locate one wrong byte, but wider damage in a 1 MB frame would pass
for one about 6% of the time (255 million candidates in 2^32). So frames carry a second, independent CRC to confirm the repair, for four bytes more.

**A depot that knows what it lost.** An outside check flipped one bit in a sole depot's store while its train was away. The depot set the store aside, took
the path of an empty disk, and so founded a new fleet: `current`, and 404 for saved records. Reusing that path had thrown away the one thing that a damaged
disk knows and an empty one does not, which is what it used to hold.

| option | why not, or why |
|---|---|
| Stay `restoring` until any train has been heard | The first train back may be a new one, or lack another train's writes. |
| Keep the lost map in the memo | A second record of what the old log's checkpoints already say, and a change of format. |
| Every replica stays `restoring` until it has all that it held | A train that lost one unsent write would never be current again, though nothing can be done about it. |
| A depot may not found a fleet while a log that it set aside names writes that it lacks | Chosen. A depot's word still ends restoring, as for an empty disk. |

The same check suspected that the quarantine deletes what may be the only copy. It did, in two ways, each shown by `OnlyCopyTest` before the fix.
A store that took over half the free space was deleted at once, on the argument that "the log or a peer had" all of it, which is false after a restore, and
useless when the peer is gone. And when `log/` had been deleted, the store, though sound, was set aside for want of its lineage and then cleared, since no
log named its writes. Keeping every store would leave a 30 GB replica on a 60 GB disk unable to mend, so a large one now goes when a linked peer holds its writes.

**Not done.** Stranded writes are not made again automatically: with new stamps they would overwrite whatever was edited since.
Damage that nobody reads is [the scrub's](rot.md).

**What the tests found.**
- One bit in RocksDB's manifest made `open` spin for ever. We had assumed that checksums there meant an error.
- A reserve file was not enough to start on a full disk. The backlog that piles up in memory while flushes fail must fit again at replay.
  The first test missed it, because it filled the disk from outside a nearly idle replica.
- A snapshot that did not fit was fetched again at once: 920 MB in 10 s, on loopback, for a disk of 30 MB. With a pause it is 38 MB.

**A gap that was jumped.** We had taken "caught up with a depot" to mean that a gap in the old log was filled. An outside check chained three depots, cut off the one
that had a value, and zeroed that value in a train's log. The train's delete went to a depot that never had the value, was reclaimed there, and the record came back.

| option | why not, or why |
|---|---|
| Never pass a gap without proof | The newest segment has no checkpoint after it, so its unsent writes would be stranded even when a depot had filled the gap. |
| Log the whole map before each local write | Exact, but by estimate 4% more log on every train, and the last release could not read it after a rollback. |
| Use the next checkpoint where there is one, and otherwise the tags that the writes themselves name | Chosen. It is exact but for the newest segment, and there it keeps all that convergence and reclaiming rest on. |
