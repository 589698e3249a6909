# N311. Late news of dead runs is joined to the living one

Status: partly mended

Scripts: none

Found by: a model that traced `--revocations` seed 281251 with and without the mend of N301. It was not shown on real processes.

## How it shows

A replica awaits the backlogs of five runs of one depot, some of which a wiped disk has lost. It stays `catching-up` until it next links with that depot, or an operator runs `accept-loss`.

## Cause

`Targets` keeps four targets for a holder, and joined the two that it had heard of first. News of runs comes in any order, so the second could be the living run, whose target never lapses. The seed passed with N301's mend, but its trace still showed the living run being joined to a dead one.

## Mend

A run that this replica or a linked depot hears counts as the newest.

## What is left

A depot that is further away does not know which run lives, and nor does another depot's train. Keeping every run's target apart would mend that, and needs another bound on their number. It was not tried.

## Test

`LastingTargetsTest.evenIfNewsOfThoseRunsComesLate`. `evenIfNoPeerHearsTheRunThatLives` is expected to fail.

## Cost

None.
