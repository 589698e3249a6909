# N256. A train waits for a backlog that a reverted depot has lost

Status: mended

Scripts: none

Found by: the model that mended N64, while it tested reverted depots in the simulator.

## How it shows

A depot announces a backlog to a train, which moves to another depot. The first depot's machine is then reverted together with its memory, and loses those writes. The train stays `catching-up` until it links with that depot, or an operator runs `accept-loss` on it.

## Cause

A reverted depot keeps its run, so `DepotRuns` sees no later one. The depot disowns its run only if a peer shows it one of the lost writes. By reading, that edition must also be dated after the train's target, which a reverted wall clock can prevent.

## Mend

A replica that has waited 15 seconds for a run to which it has no link names one missing write to its depots, which pass that on (`AwaitedWrites`). If the run itself lacks the write, it disowns its earlier targets.

We first meant to end the target once another depot held a later map of that run. That needs the time at which the target last grew, which a restart forgets, and a mistake would give a false `current`. Only the holder knows for certain.

## Test

`LastingTargetsTest.evenIfNoneOfThatBacklogHadLeftIt` failed without the fix.

## Cost

`Standing` has one more numbered field. While some replica waits in this way, it and each depot send a `Standing` to their linked depots every 5 seconds. Depots of earlier builds do not pass the field on.
