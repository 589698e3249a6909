# N418. A passing train starts a roll call for a retired name

Status: mended

Scripts: none

Found by: a model that tested dafeb7a4, on real processes.

## How it showed

A depot was retired and replaced. It first linked with a train that had not heard of the retirement. It then stayed `restoring` for an absent train, even after the depot that had retired it was linked.

## Cause

`OwnEntry.openCall` takes a new id for the disk, and its first id then counts as an earlier disk that nobody has retired.

## Fix

The disk saves the id that it had while it was joining. Once it knows that its name was retired, that id no longer counts as an earlier disk, unless the roster shows that some disk became level or held a roll call under it.

## Test

`RollCallTest.aRollCallThatAPassingTrainStarted…` failed without the fix. The case after it adds a restart.

## Cost

The metadata has one more numbered field.
