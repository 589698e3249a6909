# What a scoped train answers

## The problem

A full train on 5 Mbit/s needs over five minutes for ten minutes of the fleet's writes, and is within 5% of what its bytes take. Only sending it less can help. A train that holds a twentieth of the records must then never pass its part off as the whole: "no such defect" is the worst answer that a crew can get.

## Where the scope lives

The scope is in the store's label, and `Store.scope()` is the one place that the rest asks. We had planned a field in the replica's settings. With the label, no code can see flags that disagree with the rows, and an older release refuses the store where it would otherwise take it for a full one. A backup has a version of its own for the same reason.

The store filters at the one place where sorted runs enter it. A run that lies wholly within the scope costs two binary searches for each range and no copy, and that is the usual case, since depots send only the scope's rows. The train's own writes outside the scope are in its log, so whatever reads the log filters again: the feed, the sync call, and an index's replay after a restart.

## 421, and not 404 or 403

Rights to ranges already had a filter beneath every read, and `within=scope`. A scope uses both, so a new route that takes its ranges from `Call` cannot forget it. Rights are checked first, and a refusal names only the ranges that the caller may read.

- A narrowed read of a collection of which the train holds nothing gets 421 too. An empty page would be true of the ranges in its header, but nobody reads that header.
- A sync is never narrowed to the scope. A tablet's copy would otherwise grow and shrink as it moved between replicas.
- The scope is checked after the idempotency key. A retry of a write that was saved under an earlier scope must get its first answer, and not "nothing was changed".

## Writes outside the scope

| option | why not |
|---|---|
| Refuse them all | A diverted crew could not log a defect. |
| Let a depot work out what the write would have replaced | An earlier attempt did. It needed each record's history, and it erased values that nobody had seen. |
| **Save it as a concurrent write** | Chosen. It needs no new merge rule, and costs a conflict where a field has a value. |

A `keep` delete removes only the values that its replica has seen, so outside the scope it would answer 200 and remove nothing. It gets 421, as does a `keep` patch to null.

One trap was the cache of live values. It remembers what a replica's own writes did to a busy record, for as long as nobody else writes there, and outside the scope nobody ever seems to. So the third put to a record removed the second's fields, while the second left the first's. Records outside the scope are now never cached.
