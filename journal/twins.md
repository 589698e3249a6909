# A copy names its origin

## The problem

A copy of a write was a new write. So two copies showed twice, and a delete of one left the other. Forks, `salvage`, `accept-loss`, raised stamps and tablets all make copies, and each had its own way to clean up. This was the second of [the three roots](three-roots.md).

## What was built

A write may carry an `Origin`. The merge rules then know its values by that, and its tag only says who brought it. Writes with one origin are *twins*. The rule that a clock overwrites its own values leaves one twin in each field, and one tombstone removes them all. There is no new kind of entry.

- The origin is a prefix of the byline, `#SEED:TICK#`, as [substamps](substamps.md) are a suffix. No codec changed, and it waits for feature level 3.
- Its clock is a hash of the seed, among the lowest 2^44 ids. No map covers that clock, so **its tombstones are never reclaimed**, and a twin may come at any time. A tablet has one such clock, so it leaves at most one tombstone for each field that it set in a record. Each takes 24 bytes and the field's name, before compression.
- Totals, marks and receipts still go by the write's own tag. Each replica works them out from its own record, so twins differ there, and taking them for one would lose a cancellation.
- A patch names such a clock field by field, since a replica may hold its fifth write and not its third.
- An index reads a record again if a value in its fields has an origin, as it does for counters.

| who copies | the seed and tick |
|---|---|
| a tablet's edit, at each replica | a hash of the user and client, and the edit's number |
| `salvage`, `accept-loss` and a raised blind write | the original's tag |
| the repair of a fork | a hash of the write, since its tag names two |

## Why an original is not its copy's twin

The plan was that removing either removes both. That holds for tablets, where every save has the origin. An ordinary write does not know that it will be copied. So its copy removes it with a tombstone, as before, and **a concurrent delete of the original still misses the copy**. None of these cures was built.

| option | why it lost |
|---|---|
| The copy's identity is the original's real tag. | One replica may have reclaimed the delete when the copy comes, and another not. They then differ for good. |
| The same, and a replica whose map covers the original ignores the copy. | This converges, and is the only exact design that I found. But a train that replaces the copy then names a tag which no depot holds. Depots park such a write, because a thief could remove an offline train's future writes in the same way. And it is wrong for a fork, where just the replicas that need the copy cover its tag. |
| Every write has an origin. | No tombstone would ever be reclaimed. |
| A depot that logs a delete of a copied write adds a removal of its copies. | It must keep every copied clock, and check each logged write against them. In a fork it cannot tell which set the delete saw, so a wrong answer would become a lost write. |

I announced the first two to those who were waiting for the interface, and withdrew them after reading the depot's check of tombstones.

## Two edits can remove each other

An identity makes cycles possible, which tags never did. Two tablets close the same defect, and each edit is saved at two trains, in opposite orders. Each then replaces the other, and the field is empty. The scripted case loses the value on real processes without the following rule.

A retry overwrites only the values that its first attempt found. It names the others in `keeps`, and they stay as conflicts. An edit then replaces only what is older than its first attempt, so there is no cycle. Every edit but a pure increment now sends its ETag, so that a late first attempt replaces nothing newer.

| option | why it lost |
|---|---|
| Hash the replaced values into the origin. | It has no cycles, but each edit has its own clock, so a busy record gains a lasting tombstone for each edit. |
| Hash the record's other receipts into it. | Two saves are not twins if any other tablet has reached only one of the replicas. |

## A `latest` write between two saves

The second save has the later stamp, so a `latest` write that only hid the first would lose to the second. Such a write now also removes what receipted edits have left in its fields (`ValuesWithOrigins`). So once a store has any receipt, `latest` patches read their records in the collections that have receipts, counters or sets. That cost was not measured.
[One case is left](bugs/W60-edit-saved-twice-leaves-two-values.md#what-is-left). Giving the retry the first attempt's stamp would narrow it further, but clients would choose stamps, and a retry could be hidden as it is saved.

## What was deleted, and what was not

The tablet's search for spare values is gone, with its 30 days of old edits and the route `DELETE …/values`. `CopiedRuns` and `EarlierCopies` stay, because `accept-loss` must also work below the feature level, and counters go by tags. So the salvage code grew a little.

The copy of a stranded write extends each of its tombstones to the copies of those values. It must not do so for the tombstone that a copy has for its own original, or it would remove itself.

Depots do not check a train's tombstones for made-up clocks. A thief can so remove a tablet's later edits of a record, or later copies in it. It could already do as much with a forged receipt, or a `latest` write from the future.

## Tests and figures

`TwinRulesTest` holds 6,000 random sets of writes to a definition, and demands the same bytes in any order, grouping and repetition, on the heap and in passes. It also runs 500 histories with snapshots and reclaiming.
The simulator has no tablets, so they were checked in histories on real processes.

The first run of history 19002 broke ten promises through a false fork. The probe that asks whether a peer has had a write left out the byline, so a replaced write with an origin seemed to be missing. I had not searched for code that rebuilds a write, and `EditSavedTwiceTest` now shows that fault. That it caused this run's fork is inferred. With the byline kept, the run passed, as did history 19104 under TLS. They had 107 and 208 edits that were saved twice.

[TimeReduce.java](twins/TimeReduce.java) merges eight ordinary writes. In five runs of each build, on a loaded machine, the median was 2,087 ns before and 2,116 ns after, and the ranges were 1,996 to 2,329 and 1,961 to 2,288. The result had the same size.
