# Lowering the rate at which forks lose writes

## The problem

At `86d23b63`, 3 of 1,000 runs of `--reverts` failed, and 8 of 1,000 of `--counters`. [The proposed cure](three-roots.md) was a chain of hashes for each clock.

## Why the chain was not built

I decided this by reading, and measured none of it. A chain only detects that two sets are about to meet. Both must still be copied, so both repairs would stay.
A hash can be checked only at the tick where it was taken, and blocks are repacked and cut at any tick. So each block would need a hash for each of its clocks, or each receiver would hash every write.
Snapshots and slices would need it too. That could not be built and tested in the time that there was. The two repairs were not merged either.
The log's is exact, and the records' is the only one that works without logs.

So this work fixed cases again. The fork code grew from 5,177 lines to 5,310 at `77198f30`, counting `sync/fork`, every `Fork*` class and their six helpers.

## How the cases were found

Plain seeds fail too seldom. I ran only those `--counters` seeds that have reverts, small logs and no crowd, half of them with scopes, and printed each change to a forked record at each replica.
The worst bug came from a script on real processes, since no random run has an increment before its snapshot.

| cause | seed | change | test |
|---|---|---|---|
| Writes that left no trace started a comparison of records. That can run only after the catch-up which destroys one set. | 9200532, 9401400 | The depot's store is searched for the other set first, and the link waits. | `aBranchThatLeftNoTrace…` |
| An earlier tick with a higher stamp overwrote a later one. | `--reverts` 9100412 | The merge rules also ask for the higher tick. | `MergeRulesTest.anEarlierTick…` |
| A depot gave no copies of a set that it had only parked, and the writer compared only once it was settled. | 9300796, 9303236 | It gives them, so the writer compares at once. The saved list of claims is gone. | `aDepotGivesTheWriter…` |
| A depot that was catching up took one set from a train, and the other by snapshot. | 9200083 | It compares what a train brings under tags of its backlog. | `aDepotCompares…` |
| A neighbour delivered the rest of a set while the writer was comparing. | 164 | The writer gives neighbours no parcels meanwhile. | `aWriterGivesItsNeighbours…` |
| A crash lost the fingerprint of a clock that its writer had left. | 9200635 | A successor ends the run. | `aDepotThatCrashes…` |
| A scoped writer's copies descended from the other set, and replaced it. | 9304136 | They replace only what their originals did. | `aScopedWriterKeeps…` |
| A scoped writer's copies needed only what their originals did, and so came before their causes. | 9200808 | An empty ordinary write precedes them. | `aScopedWritersCopiesFollow…` |
| Only the witness learnt that two logs agree again. | `--revocations` 65002392 | It tells the asker, and lists a counter's later totals. | `aBystanderCopies…`, `…PartsOfBothBranches` |
| The peer's later total made a branch's earlier increments look superseded. | none | They stay in the branch's list. | `noIncrementOfAShorterBranch…` |
| A scoped writer listed no increments. | none | It lists them. | `…OutsideTheWritersScope` |
| Without logs, a sum was wrong in silence. | none | [A conflict shows the other sums](bugs/W70-forked-counter-has-no-exact-sum.md). | `incrementsThatMayBeLeftOut…` |
| Two copiers left twins, which a pass pruned later. | none | Copies have [an origin](twins.md), and the pass is gone. | `aValueThatTwoReplicasCopy…` |

The seeds are of several builds, and of `--counters` unless they say otherwise. The tests are in `ForkOrderTest` and `ForkedCounterTest`.
Each was seen to fail on a build without its change.

## Figures

The same 1,000 seeds of each kind ran on both builds. The later build also has other work's fixes, among them those of false forks and of a blind write's removals. So the gain is not this work's alone.

| options | failed at `86d23b63` | failed at `77198f30` |
|---|---|---|
| `--counters --seed 9200000` | 8 | 2 |
| `--reverts --seed 9100000` | 3 | 3 |

**The rate of `--reverts` did not fall in this measurement.** Before, all three lacked a value. Afterwards one did, and two showed a copy before its causes.
Of the five later failures, 9200808 and 9100816 pass on that build with the empty write added, and the thousands were not run again. These three are open.

| seed | what happens |
|---|---|
| `--counters` 9200210 | A set is lost, because its only holder dropped its parcels before it reached a depot. |
| `--reverts` 9100449 | Depots differ for good, with the scrub finding nothing in time. One logged the shorter set and then the rest of the longer, and no fingerprint of the shorter was ever sent. A depot that fails to take a fingerprint could owe a comparison of records. |
| `--reverts` 9100128 | A reverted depot applies a train's copy before two writes that the copy's parcel needs. They may only be out of order within one step. The cause was not found. |

Seeds 1 to 150 of both kinds pass at `afd1b190`.

## What it costs

- A copy's origin is a hash of its stamp and values, since the two sets can share a tag and a stamp. Twins remain if a client replaces one of a write's fields between the two copies.
- Origins need the feature level. **Below it twins now stay, where the pass used to remove them.** That happened in about 2% of the chosen runs. I checked the level in one, and most of the others were reverted in their first six seconds.
- A train that returns beyond `--reclaim-after`, with unconfirmed writes of which no trace is left, waits for one pass over its depot's store. The pass resumes on the next link. It has not been timed on a large store.

## Wrong guesses

- I first let the comparison of records prove the fork afterwards, and restored the set from the outbox. That saved the writer's set, and the next failing seed had lost the other.
- I first left a scoped writer's copies without origins, and their twins stayed. The pass had also been hiding that such a copy never removed its original.
- Two of my tests first passed without their fix, because another mechanism covered the case.

## What is left

[L17](bugs/L17-reverted-machine-reuses-tags.md#what-is-left-today) has the list. Parcels still carry a running hash that nothing compares, which could go.
