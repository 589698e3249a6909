# C2. One unreadable sector makes a crash loop

Status: mended

Scripts: `unreadable-log-sector-stops-depot`, `unreadable-store-sector-stops-replica`, `unreadable-sector-prevents-start`

## How it showed

One unreadable sector makes a crash loop. `unreadable-log-sector-stops-depot`, `unreadable-store-sector-stops-replica`, `unreadable-sector-prevents-start`
Even in a file that is said not to matter. Two earlier mends lost writes, so read DISK-FAULTS.md first.

## Cause

An IO error escaped from whatever met it, and ended the process.

## Mend

A refused read is now its own exception, `ReadRefusedException`, and never deletes anything.

- In a sealed segment it is served round, as in L3, and asked for again each minute.
- In the store it counts as in W2, but only once it has lasted 30 s.
- At a start the log is set aside after a second of tries, and the store after 20 s. If several files of either refuse, the device has failed, and the replica exits.
- A set-aside segment is read sector by sector (`TolerantFile`), and again each minute. One whose end is refused is never deleted.
- `memo`, `scrub`, `reclaim`, `incoming-idle` and `runs` count as missing. `replica.properties` has a checksummed copy.

## Test

`SalvageTest.aSectorThatTheDiskRefuses…`, `LogDamageTest.anUnreadableSectorOfASealedSegment…` and `RecoveryFromDamageTest.aFileThatTheDiskWillNotRead…` failed with the mends taken out. Also `UnreadableSalvageTest`, `StoreReplacementTest.aRefusalCostsTheStoreOnlyOnceItHasLasted` and `StartupTest.aRottenIdentity…`. The three scripts pass, and the two that have `--control` with that too.

## Attack

A refusal of the tables for 8 s around a start had the sound store set aside, and emptied a train in a tunnel, where 0b2edc2 exited and then recovered. That was mended and rechecked. Refused sectors in running logs, in the last commit and in `open-spans` cost no write.

## Cost

A start that meets a bad sector in the store's MANIFEST or label takes 20 s longer. A new file, `replica.copy`.
