# N82. A machine that restarted before its revert loses its new writes

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--revocations` seed 1100000499 on dad90c6d, the scrub found that a train and its depot differed, although both held the same tags. A write that the train had saved after a revert reached nobody.

## Cause

The train had restarted and written between the snapshot and the revert. So the depot's map named only the later clock, which the reverted train had never heard of. The train saw none of its own tags in that map, and compared nothing. It then offered its parcels, and took the depot's receipt for the reused tags as a confirmation.

## Mend

If a depot holds a clock of this replica's name that the replica does not know, and the replica has unconfirmed writes, it offers that depot no parcels and counts none of its confirmations. That lasts until the depot has sent the clock's ancestry, or the clock has arrived. The usual comparison then runs (`UnknownOwnClocks`).

The depot's stream is not held back meanwhile, since two restored depots would then wait for each other. So a later write of the first set can still replace a value of the second set in the same field before it is copied. That case, and a neighbour in the depot's place, belong to [L17](L17-reverted-machine-reuses-tags.md). Neither has been reproduced.

## Test

`ForksTest.aMachineThatRestartedAndWroteBeforeItsRevertLosesNothing`. It was not run on real processes.

## Cost

A replica on an old disk offers its parcels about one round trip later. No message changed.
