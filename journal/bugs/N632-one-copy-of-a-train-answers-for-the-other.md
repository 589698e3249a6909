# N632. One copy of a train answers a roll call for the other

Status: open

Found by: a model that traced `--damage` seed 917236562790 on 7becd0a9. It was not shown on real processes.

## How it showed

A train on a new disk said `current` without 45 writes that it had once held. Two copies of its neighbour were running. One of them had the writes, and the other answered the roll call.

## Cause

A roll call takes one answer for each name. A wait for own writes is kept by name too, so the second copy's link ended the wait that the first copy's link had begun.

## Why it is open

Two machines under one name are outside [the failure model](../../docs/failure-model.md#what-is-outside-the-model). No fix was tried. A copy that is away cannot be told from an earlier disk that is gone, and waiting for every copy made roll calls endless ([N81](N81-roll-call-beside-two-copies-of-a-depot-never-ends.md)). Keeping the wait of each copy that is linked would narrow the gap, but needs a train's target to name its run, which it does not.

## Test

`ClonedNeighbourTest` is expected to fail.
