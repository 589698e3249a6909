# Three roots of the faults that remain

## The problem

Speed work waits until no preventable fault loses a write or answers wrongly. At `63173b44` [a review](checks/proofs.md) counted eight such entries. We then fixed most of those one at a time, and added scopes, counters and tablets. At `792b18f9` a finer review counted 29, and `sync` had grown from 40,287 lines to about 46,400.
Part of that rise comes from new features and from splitting old entries. But several fixes made a new fault: a repair of forks invented one, and the cure for one hidden write hid others. Fixing cases does not converge.

## What the entries have in common

This grouping is by reading, and is model-labelled. None of the three cures had then been built or measured.

| root | what it causes | a cure |
|---|---|---|
| A log takes the next tick of a clock without knowing that it follows the same earlier writes. | The two sets of a reverted machine destroy each other before anything notices. Every detector and repair of [forks](fork-sets.md) works after that. Mirrors can mix the sets, and counters lose the point where they parted. | A chain of hashes for each clock, checked before logging. It changes blocks, runs and snapshots, and its bytes are the open question. |
| A copy of a write is a new write. | Copies outlive a delete of their original, show twice, and count twice. Forks, `salvage`, `accept-loss`, raised stamps and [tablets](tablets.md) all make copies. | A copy names its original, and the merge rules take the two for one value. |
| A write that cannot read its record must still choose its rank. | After one clock far ahead, a low rank loses to what the write followed, and a high one hides later writes. This is the loss outside a [scope](scopes.md), and the two of W34. | The depot that admits the write raises it by its record. Two depots may both do so, so this needs the cure above. |

The second looks the most useful, since the third depends on it. The third is the most urgent, since it needs only one wrong clock and a scoped train.

## What came of them

| cure | result |
|---|---|
| The chain of hashes | [Not built](fork-seeds.md). It only detects, so both repairs would have stayed. We fixed a dozen more cases instead, and the failures of `--reverts` stayed at 3 in 1,000. |
| Copies that name their original | [Built in part](twins.md). Two copies are one value. An ordinary original cannot be its copy's twin, because its tombstones are reclaimed, which we had overlooked. |
| The depot ranks blind writes | [Built](raised-writes.md). The lost writes are gone, but a feed shows a raised write twice. |

We had hoped that these would leave less code. `sync` grew by another 1,100 lines.
