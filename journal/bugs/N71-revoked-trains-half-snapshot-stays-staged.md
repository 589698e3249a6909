# N71. A revoked train's half-sent snapshot stays staged

Status: mended

Scripts: none

## How it showed

A model that reviewed the changed tests found it. Without certificates, a depot keeps the staged part of a train's snapshot after that train is revoked.

## Cause

Below feature level 1, a revocation does not undo what the train has sent. See S1.

## Mend

The staged transfer remembers the certificates of the trains that have added to it, in `log/incoming-trains`, and is discarded when one of them is revoked. Otherwise it stayed for 12 hours, and an honest source could have completed a thief's half.

## Test

`OnlyCopiesTest.revokedHalfSnapshot`, which was expected to fail, and `revokedHalfSnapshotOfAnEarlierRun`.

## Cost

One more small file, which earlier releases ignore. An honest train whose key is revoked in the middle of a snapshot sends it again. A transfer that an earlier release staged names no train, and so keeps its 12 hours.
