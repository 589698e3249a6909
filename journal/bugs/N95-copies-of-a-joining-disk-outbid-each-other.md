# N95. Two copies of a joining disk change the roster for ever

Status: mended

Found by: a model, in the unreleased work that ends at f4bca686. Its test also failed on this code.

Scripts: none

## How it showed

A train's disk was copied before it had first caught up. Both copies ran, and the roster never came to rest.

## Cause

They shared a disk id. One had caught up and the other had not, so each replaced the other's entry with its own stage.

## Mend

A disk that is still restoring, and finds its entry replaced in that way for the second time, takes a new id and holds a roll call. This is the unreleased work's fix.

## Test

`WaysOutTest.twoCopiesOfADiskThatWasStillJoiningDoNotOutbidEachOtherForEver`.

## Cost

That copy holds a roll call.
