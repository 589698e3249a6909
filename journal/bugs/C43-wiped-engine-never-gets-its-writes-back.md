# C43. A train on a new disk never gets its own writes back from a neighbour that has no depot

Status: mended

Scripts: none

Found by: the developer who mended W22.

## How it showed

The developer who mended W22 saw it in the code, and then in the simulator. An engine hands its writes to a coach that lists no depot, loses its disk, and reaches its depot before the coach. It stayed `restoring`, and no write passed between the two.

## Cause

The engine was restoring until it had those writes ([W8](W8-wiped-train-denies-a-write-that-its-neighbour-holds.md)). But a restoring train with a depot offered its neighbours no path, and followed none that had no depot. So they never streamed.

## Mend

It offers a path as soon as it has had all that its depot will bring (`NeighbourTree`).

## Test

`RelayedWordTest.andServesThemMeanwhileSinceTheyMayHaveItsOwn` failed on every seed without the mend.

## Attack

A tester had an engine and its coach write in a tunnel for longer than their logs keep, and then wiped the engine. In both runs it restored within 4 s with no 404, and all their writes reached the depot.

## Cost

None.
