# A new user's check of scopes, counters, mirrors and tablets

A language model that wrote none of these features tried them on commit `e3b0f692`, working from the README, the manual and `--help`. It read the code only to fix what it found.

The main fleet had TLS, two depots, a scoped train, a full train and a contractor with a grant. A second fleet had a depot of release 0.3.0. The clients were plain HTTP, the commands, the Java client, the TypeScript client in Chromium, and a real PostgreSQL. The machine was overloaded and the data small (about 600 records), so this says nothing about speed, bandwidth or disk use.

## Faults

| what was done | what happened | now |
|---|---|---|
| A grant was narrowed while its holder had a forbidden, a permitted and another forbidden write to send. | **The permitted write was lost.** | Fixed in `2765857f`. See below. |
| The same, when the holder had delivered earlier writes outside the new grant. | It took those for a fork and wrote them again. **Replaced values came back as conflicts** once the grant was lifted. Until then it gave up its store a second time. | A similar run after `d7823b93` did not show it. |
| A range was written `defects/D020..defects/D039`. | It was accepted, also as a grant, and covered every id from `D020` up to a small `d`. | Refused. |
| `GET /v1/users` on a contractor. | An empty list, although a user could sign in there. | 421. |
| A contractor stored a reference to a file from outside its grant, and read it. | It got the bytes. | Its author changed the API to refuse this. An altered program is in the known issues. |
| A tablet read wholly outside its scope, with `within: "scope"`. | An empty list or 0, where a replica says 421. | 421. |
| A tablet gave `$inc` to `patch`. | It showed a field named `$inc` until it reached a replica. | Refused at once. |
| A second mirror, of a narrower scope, ran once on the same database. | It cut a table from 300 rows to 5, ended the first mirror, and exited with 0. | Refused without `--replace`, since `ab5985e2`. |
| A sync, or a read with `within=scope`, got 421. | The advice was to add `within=scope`. | It is given only if it helps. |
| The README's comparison. | It said that Tideline has no partial copies. | Corrected. |

### The lost write

The permitted writes are copied to a new clock, and each forbidden write leaves a *mark*, so that the ticks have no gap. The marks went to the record of the first permitted write. But a mark takes back its own claim that the record exists with a tombstone for its whole clock, which also removed the earlier copies in that record. The existing test missed it because its last permitted write set the same field again.

| option | verdict |
|---|---|
| Leave the forbidden writes out. | Each gap takes another clock, and a depot accepts only 64 from one train. It remains the fallback if no granted prefix leaves room for another id. |
| Use an empty patch. | It would bring a deleted record back. |
| Remove only the claim. | It would still lose an earlier `PUT` of an empty record. |
| Put the marks in a granted record that nobody writes. | Chosen. Feeds show them as empty patches. |

Two guesses were wrong. The lost write was an increment, so counters were suspected, but a plain `PUT` is lost too. And the first test passed without the fix, because copying begins only at the first forbidden write.

## Left as they are

- After a narrowed grant, the status says that writes wait in `salvage/`. They are in `outbox/`, and `tideline salvage` does print them.
- With `within=scope`, a replica's query for an `_id` outside the scope finds nothing, where a scan of that prefix gets 421. `Tideline-Scope` names what was covered, but the commands do not print it.
- `prefix=D02` gets 421 on a scope of `D020..D039`. That is right, since `D02` itself is outside, but it surprises.
- `tideline export` has no `--scope`, although the HTTP call has.
- Any update creates an absent record, even one that has only `$pull` or `$unset`. MongoDB does so only with `upsert`.
- A tablet's `put` outside its scope keeps the record's other fields, since its user saw none of them.
- A tablet queues an update with a dotted path or a wrong type, and an edit of over 1 MiB. Each is set aside only once a replica refuses it. A malformed range shows only as `trouble` in its status.
- A full train that is given a scope at a depot of release 0.3.0 keeps all its records until the depot is upgraded, and its status does not say why.

## What held

- **Scoped reads.** Reads by id, scans, queries, counts, conflicts, exports, digests, feeds, indexes and files answered as documented inside and outside the scope. Users got 403 before 421.
- **Scoped writes.** A train saved 28 writes of every kind in a tunnel, most of them outside its scope. It was narrowed, widened and killed there, and returned to the other depot. Every record was as expected, including the conflicts.
- **Disks.** The exports equalled a depot's after a wiped disk, changes of flags, and restores of a scoped backup to a scoped and a full train, and of a depot's backup to a scoped train. A scoped folder was refused as a depot.
- **Counters and sets.** 24 bad updates were refused, and changed nothing. `tideline update` works. With a depot of 0.3.0, increments got 409 and failed their whole batch, and they worked after the upgrade.
- **Faults.** Four replicas took 3,483 increments while each was killed once, links were cut, and the scope changed five times. The mirror was killed too, and PostgreSQL was stopped without a checkpoint. Every sum and set was exact, and the four tables that were compared equalled the export. A client that synced 221 times from replicas chosen at random never saw a count go back, needed no reset, and ended equal to the export.
- **PostgreSQL.** Ids with quotes and SQL, `\u0000`, a lone surrogate, `1e999999`, and collections named `user` or with 64 letters did not stop the mirror. A wrong password, database, schema, encoding or token got a clear error, and somebody else's table was left alone.
- **Tablets.** A page took 19 edits with no replica in reach, and sent them through another replica after Chromium was restarted. Twelve were saved, and the seven that clashed or were invalid were set aside. The crews' page reloaded with no network, took edits and a photo, counted bolts from two trains, and showed markup as text.
- **The demo** converged, and shows a scoped train.

A tablet's lost answers, reclaiming, and a scoped train's catch-up from below the cutoff were not tried.
