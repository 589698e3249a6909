# N86. A train ignores a roll call if it knows of a later, dead disk

Status: mended

Found by: a model, in the unreleased work that ends at f4bca686. Its test also failed on this code.

Scripts: none

## How it showed

A depot was wiped three times, twice while only its train could hear it. It then stayed `restoring`, and waited for that train.

## Cause

Only the calls of a name's latest generation counted as open. The train knew of a dead disk with a higher generation than the living one.

## Mend

The calls of all disks that are not retired are open.

## Test

`RollCallAmidFaultsTest.aTrainAnswersADepotThoughItAloneKnowsOfALaterGenerationOfThatDepotsDisk`.

## Cost

Members also answer the calls of dead disks, of which a name has at most seven.
