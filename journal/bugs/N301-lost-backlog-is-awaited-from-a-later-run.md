# N301. A lost backlog is awaited from a later run

Status: mended

Found by: a model that traced `--revocations` seed 821611878534 on 84803675.

## How it showed

A train held every write of the fleet, and stayed `catching-up` for good. A distant depot had been wiped or restarted five times in a minute.

## Cause

A replica keeps four targets for one holder, and `Targets` joined the oldest to the newest. The writes of a dead disk then belonged to the run that lived on, whose target never lapses.

We first took the seed for N256, because the target named a run that was alive. But no machine had been reverted.

## Mend

The oldest target is joined to the next oldest.

## Test

`LastingTargetsTest.theLostBacklogsOfManyRunsAreNotAwaitedFromTheRunThatLives`.

## Cost

None.
