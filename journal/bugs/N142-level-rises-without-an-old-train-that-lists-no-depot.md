# N142. The feature level rises without a 0.3.0 train that lists no depot

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

Under TLS, the fleet was upgraded while such a train was uncoupled. The level rose and awaited nobody. Its neighbour then refused all its writes.

## Cause

`PreviousMembers` lists old members from live links and from the depots' view of the fleet, which never had this train.

## Fix

`LevelReview` counts a writer that the lineage knows and the roster lacks as a member that cannot sign. `tideline fleet` names it, and can retire it.

Giving such a writer a roster entry was rejected. A new train's write can arrive before its own entry, and that train would then take the made-up entry for an earlier disk of its own.

## Test

`FeatureLevelTest.theLevelWaitsForAnOldTrainThatIsKnownOnlyByItsWrites`, and `anOldTrainThatIsKnownOnlyByItsWritesCanBeRetired` for the way out.

## Cost

An operator must retire any long-gone writer that the depots' view has forgotten. An old train that no depot has met, and none of whose writes has reached an upgraded replica, is still unknown, and must be upgraded before it can deliver.
