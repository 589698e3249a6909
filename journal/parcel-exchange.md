# Parcels beside the streams

## The problem

One depot's confirmation let a train forget that a write was rare. If that depot then died, the write survived only in the
train's store, and could leave only as a snapshot. A snapshot raises its receiver's cutoff, so every replica then took one
(`late-train-sends-snapshots-through-the-fleet` showed that for a single write). The same snapshots queued behind a peer
depot's, since only one can be staged, and three mends of that queue still left trains waiting for over 30 s
([L12](bugs/L12-depot-refuses-a-trains-only-copies.md)).

The design's answer: until two depots have logged a write, everyone who holds it keeps it as a parcel, with its needs.
Any replica can take custody of a parcel at once, and apply it later.

## Options for the routing

**A. Trains exchange only parcels.** That is the design as it was written. I did not build it, for these reasons, all by
calculation or by reading:

- A connected train's map moves by about 2,000 writers every 200 ms. So the needs of a live upload are some 3 KB of changes
  for a write of 132 bytes, on the link and twice on the depot's disk. Leaving out what the depot is known to hold, and letting
  the depot put its own map in their place, removes that cost. But what is left is exactly a delta stream.
- The streams already resume a cut message, size their messages to the link, estimate their time and feed the neighbours'
  watchdog. Parcels as the main path would need a second copy of each.
- A train must still return settled writes from its log, to a fleet's only depot that has lost its disk. So the upload stream
  could not have been deleted.

**B. Parcels go first, and the stream skips them.** A parcel that arrives ahead of a backlog is parked. The stream's next
block may then need it, and packed blocks mix writes from before and after it. So the stream would have to send it again.
It also costs every live upload the needs of option A.

**C. The stream carries what it can, and the receiver makes the parcel.** This was chosen. A stream is in causal order, so
the receiver's own map before a block is a safe list of needs. The sender only has to say which writes are unsettled. A
depot then saves one parcel for a whole commit, however many trains brought it. Parcels cross a link only when no prompt delta does.

## What follows from it

- **Nobody stores a map of settled writes.** A write is settled if it is in the log and not in the outbox. A holder asks about
  the spans that it keeps, which for a live train is one span of a dozen bytes a second, in place of a map of 2,400 writers.
- **An outbox's order is a causal order.** Each parcel needs only settled writes and earlier parcels of the same outbox. So
  admission is one pass, and a sender that goes in that order never sends parcels that wait for each other.
- **A joined parcel needs no list of commits.** The design kept each commit's needs inside a joined parcel, so that two
  neighbours' parcels would not deadlock. Joining only where the later parcel needs nothing new does the same with less.
- **A parcel may hold many clocks.** The first format had one clock to a parcel. A train at a cut-off depot keeps live batches in which
  hundreds of writers interleave, and cutting those by clock would have cost a map for each write.
- **The exchange is one round at a time:** an offer, which may bring parcels, and a receipt. A window would be quicker on a long
  link, but this is the path for rare cases, and one round carries up to 1 MB, or about 100,000 writes.

## Credit

A depot used to drop uploads for want of room, and ask for them again, which sent 47% more bytes in a storm of 700. I first
sketched grants from a queue, with reservations that lapse so that a slow link cannot hold the room. An equal share for each
uploading train needs no queue and no message for each grant, and the depot is kept just as busy, so that is what was built.
The dropping stays for one very large write, and for trains of the previous release.

## Measured

All on one shared 32-core machine whose load was between 40 and 160, with one run each. So only the byte counts are firm.

| What | Before | With parcels |
|---|---|---|
| Outboxes at 30,000 writes a second (`steady.rig`, 2 depots, 6 trains), largest in 25 samples | | 2.5 MB on a depot, 1.0 MB on a train, nothing parked |
| `bench catch-up --writes 10000000`, against the previous release | 17.5 s | 19.8 s, with the same 9.21 bytes a write |
| 700 stand-in trains upload 2,844 MB to one of two depots: bytes sent | 4,606 MB | 2,844 MB |
| The same: time and the depot's CPU | 59 s, 125 s | 147 s, 269 s at a load of 160; half was done in 40 s at a load of 90 |
| The same, to a fleet's only depot | | 34 s, 145 s |

The storm is slower than it was. In a profile the depot's loop is busy throughout, three quarters of it in `Replica.settle`, which
visits all 700 links. Parcels and credit are 6% of that loop. But a train's credit is about 32 KB, so the storm moves by one
window for each turn of the loop, where the dropping let a few trains send megabytes. Visiting only the links that have news would
mend both. A queue of larger grants would mend the storm alone.
