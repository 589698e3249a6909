# N143. A 0.3.0 depot whose key is replaced stops counting as a member

Status: mended

Found by: a model that tested the code that followed d8a37b6d, on real processes.

## How it showed

In a mixed fleet, an old depot's key was revoked and replaced, and it linked again. The feature level rose. Its fellow, which did not list it as a peer, said `current` 15 s after the two were parted, and `--until-synced` passed.

## Cause

`PreviousMembers.add` compared only the role and the run, so the depot's entry kept the revoked certificate and `Roster.disksOf` left it out. `LevelReview` also ignored revoked members.

## Fix

A link with another certificate makes a new edition of the entry. With only that, the false `current` was gone, but the level still rose between the revocation and the new link. So a revoked member now holds the level back until it is retired.

Between the revocation and the new link, the fellow still counted itself as the only depot, until [N280](N280-member-with-a-replaced-key-counts-as-retired.md) was mended.

## Test

`RekeyedOldDepotTest`, and `FeatureLevelTest.anOldDepotHoldsTheLevelBackWhileItWaitsForANewKey`.

## Cost

A stolen member that did not support the level must be retired as well as revoked before the level rises. The runbook already says to do both.
