# W44. A crash retires a depot that had returned

Status: mended

Scripts: `crash-retires-a-depot-that-had-returned`

Found by: the tester of the operator's tools.

## How it showed

A depot was retired, and later linked again. Its hub was killed just after that, and started while their link was down. The hub said `current` and 404, where it should have said `offline` (D48).

## Cause

The end of a retirement is kept only in the view of the fleet, which is saved every few seconds at best.

## Mend

That file is saved at once when a replica that was retired links (`FleetTracker.onUp`). A crash before that one save has ended finds the disk as if the link had not come up.

## Test

`OfflineTest.andOneThatWasRetiredAndLinkedAgainJustBeforeACrash` failed on every seed without the mend.

## Attack

A tester filled the hub's disk, so that the file could not be saved, and got the same answer. It is now deleted in that case, since the other depots can give it back. `OfflineTest.evenWithItsDiskFull` failed on every seed before.

Another had a third depot give the retirement back, which then cancelled the returned depot's backlog. A depot that starts now reports each depot whose backlog it awaits as seen just then, unless its own saved view has that one retired. That ends any earlier retirement.
`OfflineTest.norDoesAThirdDepot…` failed on every seed before, and the script passes.

At first only a depot with no saved view did so. A third tester retired the depot elsewhere, unknown to the hub. The same tester gave a train's name to a depot, which a crash made a train again, so the view is now saved at once for that too.
`orOneThatItHadNeverHeardOf` and `aCrashDoesNotMakeANewFellowATrainAgain` failed before, and the scripts pass. Ending such a retirement only when it arrived was tried first, and lost a race with the other depot's `LetOff`. Nobody has attacked these.

## Cost

One more save of `log/fleet` at each retirement, so that a crash does not undo it, and when a retired replica returns. If that fails and the depot then restarts out of reach of the others, it has forgotten its view and its retirements. 
If a depot restarts while it is owed another's backlog, a retirement of that one which it had not heard of must be made again, and the view says that it was last seen at that restart.
