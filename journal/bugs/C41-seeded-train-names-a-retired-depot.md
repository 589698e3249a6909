# C41. A train that was seeded from a depot's backup names a retired depot for ever

Status: mended

Scripts: none

Found by: the tester of the operator's tools.

## How it showed

The tester of the operator's tools seeded a train from a depot's backup, retired that depot's only fellow, and later replaced the depot. It held every write again, but stayed `restoring` until the fellow was retired a second time.

## Cause

The backup brought the depot's list of fellows. A train replaces the names that it has only heard of with each list from its depot, but these were marked as depots that it had met.

## Mend

On a train every saved name is hearsay (`KnownDepots`).

## Test

`WaysOutTest.aTrainThatWasSeededFromADepotForgetsOneThatIsRetired` failed on every seed without the mend. The tester's script passes.

## Attack

A tester also seeded a train under 85565ec and upgraded it, and checked that one which has never linked still makes a wiped depot wait for its fellow. Nothing was found.

## Cost

None.
