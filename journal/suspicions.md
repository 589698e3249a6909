# Suspicions at 0b2edc2

What the search for [the known bugs](bugs) suspected, or saw once, and what became of each.

## Settled

**Seeds 880000008383, 930001800 and 930002837 are not current within a minute under load.** No bug. All three were replayed at 0b2edc2. Each draws messages of 100 bytes and a window of 64.
In the last two, wiped trains are still taking deltas of some 2,600 writes through that window. The first also has a depot with a log of 3 KB, which the load overruns while a snapshot crosses, so its trains install about 20 in a row.
Promise 4 is about a fleet whose writes have stopped, and all three pass that check, with every write in place, before they report being slow. The simulator's stricter check is unchanged.

**The runbook's data folder is readable by everyone.** True of the folder for a restore: [S14](bugs/S14-restored-folder-is-readable-by-everyone.md).

**Any damage to `replica.properties` prevents a start.** True, and mended with [C2](bugs/C2-unreadable-log-sector-stops-depot.md): a checksummed copy stands in for it (`StartupTest.aRottenIdentityIsWrittenAgainFromItsCopy`).
Damage that turns its format into another number still does, since that is how a later release's folder looks.

**A depot that is seeded from a fellow's backup lists itself as absent.** Its folder did name it among its own fellows. `KnownDepots` now leaves its own name out (`WaysOutTest.aDepotThatWasSeededFromAFellowDoesNotWaitForItself`).

## Not settled yet

- One of three chaos runs with a 3 MB log, chains of snapshots and busy cores was not current 90 s after healing.
- Forged deltas under an honest train's clock should make its real writes be dropped as duplicates. `Ancestry` lets a member grow the lineage without bound.
- `{"severity":{"toString":0}}` makes the crews' `severityOf` throw.
- Each piece of a whole snapshot resends the whole lineage. A tail is never compacted, and may not fit the disk. The log's index takes heap for each segment, in no share.
- A stalled stream can decay `LinkMeter.capacity` until a quoted wait is rejected as malformed.
- An index and a model disagreed twice in 13,700 queries, while writes went on. The planted bug `store-index-kills-the-dead` escapes the audit.
