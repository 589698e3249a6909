# N141. A train that is upgraded while it carries a neighbour's writes delivers neither those nor its own

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

Under TLS, a 0.3.0 train took 8,000 writes from a neighbour that was then retired. The train was upgraded in its yard, and the feature level rose in the middle of its upload. After 75 s both ends said `current`, and the depot had 2,000 of the records and none of the train's ten later writes.

## Cause

The migration (`OutboxRebuild.of`) makes no parcels of other writers' writes, so they count as settled. `LevelReview` waited only for settlement.

## Fix

The train also needs a peer's word that it holds them, as in [N140](N140-last-old-depot-dies-and-its-train-never-delivers.md). Making parcels of them in the migration was rejected: it cannot tell which of them a depot holds, so it would copy the whole log.

## Test

`FeatureLevelTest.theLevelWaitsForWhatATrainCarriedBeforeItsUpgrade`. A first version with a thin link passed without the fix, so the test slows the train's reading of its log instead.

## Cost

As for N140.
