# N391. Writes between two gaps in a log wait for the later gap

Status: mended

Found by: a model that tested the fix of [N273](N273-accept-loss-reissues-a-delete-before-its-put.md) on real processes.

## How it showed

A log segment had two bad spots, and a write between them was damaged in the outbox. If every write had an intact copy, they all stayed parked. If the first was gone for good, `accept-loss` reissued a delete before its put, and the record came back.

## Cause

A parcel that is made again from a log needs whatever the gaps before it held. `SalvagedLog` counted all of a segment's missing writes for its first gap, so the parcel needed later writes of its own clock, which needed it in turn. `RescueOrder` then fell back to the outbox's order.

## Mend

`GapContents` counts each missing write for the first gap after the readable writes of its own clock, and of that clock's ancestors, that came before it.

Circles can still form, and an earlier build may have left some. `RescueOrder` therefore orders such parcels by their ticks and by the writes that they replace, and blind parcels wait for them.

## Test

`SalvagedLogTest.aBlockBetweenTwoGapsNeedsTheFirstAndNotTheSecond` and `AcceptLossTest.parcelsThatWaitForEachOtherAreReissuedAfterWhatTheyReplace` failed before the fix.

## What is left

If the later gap held a write of an unrelated clock, the log may not show which gap that was in. Unless `open-spans` does, it then counts for the earlier gap, and intact writes can wait for `accept-loss`. That is listed under [W14](W14-salvaged-write-overtakes-what-it-followed.md). The rest of W14 is unchanged, since there nothing names the missing writes at all.

## Cost

No format or message changes. `accept-loss` decodes the parcels of a circle once for each pass.
