# N282. `current_as_of_millis` is dated by a map's arrival

Status: mended

Found by: a model that tested dee485f8 on real processes. d8a37b6d has the bug too.

## How it showed

With 2.5 s of delay from depot-1, depot-2's `current_as_of_millis` was 2.5 s later than a write that it lacked.

## Cause

`PeerAnnouncements` took a map's arrival for the time of its announcement. A map that follows its writes is met as it arrives. A heartbeat that had no echo yet was dated in the same way.

## Fix

An announcement counts from the earliest time at which it can have left. That is the departure of the last heartbeat that an echo has dated, or else the opening of the link.

## Test

`FreshnessTest.aMapThatWasLongOnItsWayCountsFromWhenItLeft`.

## Cost

On a fast link, `current_as_of_millis` can be up to a second earlier than it was. The state is worked out as before.
