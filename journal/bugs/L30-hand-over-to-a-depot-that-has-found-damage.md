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

A tester of damaged stores found two holes. The scripts are lost, and both were shown again with real processes.

- `damage-that-compactions-meet-is-told-to-nobody`: such a depot still counted as a keeper. Damage was noted only by callers who cared, and compactions, flushes, sweeps and the building of indexes went round it or tried again.
  The store itself now tells of whatever any read or compaction meets in its tables (`DamageReports`). `BackgroundErrorsTest.whatACompactionMeetsIsTold…` and `StoreDamageTest.damageIsToldThough…` failed without that.
  That was not enough for the developer's own script, in which the last flush of a stop met the bad sector, and the halted loop never marked the table. Whoever meets it now does (`StoreFaultTest.soIsDamageThatOnlyTheLastFlush…`).
- `passing-refusal-makes-a-depot-forget-its-bad-sector`: only the last refusal was kept, so one that passed cleared one that had not. Each table now has its own account and its own mark (`StoreHealth`), and its refusal has passed only once all of it has been read.
  `StoreReplacementTest.aRefusalThatPassesLeavesABadSector…` failed with one account for all.

An attack on that found **lost data**, `passing-refusal-hides-a-bad-block-of-the-same-table`: the table was read again without its checksums, so a refusal that passed hid wrong bytes. They are now checked, and what that finds is noted.
`RocksFailuresTest.aRefusedPlaceCanBeReadAgain` failed without that, and the script passes in all three modes.

## Cost

A refused read of the store that passes costs each link that was up meanwhile one reconnection. It also costs one reading of each table that refused. A start reads each suspect table.
