# N30. A roll call that `accept-loss` ended opens again after a restart

Status: mended

Scripts: none

Regression scripts: `roll-call-that-accept-loss-ended-opens-again-after-a-restart`

## How it showed

A model testing d8a37b6d found it. A replaced depot was restarted after `accept-loss`. A train then brought a write of its old disk, and the depot refused reads until every train had answered.

## Cause

`StateMemory.expectsLateWrites` was not saved, so the late write passed for proof that the disk was old.

## Mend

`SavedState` keeps the flag. A restored or copied disk loses it.

## Test

`LateWritesTest` failed without the fix.

## Cost

The metadata has one more numbered field. The flag now lasts as long as the disk, so own writes that a peer holds no longer open a roll call there. The replica still waits for those writes.
