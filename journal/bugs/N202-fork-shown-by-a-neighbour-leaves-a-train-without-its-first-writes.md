# N202. A reverted train never regains its first writes if a neighbour shows it the fork

Status: mended

## How it showed

A model found it when the simulator first reverted trains that have neighbours. In 9 of 100 such seeds, replicas differed while all said `current`. The three that were traced had this cause.

## Cause

The train compares its writes with every peer, and the first answer opens the fork. A neighbour whose log has moved on can show that the writes differ, but cannot supply the first set. The train does not replace its store on a neighbour's word, since the neighbour may be a thief. But it still recorded those ticks as dealt with, so it never asked its depot, and even ignored a depot's answer that came a moment later with the writes.

## Mend

`Forks` saves such ticks as unverified. `ForkCheck` compares their hashes with the next listed depot that holds those tags, whether or not they are settled by then. If the depot has other writes, it supplies them. If it has the same ones, the neighbour's claim is dropped. If either log has moved on, the train replaces its store. The depot's records are not probed, because the copies may already have removed the originals from them.

## Test

`ForksTest.theDepotSuppliesTheFirstBranchIfANeighbourThatCannotHasShownTheFork` and `aWriterGetsANewStoreIfNeitherThatNeighbourNorTheDepotCanSupplyIt` fail without the fix. `ForgedConfirmationTest.aForkThatANeighbourMakesUpDoesNotCostATrainItsStore` holds the other side. It was not tried on real processes.

## Cost

One more numbered field in the outbox's root, which earlier builds skip, and one comparison for each such fork. No message changes. A thief's false claim can now cost a train its store, but only if those writes have left the train's log or the depot's before the two next link.
