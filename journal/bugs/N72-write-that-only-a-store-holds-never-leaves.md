# N72. A write that only a train's store holds never leaves it

Status: open

Scripts: none

## How it showed

A model that reviewed the changed tests found it. A train loses its log and both copies of its outbox. If it lists no depot, or the fleet has certificates, its unsent write stays there, and its later writes are parked behind it.

## Cause

The write has no parcel, and nobody takes that train's snapshot.

## Mend

None was tried. The train could rebuild its own parcels from its store.

## Test

`OnlyCopiesTest.coachOnlyInStore` and `trainOnlyInStoreTls` are expected to fail.
