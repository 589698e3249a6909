# S22. A thief's blocks take every thread that checks them, long after its revocation

Status: mended

Scripts: `thiefs-blocks-take-hours-to-check`

## How it showed

In an attack on the mends of S7 and S9. A stolen train sent four messages of 5,000 blocks, each of which unpacks from a kilobyte to 30 MB. A minute later its depot had not taken in the revocation, and passed no write on to its train.

## Cause

A message was checked whole, in one task, on the few threads that also make the live broadcast and merge revocation lists. Nothing stopped that task when its link ended.

## Mend

`BlockChecks` checks 32 MB of unpacked bytes at a time, with 16 such slices of a stream under way at most, and drops the rest when the stream ends. Of a live message, only the first 4 MB are checked on the live lane.
Nothing is refused, since honest messages can unpack as far.

## Test

`ForgeryTest.blocksThatUnpackToGigabytes…` failed without the mend. The script passes, also with `--here`.

## Attack

The script passes since the mend. The same blocks as copies in a comparison are under S1.

## Cost

A live write of over 4 MB is checked behind backlogs.
