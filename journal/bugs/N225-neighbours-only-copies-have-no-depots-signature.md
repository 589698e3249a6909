# N225. A neighbour's only copies have no depot's signature

Status: open

Scripts: none

Found by: a model that ran a test of the unreleased work on this code.

## How it showed

A train loses its signed maps, and gives its own settled writes to a neighbour under its own signature. That train and every depot then lose their disks, and the neighbour's log moves on. The new depot refuses the neighbour's snapshot, so replicas differ until an operator runs `accept-loss --trust` there.

## Cause

A depot takes a snapshot only if a depot has signed for some of its new writes, or if they are all the sender's own.

## Mend

None was tried. The unreleased work keeps parcels of such writes. Another way is to let a confined snapshot ([N22](N22-unsent-writes-in-an-old-backup-never-leave-the-restored-train.md)) bring writes that their writer has signed a map for, but such a map says nothing of their contents.

## Test

`OwnWritesProofTest.aNeighbourGivesBack…` is expected to fail. It checks that the depot is refilled, and leaves out the original's check that a parcel is kept.
