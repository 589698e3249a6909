# N61. `current_as_of_millis` covers writes that are missing

Status: mended

Found by: a model that read d8a37b6d. Another showed it on real processes.

## How it showed

A depot had a slow link to one peer, and an idle link to another. Its `current_as_of_millis` rose to 3.5 s after a batch that it lacked.

## Cause

It took the latest of the linked depots' times, and not the earliest.

## Mend

It takes the earliest. An idle link on standby announces nothing, so a link with nothing missing counts as of its last heartbeat.

## Test

`FreshnessTest.aDepotIsCurrentOnlyAsOfTheDepotThatItIsFurthestBehind` failed without the mend. The case after it holds the idle link.

## Cost

None.
