# N995. An upload stays on a train whose depot runs 0.4.0

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A depot was retired during an upgrade, and returned on 0.4.0. An upgraded train that preferred it was `current` and took a photo, but never sent it, although it listed an upgraded depot in reach.

## Cause

A link of version 7 carries no files, and nothing made a train leave such a depot.

## Mend

From level 5 on, `DepotSwitch` asks the train's other depots every 5 s while its link has version 7. It moves to one that is upgraded and current, and ends the old link with a refusal that says to upgrade. `DepotReturn` does not take it back. Only the trains of such a depot pay for the enquiries.

The other option was to refuse the old depot in `OutdatedPeer`. A train that can reach no other depot would then stop sending its records too, so it was not built.

Test: `FileCustodyTest.aTrainLeavesADepotThatIsTooOldForFilesAndSaysWhy`. Its first form expected the reason at the depot, and failed in one seed of three: as with any refusal, a reset of the connection can overtake it. The train always logs it.

## What is left

A train that lists no upgraded depot keeps its uploads until one is upgraded, and its status shows only that they are unsent.
