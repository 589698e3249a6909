# W33. Salvaged writes that were imported are applied a second time

Status: mended

Scripts: none

## How it showed

The tester of the operator's tools destroyed a train's write in a depot's log while that train was away, and followed the runbook: `salvage`, `accept-loss`, and `import` of the depot's own intact writes.
A crew then deleted one of those records and changed another. When the train came back after all, the deleted record returned on every replica, and the replaced value came back as a conflict.

## Cause

The train filled the gap, so the depot took back the originals, which were still in `salvage/`. The imported copies are other writes, and the crew's delete had removed only those.

## Mend

A set-aside log is no longer placed, at a start or later, once it has been printed *and* writes of it have been given up (`StoreRecovery.isGivenUp`). Either alone changes nothing.
The runbook now has `accept-loss` before `import`, so that the originals cannot return between the two.

An original that some absent peer holds still arrives from that peer. It is a saved write, and nothing says that an import stood for it.

## Test

`SalvageTest.writesThatWerePrintedAndGivenUp…` failed without the mend, and its restart failed on the mend's first form, which left out the start. The two cases after it test the opposite fault. The tester's script passes.

## Attack

None yet.

## Cost

An operator who prints writes and gives them up must import them: the replica no longer takes them back if their gap is filled later. They stay in `salvage/`, and can be printed again.
