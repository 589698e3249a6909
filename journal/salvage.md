# Copies of stranded writes

## The problem

A write behind a destroyed one can never be applied under its own tag, so `accept-loss` or an import writes a copy. Only the importing replica
knew what its copies stood for, from notes in `owed/`. Every other replica applied an original that arrived later, and nothing stopped a second
copy ([W33](bugs/W33-imported-salvage-is-applied-a-second-time.md)).

## Options

Copies have since been given [origins](twins.md) as well. Of these options, only the last was built. The others were judged by reading.

| option | what it ends | why it lost |
|---|---|---|
| Apply the originals under their own tags, and fill the holes with empty writes. | All of W33. | A tag would name two writes, and a destroyed write that a peer brings back would be dropped as held. |
| A value keeps its original's tag, and a second tag says which write carried it. | All of W33, also a delete by an absent peer. | It changes the formats of blocks, rows, pages and indexes, and needs a feature level, below which the old way must stay. A replica must also drop a carried value whose original it holds, since it may have reclaimed the tombstone. **This is the only whole cure that I found.** It belongs with the next change of format. |
| The same with no second tag. | The same. | A read would return a tag that no replica holds, so `wait_for` would hang, and no blind write would replace such a value. |
| A copy lives only while no other write has removed its original. | The absent peer's delete. | A peer that has reclaimed that delete keeps the copy while the others drop it, for good. |
| The importer removes a copy whose original arrives already replaced. | That delete, some seconds later. | It brings the notes back, and misses a delete that was reclaimed. |
| **The copy carries a tombstone for its original.** | Originals that arrive, and second copies by any replica that has the first. | Chosen. |

This was tried once before, and lost because the tombstone was reclaimed before its value came. The fix of W59 has since made a tombstone wait for
its value, and nobody had gone back to it. The tombstone is also the fleet's memory that a value has been copied, so `EarlierCopies` reads the record
and leaves such values out. `OwedByCopies` and `CopyNotes` are gone, and `OldCopyNotes` turns the notes of release 0.3.0 into tombstones.

Three details:

- **A write that sets no value** only claims that its record exists. No tombstone could remove that claim without all the earlier values of its clock, so a deleted record came back as `{}`. The reserved field name `\0exists` now reaches claims alone. Release 0.3.0 ignores it, and shows `{}` in that case until it is upgraded.
- **A `latest` value that is removed still hides what it outranks.** So a copy's clock must be higher than its original's, and a reissue's now is too.
- **An imported write can name a value that `accept-loss` has reissued.** The reissue's tombstone and its mark give the new tag, and the import removes that too.

The price is one tombstone for each copied field, on every replica, until the original comes. That is usually never. I did not measure it.

## Finding a reissued run

Damage seeds 773000200 and 773000371 ended with parked originals that held up a roll call. A replica looked for a run's mark only where its own parked
ticks began, so it never dropped a parcel from the middle of a run. I inferred that from their traces, and a scripted case confirmed it. The seeds had shifted by then.
Trying every tick against every clock is too slow while a backlog is parked. So a second mark names only the old clock, and the ticks are searched for the
runs that have it. A run now takes three of the 64 concurrent clocks that a train is allowed.

Reading that code also showed that `accept-loss` without `--force` dropped other writers' stranded writes, if they shared a parcel with the replica's own. They are now copied.

A history on real processes then left 430 intact writes parked at every depot. Their writer had lost its disk, and plain `accept-loss` left them to that writer, while it said that they would be shown.
A depot now reissues the writes of a member that is retired, or is `current` with nothing unsent, and the command reports what it has really done (`OrphanedParcelsTest`). A writer that is still restoring is left alone, since its blind writes would not replace another replica's copies.

## Writes that only a train's store has

A train that loses its log and both copies of its outbox can send its unsent writes only as a snapshot. Without certificates a depot took that, and
now a parent does too. With certificates it still needs `accept-loss` on each receiver. I built neither of these:

| option | why not |
|---|---|
| Take a train's snapshot if it claims only that train's clocks. | A thief could then make every replica of the fleet take a snapshot, at will. Each tombstone and clock in it would also need the checks that blocks get. |
| Rebuild the writes from the store, under their own tags. | What has been overwritten is gone, so a tag would name two writes, and a reader could see a later write without an earlier one. |

## What stays, and why

- `SalvagedLog`, `UnplacedWrites` and their helpers. A fleet's only depot settles writes alone, so its log and store can be the only copies.
- `OpenSpans`. It is what makes a lost outbox a delay of seconds: without it, every damaged newest segment would be [W14](bugs/W14-salvaged-write-overtakes-what-it-followed.md).
- `Confirmations` does track twice which own writes are safe: as `confirmed`, and as unsettled parcels. But a peer of release 0.3.0 takes writes only from the log, so the log must keep what is unconfirmed while such peers are served. It can go with `sync/previous`.
