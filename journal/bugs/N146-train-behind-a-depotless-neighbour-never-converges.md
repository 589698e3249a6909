# N146. A train behind a neighbour that lists no depot stops converging

Status: mended

Scripts: none

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

Under TLS, a depot, train-1, train-2 and train-3 formed a chain, and the last two listed no depot. In a tunnel train-1 wrote, restarted and wrote again, and a passing train delivered both writes. With the chain up and writes stopped, train-3 had 1 of 4 records after 60 s. Without the restart it passes.

## Cause

As in [N145](N145-short-stay-leaves-a-train-unable-to-serve-neighbours.md), train-2 stops offering the signed parcels once they are settled, and no signed map has train-1's older clock. train-2 never asks for one, because `CarriedSignatures.review` runs only on a link to a depot. train-1 does not ask about its own clocks, and `SignedMapSender.onWanted` does not pass train-3's request upstream. The wait should last until train-2's log is cut, six hours later.

## Mend

With the mend of N145, train-1 gets a depot's signed map of its older clock before it hears that those writes are settled. A train now also passes on its signed maps before each receipt to a neighbour, so the proof travels down the chain ahead of that news. Requests are still not passed upstream.

## Test

`KeptProofsTest.aNeighbourThatListsNoDepotCanProveWritesThatAPassingTrainDelivered`.

## Cost

None beyond that of N145.
