# N145. A short stay at a depot leaves a train unable to give its neighbours any write

Status: mended

Scripts: none

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

Under TLS, train-2 carried two writes of train-1, from before and after a restart. train-1 delivered them itself, and train-2 was then `current` at the depot for 6 s. In the next tunnel train-3 got nothing from train-2 in 40 s, not even train-2's own new write. With a stay of 14 s it passes.

## Cause

The depot's receipt settles the two writes, so train-2 stops offering their signed parcels, which were its only proof. The depot signs only heads, and the ancestors of clocks that the train lacked (`SignedMapSender.signAncestorsOf`), so train-1's older clock is in no signed map. `CarriedSignatures.review` would ask for one, but first runs 10 s into a link. `StreamGuard` at train-3 then waits until one of the two trains reaches a depot.

## Mend

Before a depot's receipt tells a train that writes are settled, the depot signs those of them that its last signed map on that link did not name. The train thus has the new proof before it can drop the old one. Time at depots also adds up across links towards the next `CarriedSignatures.review`, which repairs a train that already lacks a proof.

## Test

`KeptProofsTest.aShortStayAtADepotLeavesATrainAbleToServeItsNeighbours` and `shortStaysAreEnoughToHaveLostMapsSignedAgain`.

## Cost

At most one more signature at the depot, and one more fsync at the train, for each receipt. A depot of an earlier release does not send the map.
