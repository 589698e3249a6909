# N22. Unsent writes in an old backup never leave the restored train

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

With TLS, the unsent writes in a backup made by 0.3.0 never leave the train that is restored from it.

What it takes: TLS; a 0.3.0 backup.

## Cause

That backup has no parcels, so the train can give those writes only as a snapshot. A depot refused every train's snapshot unless it brought a write that a depot had signed for, because a forged snapshot can erase any record.

Plain seed 195227422351 on dee485f8 ended in the same refusal. An only depot settled a train's writes and then lost its disk, and the train had neither their parcels nor a signed map.

## Mend

A depot takes a snapshot whose new writes are all the sending train's own, and `Confinement` holds it to that. The installer already drops entries of writes that the store holds, and refuses entries outside the snapshot's map. The snapshot is therefore thrown away if it defines another writer's clock, gives a known clock other parents, or implies removals by a reclaimed map. The mark is in the spool, so it outlives a restart.

While reading this code a model found that a resumed snapshot was checked against the map staged so far, which is empty during the first pass. Any train could thus have resumed another's snapshot. It is now checked against that snapshot's own map. No test forges such a resumption.

Rebuilding parcels from the store was rejected. An overwritten write leaves nothing there, so it would come back empty. A stream can be cut at any write, and a reader would then see later writes without it. A snapshot is installed at one instant.

The first version treated another writer's clock as a malformed chunk. An empty depot cannot tell whose clocks a map names, so it then dropped an honest train's link again and again. Now the link stays, and for 20 s the train's snapshot needs signatures as before.

## Test

`OnlyCopiesTest.trainOnlyInStoreTls` failed before the fix. `SignedRelayTest.aSnapshotOfATrainsOwnWrites…` cuts the transfer, and `StolenKeyTest.aSnapshotOfAThiefsOwnWrites…` tries three forgeries on the real store.

## Cost

The install raises the depot's cutoff, so its peers get those writes by snapshots too, as they do without TLS. A stolen train can cause that until it is revoked. The spool has one more kind of entry.
