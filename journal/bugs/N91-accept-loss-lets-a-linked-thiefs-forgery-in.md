# N91. `accept-loss` lets a linked thief's forgery in

Status: mended

Found by: a model that read a failing random simulation.

Scripts: none

## How it showed

An operator ran `accept-loss` on a depot to end a roll call. A thief was linked, and its forged write was waiting for a signature. The depot logged the forgery.

## Cause

The command also took the unsigned writes of every linked train, since that was the runbook's way out for an honest train that has lost its signatures.

## Mend

Plain `accept-loss` waives no signature. `accept-loss --trust TRAIN` waives them for one train whose writes are waiting, and gives up nothing else. The waiver (`Waivers`) outlives the link, which the old one did not, and ends once all that the train had announced is logged.

Keeping the plain command's meaning was considered, by waiving only when nothing else is given up, or only for a train that the replica waits for. A thief can meet either condition, because it can send exactly what an honest train without signatures sends.

**The first fix caused a new bug.** A model that tested it found that an empty name, as from an unset shell variable, ran the plain command and gave up a roll call. It is now refused like any other name that has no writes waiting.

## Test

`OperatorTest.acceptingALossLetsNoLinkedThiefsForgeryIn` failed before the fix. `StolenKeyTest.unsignedWritesAreTakenOnlyFromATrainThatTheOperatorNames` covers the call.

## Cost

One step of the runbook has changed. A script that answers `offers writes that nobody has signed for` with plain `accept-loss` must add `--trust` and the train's name.
