# L30. A hand-over passes to a depot that has found its store damaged

Status: mended

Found by: a tester of damaged stores.

Scripts: `hand-over-passes-to-a-depot-that-has-found-its-store-damaged`

## How it showed

`--until-synced` passed, and a depot logged `handed over`, though its only fellow had already refused reads for a bad sector of its store. After the runbook's wipe, 9 to 17 confirmed records could be read nowhere.

## Cause

A replica told its peers of a refused read only once that had lasted 30 s. And it kept what it had found only in memory, so after a restart it passed for sound until the scrub got there again, which can take hours.

## Mend

Peers are told at once, also on a new link (`StoreReplacement`). That word holds for as long as the link, so when a refusal has passed, the replica ends those links, two a second and depots first.
A table that is found damaged gets an empty file `store/suspect-NUMBER`, and the next start reads it through (`SuspectTables`). Damage whose report names no table is still forgotten, as is any if that file cannot be made.

## Test

`HandoverTest.norIsOneWhoseDiskRefusesARow…` and `StoreFaultTest.damageThatHasBeenFoundIsStillKnown…` each failed without its mend. The script passes in all three modes.

## Attack

None yet.

## Cost

A refused read of the store that passes costs each link that was up meanwhile one reconnection. A start reads each suspect table.
