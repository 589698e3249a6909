# Mending a damaged disk

**Problem.** Flipped bits must be mended with nobody there, and a train's log may hold the only copy of its writes.

**Options.** Wiping the folder and restoring loses those writes. Patching the bad range from a peer needs a new kind of request, and does
not work for a store, whose files differ on every replica. We set the damaged part aside, start from what is sound by the paths that an
empty disk already takes, and feed the old log back in as if it were a peer. That adds nothing to the protocol.

**Then one byte.** That plan still lost an unsent write to a single flipped bit, and stranded all the writes after it. It also turned a flip
into a raised cutoff, and so into snapshots for other replicas. A CRC can locate one wrong byte, but wider damage in a 1 MB frame would pass
for one about 6% of the time (255 million candidates in 2^32). So frames carry a second, independent CRC to confirm the repair, for four bytes more.

**Not done.** Stranded writes are not made again automatically: with new stamps they would overwrite whatever was edited since.
Nothing scrubs the disk in the background, so damage waits until it is read.

**What the tests found.**
- One bit in RocksDB's manifest made `open` spin for ever. We had assumed that checksums there meant an error.
- A reserve file was not enough to start on a full disk. The backlog that piles up in memory while flushes fail must fit again at replay.
  The first test missed it, because it filled the disk from outside a nearly idle replica.
- A snapshot that did not fit was fetched again at once: 920 MB in 10 s, on loopback, for a disk of 30 MB. With a pause it is 38 MB.
