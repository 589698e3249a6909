# N626. A full depot cannot refill its fellow

Status: mended

Found by: a model that tested the core on real processes. Build d8a37b6d has it too.

## How it showed

One of two depots lost its disk, and the other's outbox then filled its own. The first returned on a large disk, and was still `restoring` after 180 s and 87 scans, for 30 MB of records. The full depot answered 507 all that time.

## Cause

A snapshot was spooled on the source's disk, and abandoned if that was full. The outbox could shrink only once the other depot had the snapshot.

## Fix

With too little room, `SnapshotPool` keeps up to 16 MB of a snapshot on the heap (`Spool.OnHeap`), for at most two snapshots at a time. The taker goes on from its last key in another pass, as it already did after a spool was cut short.

## Test

`FullSourceTest.andByTheFullDepotItselfIfThereIsNoOther` fails without the fix.

## Cost

Up to 32 MB of heap. Each 16 MB needs a pass of its own, so a large store leaves a full disk slowly. We did not stream from the reader, because one slow taker would then hold up every other scan.
