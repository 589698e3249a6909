# N418. A passing train starts a roll call for a retired name

Status: open

Scripts: none

Found by: a model that tested dafeb7a4, on real processes.

## How it showed

A depot was retired and replaced. It first linked with a train that had not heard of the retirement. It then stayed `restoring` for an absent train, even after the depot that had retired it was linked.

## Cause

By reading, `OwnEntry.openCall` takes a new id for the disk, and its first id then counts as an earlier disk that nobody has retired.

## What is left to try

No fix has been tried. The call could ignore this disk's own earlier ids.

## Test

`RollCallTest.aRollCallThatAPassingTrainStarted…` is expected to fail.

## Unfinished work

[This patch](../attempts/N480-N415-N418.patch) has a fix that was still being tested when the code froze. It has not been merged, and is no failed attempt.
