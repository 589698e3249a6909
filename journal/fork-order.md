# Copying both sets of a fork before they meet

## The problem

After [the last work](fork-sets.md), 4 of 700 runs of `simulate --reverts` failed. I traced each by printing every change to a forked record at every replica.
Nearly always a link had carried writes before both sets were copied. The later repair can restore a destroyed value only while some log or outbox has it.

## What was built

The rule is that a link carries no writes while any sign of a fork on it is unexamined, and that both sets are then copied.

| cause | seed | change | test in `ForkOrderTest` |
|---|---|---|---|
| The writer served a whole snapshot while it still lacked the first set. | 6300021 | The peer gives all its values under the disputed ticks from its store, and not only those in shared records. | `aWriterSendsNothing…` |
| A writer did not compare what another depot had settled. | 6300458 | It compares any clock of which a peer holds more than its disk made. | `aWriterComparesASettledBranch…` |
| A comparison of records was forgotten with its link. | 6300458 | The debt is saved. | `depotsWhoseLinksEnd…` |
| A depot asked for the rest of a clock before its fingerprints went. | 6300544 | Those of its last ticks go first, and the source compares them before its verdict. That adds no round trip. | `theRestOfALongerBranch…` |
| A parked set was only kept for salvage. | 6300544 | It is held against the store once its causes have come. | `aParkedBranchIsSaved…` |
| A scoped writer copied a set outside its scope twice. | scoped 7500083 | It remembers what it has copied. | `aScopedWriterCopies…` |
| A scoped carrier was not given the other set. | scoped 7600003 | Only its grant limits that. | `aScopedTrainThatCarries…` |
| A repair took ranges that were being fetched for lacked. | scoped 7500011 | It waits for them. | `ScopeChangeTest.aRepairAfterARevert…` |
| A witness waited to show a parked write, which waited for that link. | 6300390 | It answers for what it has logged. | none |
| A later map replaced the target of a replica's own writes with less. | 779000168 | The two are joined. | none; that seed passes on its own commit with this change alone |
| A replica took the other set's later ticks for its own set's. | 7100046, 7100387, 7100499, 7400811, 7401070 | The end of a set is also taken from the parcels, the running clock and the comparison. A train tells its depot of a fork before it asks. | none |
| A repair's removal was dropped beside the original tombstone, and so was in no snapshot. | | It repeats that tombstone under a higher clock. | `ForksTest.branchesThatReached…` failed by chance |

Each named test was seen to fail without its change. The seeds are of several builds.

## What was deleted

A carrier's sample of writes is now a request for fingerprints. The three words by which depots took turns are gone: the finder checks, and then tells. So are a depot's request that a writer check again, and a writer's fingerprints of its own overtaken clocks.
These were chosen by reading, and then run together. There was no time for an ablation of each, which at one failure in several hundred needs thousands of runs.
The deletions only paid for the additions. The fork code had 5,604 lines, counting its messages and `TickSpan`, and has 5,601. `ForkExchange` went from 600 lines to 360.

## What lost

| option | why not |
|---|---|
| Keeping every parcel until all depots have compared it | One depot of 60 that is down would cost each other depot gigabytes a day, by estimate. |
| Comparing all records before a snapshot, whenever a fingerprint cannot be checked | That follows nearly every long partition, and would delay its recovery. |
| Keeping the last few writes beside each fingerprint | It would pass the simulator, whose sets are short, and not help a real set. |

## Figures

| build | runs | failed | lost a value |
|---|---|---|---|
| a756840c | 700 | 4 | 2 |
| 820cbb9c | 1,200 | 3 | 2 |
| about 4af746e8, with scopes | 200 | 3 | 1 |

The causes of the last three losses were then changed. The pass over a store holds its link for as long as it takes, and has been run only on small stores.
Fingerprints are now taken in one pass over the log, beginning with its cached end. That has not been timed.

[L17](bugs/L17-reverted-machine-reuses-tags.md#with-both-sets-copied-before-they-meet) has what is left.
