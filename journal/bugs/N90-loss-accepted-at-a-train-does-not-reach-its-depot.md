# N90. Under TLS, writes that `accept-loss` frees at a train stay hidden elsewhere

Status: open

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

In `--damage` seeds 618145681906 and 128206097771 on f3137286, `accept-loss` on a train freed other writers' parked writes there. The depots had parked the same writes, and refused the train's stream. Replicas differed until the command was run on a depot too. All may say `current` meanwhile, and the train's own later writes wait behind those.

## Cause

A writer's signature covers what its parcel needs, so the freed parcel has no signature. After 15 s the depot logs `offers writes that nobody has signed for`, and names the command. Its status shows only parked writes.

## Mend

None. A depot could take the train's word for a parcel that it has parked itself, but a thief could then make the fleet show writes without their causes. That was not built. Run `accept-loss` on the depot too, as the runbook says. Having the simulated operator do so was undone, because it hid this bug from random seeds.

## Test

`OperatorTest.aLossThatIsAcceptedAtATrainNeedsNoSecondCommand` is expected to fail.

## Cost

None.
