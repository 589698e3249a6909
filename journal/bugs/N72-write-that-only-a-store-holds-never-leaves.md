# N72. A write that only a train's store holds never leaves it

Status: partly mended

Scripts: none. `OnlyCopiesTest.coachOnlyInStore` is expected to fail.

## How it showed

A model that reviewed the changed tests found it. A train loses its log and both copies of its outbox. If it lists no depot, or the fleet has certificates, its unsent write stays there, and its later writes are parked behind it.

## Cause

The write has no parcel, and nobody took that train's snapshot.

## Mend

A depot now takes a snapshot of a train's own writes, as [N22](N22-unsent-writes-in-an-old-backup-never-leave-the-restored-train.md) describes.

## Test

`OnlyCopiesTest.trainOnlyInStoreTls` failed before the fix.

## What is left

A train that lists no depot has only its parent, which takes no neighbour's snapshot. If it did, it could not prove those writes to its depot, and its own later writes would wait too. `OnlyCopiesTest.coachOnlyInStore` is expected to fail.
