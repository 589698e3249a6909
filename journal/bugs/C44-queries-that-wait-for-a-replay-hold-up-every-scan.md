# C44. Queries that wait for an index's replay hold up every scan

Status: mended

Found by: the tester of C40's mend.

## How it showed

A depot with 16 indexes was killed under load. After its restart eight indexed queries waited for the indexes, and a scan of one record in another collection waited with them, for 9 to 13 s. Before C40's mend it was about 3 s.

## Cause

An index that had been resumed counted as built. So a query did not wait for it beforehand, as it does for a build, but replayed the log itself with a reader's permit in hand.

## Mend

`WantedIndexes` also waits for the replay, which the background work does.

## Test

`QueryEngineTest.aQueryWaitsForAReplayBeforeItTakesAnything` failed before the mend. On two cores the tester's script passed twice: the scan took 0.0 s while the queries waited 7 s. On 32 the replay was over too soon for its case.

## Attack

On three cores, with heaps of 256 MB and 2 GB, a tester had 32 counts and the list of conflicts wait for 16 replays while indexes were dropped and redefined. All counts were right, and scans, writes and the status took at most 0.1 s.
A clean stop in the replay answered the waiting query, and wide blocks did not run a heap of 1 GB out of memory.

## Cost

A query can no longer bring its own index forward, so it may wait for the replays of others too.
