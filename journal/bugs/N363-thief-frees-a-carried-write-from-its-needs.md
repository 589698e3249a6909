# N363. A thief has a carried write shown ahead of the writes that it followed

Status: partly mended

Found by: the model that fixed [N90](N90-loss-accepted-at-a-train-does-not-reach-its-depot.md), as that fix's cost. It has been reproduced in the simulator, and not on real processes.

## How it showed

A carrier freed a neighbour's signed parcel from all its needs. A depot that was cut off showed the write without the five that it followed.

## Cause

`accept-loss` on an honest carrier sends exactly the same parcel, so a depot cannot tell the two apart.

## What a fix needs

A depot could admit another writer's freed parcel only after its own operator's command. That would undo the fix of N90, whose test demands that no second command is needed.

## A failed attempt

In [this patch](../attempts/N363-freed-parcels.patch), a depot takes another writer's freed parcel from a train only while every depot is in reach, as it does a train's snapshot. The test below then passes.

But a loss is often accepted because a depot is gone. In the patch's new test an honest carrier frees a write while one depot is dead, and the other depot then keeps that write parked, with the carrier's later ones behind it. That test fails on all three seeds, and passes without the patch. So N90 came back, with no thief. By reading, the thief could also still free a write whose causes only absent trains hold, or have an honest neighbour show it. The patch was not merged.

## Test

`SignedRelayTest.aCarrierCannotFreeANeighboursWriteFromWhatItFollowed` is expected to fail.

## Since 0.5.0

[A depot now believes a train only about itself](../believing-trains.md), and the test passes. That undoes the single command of N90 under TLS. Neighbours still believe the carrier.
