# Conditional writes

**Problem.** `keep` protects against writers on *other* replicas. Two clients of one replica are not concurrent in that sense, so the second write
simply replaces the first. An outside check had two clients make 100 increments with `If-Match`, which we ignored, and ended at 57.

**What the ETag is.** The record's tag was the obvious choice, and is wrong: it names the newest *visible* write, so it stays the same when a field is
removed, or when an older write arrives late as a conflict. The ETag is instead a hash of the tag, body and conflicts. It is the same on every replica that shows
the same record, so a client that fails over can go on with it.

**Where it is checked.** We weighed three places, by argument and not by measurement, since two of them are wrong.

| place | verdict |
|---|---|
| In the HTTP handler, under a lock for each record | Unconditional writes and peers' writes take no such lock. |
| On the commit lane, just before the writes are prepared | Orders all clients, but remote writes are applied on another thread. One that lands between the check and the preparing would be *replaced*, without a conflict, by a client that never saw it. |
| In the view from which the writes are prepared | Kept. `Store.prepare` hands its view to the check. |

**Several requests share a commit**, and the view shows none of them. We first meant to end a group at each conditional write to a record that the group had already
touched, at one fsync each. There is no need: after a delete a record is absent, and after any other edit it exists with an ETag that nobody has seen yet. So `Preconditions` decides
from one boolean for each record, and the same rule gives the lines of a batch their order. A 412 is sent only after the commit, so the client's next read shows what beat it.

**A restoring replica checks against what it has**, like any other, though it may lack the record. Refusing would break the promise that only a full disk refuses a write,
and what it lacked still merges later, as a conflict.
