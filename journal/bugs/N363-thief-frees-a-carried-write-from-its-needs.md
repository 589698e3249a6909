# N363. A thief has a carried write shown ahead of the writes that it followed

Status: open

Found by: the model that fixed [N90](N90-loss-accepted-at-a-train-does-not-reach-its-depot.md), as that fix's cost. It has been reproduced in the simulator, and not on real processes.

## How it showed

A carrier freed a neighbour's signed parcel from all its needs. A depot that was cut off showed the write without the five that it followed.

## Cause

`accept-loss` on an honest carrier sends exactly the same parcel, so a depot cannot tell the two apart.

## What a fix needs

No fix has been built. A depot could admit another writer's freed parcel only after its own operator's command. That would undo the fix of N90, whose test demands that no second command is needed.

## Test

`SignedRelayTest.aCarrierCannotFreeANeighboursWriteFromWhatItFollowed` is expected to fail.
