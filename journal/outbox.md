# The outbox

## The problem

A write that no peer had yet lived in one place, the log. Every kind of damage to it had its own mend: sending from `salvage/`, checking salvaged writes against the store, visiting depots to witness a gap. What a replica had once shown was pieced together from segment heads, `open-spans`, the store's labels and the memo. The mends came to some 2,800 lines, and L29, W14, W34 and W46 were still open.

The outbox keeps two copies of what cannot be had again: parcels of unsettled writes, the shown map, and a root of named values.

## Parcels by clock, or in order

The first design gave a parcel one clock, with needs for each commit, and indexed the outbox by clock. Each parcel pointed to its predecessor on the disk, so that memory held one entry for 64 parcels. Its code is in [outbox-by-clock](outbox-by-clock). It was written but never run.

It lost on arithmetic. A train at a cut-off depot must keep its live batches, in which hundreds of writers are interleaved. Cut by clock, each piece needs its own map, and a map of 2,400 heads takes 2.4 KB even as changes, beside writes of nine bytes. So a parcel holds blocks of any clocks with one map, and the outbox is read in the order in which it was written. That order is nearly always causal, so admission takes one pass.

Two things were kept from the first design. Needs are coded sparsely, where `ClockMap.writeChanges` costs a byte for each head. And they are coded against a recent *base* in the same segment, so that one parcel can be read alone. A commit in a tunnel then costs under 100 bytes beyond its block, with 2,400 heads (`OutboxTest`).

## Which is synced first

| order | syncs in sequence | why not |
|---|---|---|
| outbox copy a, copy b; the log later | 2 | Streams, snapshots, feeds and reclaiming all assume that whatever is readable is logged. Several unsynced commits would also end the log's rule for telling a torn tail from damage. |
| both copies, then the log | 3 | A power cut between them leaves the shown map above the log, with remote writes that have no parcel. A train in a tunnel would then refuse reads after a mere power cut. A log that turns out full would leave a saved write that was refused. |
| **the log, copy a, copy b** | 3 | Chosen. |

The outbox reserves its room before the log is touched, and the log publishes its new end only after the outbox is synced. A crash can leave the outbox behind the log, with writes that nobody has seen. The next start makes parcels of them from the log. The same code migrates an old folder, so the migration is run by every test that cuts the power in a commit.

## What the crash test found

`OutboxCrashTest` runs 600 seeds of power cuts that destroy sectors, kills, failed fsyncs and full disks.

- Seed 2 lost saved parcels. Padding was written to both copies before either was synced, and began in the sector of the last frame. Padding now ends on a sector's bound, and is synced copy by copy where it does not begin on one. A renamed copy whose folder was not yet synced, found by reading, was mended in the same step.
- Seed 439 took a new root for a lost one. Its first copy was created in place, and its fsync failed. A copy now appears only by rename.
- By reading: two copies of the root look alike even if the second one's fsync failed. The root records which copy was written last, and that one is overwritten first.

## The root

Values in the journal would use up a full disk's spare room for good. One file for each value would have no atomic change of several. So the root is one frame, rewritten whole and in place, with spare room for three maps. Changes are staged without IO, and every commit saves what is staged first.

A migration only returns values for the root, and the count of migrations is staged with them. So it needs no room and has no crash points of its own.
