# W45. An old retirement lets a train off a depot that is back

Status: mended

Scripts: `old-retirement-lets-a-train-off-a-depot-that-is-back`

Found by: a tester of the earlier mends.

## How it showed

A depot was retired, and later joined again on one side of a partition. A train learnt of its backlog, lost that link, and failed over to the other side. It said `current` and 404, with 1 of 5,001 records (D49, B11).

## Cause

The other side still had that name as retired, and let the train off by the name alone, though the run that it waited for had begun since.

## Mend

A retirement now covers only the runs of a depot that some report has seen (`FleetTracker.retirementCovers`). Had such a run linked since, that would have ended the retirement.
It covers any other only if it is made while the waiting replica is linked, so retiring the name again still ends the wait.
A run that was retired while it was only cut off stays covered, since the operator has said that of this very run.

## Test

`WaysOutTest.butNotOneForARunThatBeganLaterUntilItIsRetiredAgain` failed on every seed without the mend.

## Attack

A tester had the returned depot catch up from a third meanwhile. The train then also waited for that relayed lag, which names no run and so is covered by any retirement, and being let off it ended *all* claims of that name: `current` and 404 again.
A replica is now let off only the run that it asked about (`KnownGaps.letOff`). Retiring the name again was refused at any depot but the train's own, and now works at all.
`WaysOutTest.norIfThatRunWasItselfCatchingUp…` failed on every seed before, and the tester's script passes. A backlog that a full disk could only mark had the same hole (`BacklogMarksTest.anEarlierRetirement…`).

A second tester retired the name again at another depot, and made the waiting replica a depot that was killed or full. It held.

## Cost

If a depot restarted while it was cut off, served a train, and was then retired while that train was away, it must be retired once more. So it must if the train restarted with only a mark of its backlog. The train's status says so.
