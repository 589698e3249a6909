# N851. `accept-loss` is undone at once beside a copy of the depot

Status: mended

Found by: the simulator, in `--damage --seed 245121453911` on a4e13ddc. Two machines under one name are outside the failure model.

## How it showed

No sound replica was left, and `accept-loss` made one copy of a depot sound. It was `restoring` again 130 ms later, before any peer had caught up with it.

## Cause

A rival disk makes a replica hold a roll call only once in a boot. This depot had restarted during its call, so the call that the operator gave up did not count as that boot's.

## Mend

A call that an operator gives up counts. We first let the simulated operator run the command twice. The second judge of that change pointed out that a user would see the first command fail, so we fixed the product and took that excuse out.

`ClonedFounderTest.theCommandAlsoHolds…` fails without the mend. The seed passes on its own commit with only this change.
