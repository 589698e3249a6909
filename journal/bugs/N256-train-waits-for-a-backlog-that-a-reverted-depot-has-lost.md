# N256. A train waits for a backlog that a reverted depot has lost

Status: open

Scripts: none

Found by: the model that mended N64, while it tested reverted depots in the simulator.

## How it shows

A depot announces a backlog to a train, which moves to another depot. The first depot's machine is then reverted together with its memory, and loses those writes. The train stays `catching-up` until it links with that depot, or an operator runs `accept-loss` on it.

## Cause

A reverted depot keeps its run, so `DepotRuns` sees no later one. The depot disowns its run only if a peer shows it one of the lost writes. By reading, that edition must also be dated after the train's target, which a reverted wall clock can prevent.

## What is left to try

No fix has been tried. A depot could end its train's target once it holds a map that the holder announced after the target last grew.

## Test

`LastingTargetsTest.evenIfNoneOfThatBacklogHadLeftIt` is expected to fail.
