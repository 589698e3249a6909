# L3. Mending a damaged log deletes the sound copy of unsent writes

Status: mended

Scripts: `second-fault-loses-unsent-writes`, `damaged-train-log-forces-snapshots-on-the-fleet`

## How it showed

Mending a damaged log deletes the sound copy of unsent writes. `second-fault-loses-unsent-writes`, `damaged-train-log-forces-snapshots-on-the-fleet`
Two bad sectors that hold only a depot's records lose all 201 of the train's own. One alone forces a snapshot on every depot and train. `StoreRecovery.run` and `Log.discard` raise the cutoff over unsent writes.

## Cause

Both ways of mending took the store for proof that a write was safe. `Log.discard` deleted every segment up to the damage, and a start raised the new log over all that the store held, and then deleted the old one.

## Mend

- `Log.discard` is gone. A damaged segment is noted in memory (`DamagedSegments`), with exactly what it lacks (`MissingWrites`). A peer that holds that is sent the surviving blocks, and any other a snapshot. The file goes only as any other does.
- A start raises the new log only over what the old one cannot give, and logs the rest again (`LogRefill`): the newest 16 segments, and all with unsent writes. It can be cut short anywhere.
- A set-aside segment is deleted only when all that it names is held here, and its own writes are confirmed by a peer.
- The whole log is read before a store is given up, or a set-aside one is deleted for room.

The first form kept both logs even on a full disk, and an attacker showed that the unsent writes then never left. So where there is no room for a copy, the segments are moved: each is deleted once the store holds it and its blocks are in hand. Until they are appended, the store is their only copy. A second attack found salvaged writes waiting for the room that salvage itself held, so deleting now goes on while they wait. Nor are they placed in the last 16 MB while older unsent writes need that for a snapshot.

## Test

`SalvageTest` (all nine cases) and `SalvagedLogTest.nothingIsDeletedBeforeAnotherDiskHoldsIt` failed with the mends taken out, as did `LogDamageTest.widerDamageIsServedRound…`. Both scripts pass, also with `--control`.

## Attack

Restarted a train some 220 times, with kills at random file calls and damage to heads, lineage, memo, spans, tables and MANIFEST, and spoilt or refused sectors of running logs in a fleet of four, partly of 0b2edc2: no write was lost. Two regressions showed on a nearly full disk, in both of which intact unsent writes never left, though 0b2edc2 delivered them. The copy of the log took the room that the snapshot needed, and salvaged writes waited for the room that `salvage/` itself held. Both were mended and rechecked, the first also with no room at all, and with kills during the move.

A later attack: A damaged log was combined with a lost store, a bad MANIFEST, a bad table and a lost `memo`. No intact write was deleted.

## Cost

A start after damage copies up to 64 MB, and all unsent writes. `salvage/` stays until a peer has those, so for good on a depot that has none. A change feed meets a damaged segment until it has aged out. With less room than one segment, the last unsent writes may still need a snapshot.
