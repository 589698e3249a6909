# N29. Replacing a depot costs a train in a tunnel a snapshot

Status: mended

Found by: a model that tested d8a37b6d, on real processes.

## How it showed

After a depot is replaced, a returning train can take a snapshot from it although its other depot's log covers the gap.

What it takes: replacing a depot.

## Cause

`SnapshotAcceptance.accepts` does not try the other depots.

## Mend

A train that is offered a snapshot first asks its other listed depots whether their logs cover its gap, with the enquiry that a queue already uses. It moves to the first that does, if that depot is `current` and holds what the train is waiting for.

## Test

`ReplacementTest.aTrainThatWasInATunnelGetsADeltaFromTheDepotThatWasNotReplaced` takes the place of the script.

## Cost

A train that lists several depots begins a snapshot 1 to 5 s later. It searches at most once a minute, and not at all if its disk is empty or a transfer is staged. So a depot that takes over 1.5 s to answer a connection counts as out of reach.
