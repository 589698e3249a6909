# Keeping both sets of a fork

## The problem

After [fingerprints and repairs](fork-repair.md), 6 of 600 runs of `simulate --reverts` failed, a wiped depot could invent a fork, and a field that both sets wrote kept one value.
There were three roots.

1. **The sets destroy each other where they meet.** The merge rules take a clock for one line of writes, so its newer value overwrites its older, and a tombstone reaches all its earlier ticks. The copies of one set did the same to the other.
2. **Tags were checked only at a handshake.** A set that reached the depot a moment later confirmed the other by its tags.
3. **Any write of a replica's name counted as made on its disk,** and the lack of a fingerprint counted as evidence of a fork.

## What was built

**Both sets are copied before they meet.** Any holder of a disputed clock runs the writer's comparison (`Disputes`, `ForkCheck`), and the link carries no writes meanwhile.
If the peer's log lacks its set, the peer gives its values in the same records from its store (`RivalExchange`). A train copies those itself, since nobody writes what a train says.
If the sets have met already, `ForkedSet` takes the destroyed values from the log or the outbox. A copy's clock lies just above its original's, so its tombstone can be told from a client's.
A repair keeps both values of a field, and compares a large record in parts. Depots keep their tombstones while they compare. Two replicas may copy one value at once, so each copier removes such twins for a while (`TwinCopies`).

**Tags are checked again** when a depot drops a writer's ticks as duplicates or holds more than the writer brought, and when a carrier has delivered.

**Only writes that this disk made are doubted** (`MadeWrites`), and only if a peer holds ticks that never left the disk. Any other write of which the fleet has no trace is kept for `tideline salvage --doubtful` (`DoubtfulWrites`).
Beyond reclaiming it also starts a comparison of records, which proves the fork if any value of the other set stands.

## What lost

No single rule was found that replaces the rest, and the code grew from 2,900 lines to 4,700.

| option | why not |
|---|---|
| A hash chain in every block, checked before logging | It is the one rule that would stop a log from going on with the other set. It changes blocks, repacking, runs and snapshots, and was not tried. |
| Stamps in tombstones | A new stored format, and a clock's newer value would still overwrite its older. |
| Void the clock, and have every replica copy what it holds of it | Thousands of twins, and each needless copy can undo an absent train's delete. |
| New tags for whatever a link did not confirm | Every write in a tunnel would change its tag. |

## Figures

The random runs now have both sets write one field, except in mixed fleets. These are of `--reverts`, on successive builds.

| build | failed | replicas differed |
|---|---|---|
| before, with no shared field | 6 of 600 | 5 |
| comparing for any holder | 15 of 700 | 14 |
| trains copy their own values, and repairs keep both | 7 of 700 | 6 |
| tags are checked again | 5 of 1,900 | 3 |
| scopes | 8 of 1,800 | 7 |

## Wrong guesses

- A depot took fingerprints of its own writes at a start. A peer handed one back, and it vouched for the second set.
- Asking the peer to check named a tag that the repair never concluded, which left a depot `catching-up` for good.
- A fork counted as repaired after a comparison with a depot that had the same set.

## What is left

[L17](bugs/L17-reverted-machine-reuses-tags.md#with-both-sets-copied-before-they-meet) has the cases.
A replica that carries others' parcels now waits two round trips before its link to a depot streams. That has not been measured in a storm.
The scripted cases of the wiped depot, the scoped delete and the reclaimed delete between depots were seen to fail without their fixes. The other new cases were not run on the old code.
