# N311. Late news of dead runs is joined to the living one

Status: mended

Scripts: none

Found by: a model that traced `--revocations` seed 281251 with and without the mend of N301. It was not shown on real processes.

## How it shows

A replica awaits the backlogs of five runs of one depot, some of which a wiped disk has lost. It stays `catching-up` until it next links with that depot, or an operator runs `accept-loss`.

## Cause

`Targets` keeps four targets for a holder, and joined the two that it had heard of first. News of runs comes in any order, so the second could be the living run, whose target never lapses. The seed passed with N301's mend, but its trace still showed the living run being joined to a dead one.

## Mend

Each run keeps its own target until the replica has 64 targets. Beyond that a holder's runs are still joined, but not one that this replica or a linked depot hears, nor the one with the latest date.

The first mend spared only a run that was heard, which did not help a replica that is further away.

## What is left

The wait can still arise beyond 64 targets, if the news comes late and the holder's clock has also been set back. The bound stays because each target is a whole map, and is saved and sent to every peer.

## Test

`LastingTargetsTest.evenIfNewsOfThoseRunsComesLate`, `evenIfNoPeerHearsTheRunThatLives` and `evenIfThoseRunsAreTooManyToKeepApart`.

## Cost

One depot that restarts again and again can leave 64 targets at a replica, where it left four.
