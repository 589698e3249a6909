# A blind write never guesses

## The problem

A damaged replica saves *blind* writes, which cannot name the values that they replace. Whoever admits one works that out from the record. Where the record did not prove it, release 0.4.0 made two guesses:

- It took the writer's own highest value for the one that had been shown. That erased a hidden conflicting value if whatever hid it had since gone without a trace ([N2](bugs/N2-write-erases-its-replicas-own-conflict.md)).
- With no finished list of the records that have stamps from far ahead, it gave a `latest` write the highest stamp of all. That hid other replicas' later writes to the record ([W34](bugs/W34-delete-during-a-store-refill-is-undone.md)).

Both lose a value in silence. Two tests showed that no rule can be exact: they gave the admitting replica the same record and the same needs, and one demanded a removal that the other forbade.

## The options

The figures are from a prototype, over the 10,000 histories of `BlindTwinTest`. They count the histories that end with a value which an undamaged twin had replaced. No variant lost a value there, because those histories reclaim no tombstones and have one damaged replica.

| rule | histories with an extra value | can lose a value |
|---|---|---|
| Guess for the writer's own values, as 0.4.0 did. | 592 | yes |
| Remove a value only with proof. | 806 | no |
| Never choose a shown value. | 2,868 | no |
| Keep each record's history. | not built | no |

## The decision

We took the second rule. A conflict is visible and can be resolved, and a lost value is neither. It is also what a write on an empty disk does. The extra conflict is on [the list of limits](../docs/limits.md#the-store-and-snapshots). A `latest` write that cannot get a right stamp is saved as `keep`, so a later concurrent value shows as a conflict under it.

The prototype also left a conflict whenever a damaged replica restarted between two writes to one record, because the first write's removal looked like a stranger's. The admitting replica knows which blind write each of its removals is for, so it passes over those of writes that the second one follows. That holds only within one batch, which is the usual case after a tunnel. The 806 was measured without this.

`OwedRemovalsTest.aWritersOwnValueStays…`, `aWritersOwnHiddenValueStays…` and `BlindStampsTest.withoutTheList…` hold the rule.
