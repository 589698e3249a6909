# N71. A revoked train's half-sent snapshot stays staged

Status: open

Scripts: none

## How it showed

A model that reviewed the changed tests found it. Without certificates, a depot keeps the staged part of a train's snapshot after that train is revoked.

## Cause

Below feature level 1, a revocation does not undo what the train has sent. See S1.

## Mend

None was tried.

## Test

`OnlyCopiesTest.revokedHalfSnapshot` is expected to fail.
