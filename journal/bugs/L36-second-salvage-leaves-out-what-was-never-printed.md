# L36. A second `salvage` leaves out what was never printed

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

A lone depot's log was damaged, and the operator printed, gave up and imported the one stranded write. `salvage/` was left in place. Later the MANIFEST went bad, with every table intact.
The second `salvage` printed none of the 100 records from before the first damage, and the depot said `current` and 404 for them.

## Cause

Since [W33](W33-imported-salvage-is-applied-a-second-time.md), the writes that a given-up log names were left out of every set-aside store. But it names all that the replica had ever held, and a store that is set aside later may be their only copy.

## Mend

A store that is set aside gets an empty file for each log that has been given up by then (`after-0001-log`), and those logs do not count for it. All that it has was held after that print, so none of it was printed then.

## Test

`RecoveryFromDamageTest.butALaterStoreIsPrintedWhole…` fails without the mend, and the case before it holds the opposite. The tester's script passes.

## Attack

Three rounds of salvage with logs, and three with stores, lost nothing, brought no deleted record back, and printed no line of an earlier round.

## Cost

Those files, which earlier releases ignore.
