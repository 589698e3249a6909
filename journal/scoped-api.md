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

A damaged train writes blind, and a depot lets such a write replace all that the train's map covered. Outside the scope that erased values which nobody on the train had seen, 18 of them in one run of 80 s on real processes. Two of us had each left the refusal to the other, and the simulator's clients assumed it, and so never sent such a write. `BlindWriter` now refuses it. The same writes had also kept a busy train `restoring` for ever: it could not admit them itself, so one was always on its way round through the depot.

Another trap was the cache of live values. It remembers what a replica's own writes did to a busy record, for as long as nobody else writes there, and outside the scope nobody ever seems to. So the third put to a record removed the second's fields, while the second left the first's. Records outside the scope are now never cached.

## Changing a scope

Trains move between lines, and are restarted wherever they happen to be. A train that may be in a tunnel must not begin by throwing its store away, since the users are in it, and its crew could not even sign in.

| option | cost |
|---|---|
| Replace the store at the restart | The least code. But the train reads nothing until it has a link, and each full train that is given a scope would download records that it already has. |
| Widen the store in place: keep the new ranges' writes from now on, and fill in their past from a snapshot | Kept ranges stay readable throughout. An earlier attempt did this, with three sets of ranges in the label. It needs a request that denies what the train holds, and exceptions in every rule that drops a snapshot which brings nothing new. |
| **Delete dropped ranges at once, and replace the store later, only if ranges were added** | Chosen. Kept ranges get 503 while the new scope arrives, which begins only when the train is otherwise current. The protocol gains one waiting reason, and no message. |

The second step is the refill that follows damage to both the log and the store, which the simulator already exercises. The outbox keeps the unsent writes and the shown map, and the new log inherits the metadata and the idempotency keys, so there is no roll call. We do not put the old log in `salvage/`, because that would tell every depot that the train is damaged.

Three things were not obvious:

- **A log does not know its scope.** If the store is lost and the flags are widened at the same start, replaying the log would fill the new store with only the old ranges' rows, and it would answer 404 for the rest. So the file `scope` records what the log was sent. If that is lost too, the log counts as having the empty scope.
- **A blind write replaces all that its replica has shown,** and the shown map covers the new ranges too, though no client could read them. So `keep` writes to them get 503 during the refill. Before it they are concurrent writes, as outside any scope.
- **The train must never say `current` between the steps.** Otherwise a script that waits for that state would go on to a 503.

A read with `wait_for=current&timeout=60s`, which is the obvious thing to send after such a restart, got 503 after one second, because the second step ends every wait. Such a GET is now passed to the new store, with what is left of its time.

We restarted a train 26 times in 150 s with random scopes, full ones included, in and out of tunnels, and killed it about every second time, often half way through the change. None of 3,799 acknowledged writes was lost, no read gave a false 404 or a short page, and its digest and an index's count ended equal to the depot's. With 40,000 records a change took 1 to 5 s. That was one run on a busy machine. The simulator does not change scopes, because both steps are in the server.

Dropping a range is one range deletion in RocksDB, ingested together with the new label, so it takes the same time for any size. Compactions then free the disk. In one run, a full train with 800,000 records started in 2.1 s as it was, and in 2.5 s with a scope of a twentieth. Four seconds later its store had gone from 174 MB to 8.
