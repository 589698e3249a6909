# N89. A write waits for over a second after a refill

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In plain seed 710000002664 on d8a37b6d, a write at a depot that had just restarted waited 1,012 ms, although its disk was quick.

## Cause

A replica that is admitting its own parked writes holds clients back for 600 ms at a time. Nothing woke the committer when that ended, so the write waited for the next timer too.

## Mend

The end of each turn wakes the committer. This is the unreleased work's fix.

## Test

`HeldClientsTest`.

## Cost

None.
