# N91. `accept-loss` lets a linked thief's forgery in

Status: open

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

An operator ran `accept-loss` on a depot to end a roll call. A thief was linked, and its forged write was waiting for a signature. The depot logged the forgery.

## Cause

The command also takes the unsigned writes of every linked train, since that is the runbook's way out for an honest train that has lost its signatures. It says so only in its answer.

## Mend

None. The unreleased work added a flag that names the train, which changes what the documented command does. Revoke a stolen train first, as the runbook says. Having the simulated operator do so was undone, because it hid this bug from random seeds.

## Test

`OperatorTest.acceptingALossLetsNoLinkedThiefsForgeryIn` is expected to fail.

## Cost

None.
