# Users and rights

A token used to be anonymous, and the weakest could export everything. [The manual](../docs/users.md) says what users are now. This page says why they are built as they are.

## The name on a write

Anonymous writes had to keep their bytes, so that old data opens unchanged and the catch-up costs no more. Each format therefore has a flag in a byte that it already had, and the name follows only if that is set.

| where | flag | the name |
|---|---|---|
| block | 2, added to the shape's merge rule | a last cell, in one column for the whole block |
| row | 8, added to the version's kind | between the sizes and the field names |
| snapshot page | the same 8, in the entry's shape | one ordinary text column |

The row's flag was 4 at first. The store uses kind 4 for a reference to an overflow, which the `record` module does not mention, and the store's model test failed at once.

Two options were rejected without being built. A name in the block's shape would make a shape for every user. A number in place of the name would need a table that partitioned depots agree on, and that outlives removals.

[`AuthorCost`](users/AuthorCost.java) takes 600,000 of the railway's writes, from 2,400 writers. In the named cases every write has a name of 12 random letters, which is harsher than a real fleet, whose sensors are anonymous. Times are nanoseconds for a write, as the median of three runs on an otherwise idle AMD EPYC machine.

| | block bytes, plain text column | block bytes, as built | row bytes | encode | decode to rows | merge |
|---|---|---|---|---|---|---|
| before users | | 9.07 | 79.7 | 641 | 298 | 147 |
| anonymous | 9.07 | 9.07 | 79.7 | 623 | 292 | 157 |
| one user for each writer | 11.53 | 9.39 | 92.6 | 717 | 361 | 162 |
| ten for each writer, taking turns at random | 14.78 | 11.63 | 92.6 | 767 | 399 | 155 |
| any of 25,000 at any writer | not measured | 15.68 | 92.6 | 888 | 379 | 157 |

The merge times before and after overlap (146 to 156, and 149 to 159), so a cost of a few percent there is neither shown nor excluded. No whole catch-up of named writes was timed.

The first design was an ordinary text column. It spent 11 bits a write on choosing among names that the write's clock already implied. `AuthorColumn` codes a name as a step back among the same writer's names, which alone saves 2.1 bytes a write. Snapshot pages still use the ordinary column, because their reader forgets the text of earlier rows.

## The users' records

They are in the collection `_users`. No client can give that name, and neither could a client of release 0.3.0. With a name such as `tideline-users`, any write token could have planted an admin before the upgrade.

No record route shows them, even to an admin. Otherwise a digest would depend on the token that asked for it.

A removal must win over any concurrent change. A plain delete does not, under either merge rule: with `keep` the concurrent value survives, and with `latest` the later stamp wins. So each removal adds a field that stays for ever. Rights and tokens name the hash of the removals that their depot had seen, and count only while that hash is current. This also keeps old tokens dead when a name is used again.

That made a resent request a different edit from its original, so its idempotency key no longer matched, and a resent `PUT` could have revived a removed user. The key is therefore matched against what was asked, and not against the edit.

## Only depots change users

The plan was to put the role into a clock's id, and to admit a train's write but give it no effect. It was dropped for three reasons. A thief can compute a depot's kind of id for its own name, so links would have to refuse that anyway. The merge would depend on the lineage. And each place that copies a write to a new clock could turn a void write into a real one.

Instead a replica refuses a train's own write to `_users` where it enters, with or without TLS. So such a write is not admitted at all, and holds up only the thief's later writes. A train's snapshot cannot be checked in this way, which matters only where a replica takes one from a train.

## One filter

`Call.readable` decides: it gives 403, or returns the ranges to read. Scopes can intersect there, and give 421 after it. `RangeView` enforces the result beneath scans, queries, conflicts, exports and digests, and seeks from range to range. Two readers bypass views, and use the same ranges: the feed reads the log, and an index can count a match without reading its record.

`within=scope` with nothing left gives an empty answer, and an empty `Tideline-Scope`. It was a 403 at first, which told the caller to add the very parameter that it had sent.

The status, metrics, clocks and fleet view count everybody's writes, so they need `*`. The crews' page still needs the replica's state, which is why `/v1/me` exists.

`EveryRouteTest` cannot recognise a leaked count by looking at it. So it walks every operation twice, adds hidden data in between, and demands the same answers. Four faults were planted by hand, and it found each: no filter in an indexed count, counts in the list of indexes, no filter in the feed, and no check of references. It does not hide ticks or the positions in event ids, which reveal how many writes were made.

## Checking a token

A token contains its user's name, so a replica reads one record, and needs no table of 25,000 users at a start. Valid tokens are remembered. The store notes the last step that touched a user before any view shows that step, so a token is dead by the time that `wait_for` on its removal returns. Any change to any user, and any snapshot, makes each token be read once more.

[`RequestCost`](users/RequestCost.java) gives a depot's CPU time for a request, with 25,000 users defined and 16 connections, on the same machine. The target was 5% over an anonymous token.

| request | anonymous | one user | each request by another of 25,000 |
|---|---|---|---|
| read, six runs | 57 to 87 µs | +2.0 to +4.0% | +3.0 to +7.3%, median 4.9% |
| write, three runs | 203 to 275 µs | -1.9 to +4.3% | -1.9 to +3.9% |

Two anonymous series in one run differed by up to 1.3%. So reads by 25,000 users are at the target's edge, and three runs of six missed it. The likely cause is cache misses in the table of tokens, which was not profiled.

## A restoring replica refuses users

Its disk may be from before a removal that it has already obeyed, and then it would let that user back in. So it answers 503, also with `allow_partial`, which the removed user could send too. The price is real: a damaged train in a tunnel takes writes only with a token from its own file. Letting known users write meanwhile would keep crews working, but a token that the replica had once refused would work again.

## References to files

Storing a reference gives access to its bytes, so a user may store only one that a readable record holds. The records being written are tried first, which covers keeping a file. Next comes the record in which this replica last saw the file uploaded or found it, which is read again under the user's rights. Otherwise the user's ranges are searched, starting with the same collection, at the cost of a query without an index. That took 0.5 to 1 s for 500,000 records on a busy machine, so it would take minutes for the whole railway. An index of references would end it. Relying only on what a replica remembers would fail after a restart or at another replica. Naming the source record inside the reference would reveal its id to readers of the copy.

## Wrong guesses

- A test of streams that end with a removal hung in about a third of its runs. The first guess was a fault in the JDK's WebSocket client. The first fix added a close frame, and was believed after one green run. A raw socket then showed that the frame arrived in 1 try of 150: it was flushed from within another flush, which Netty ignores. The test now demands the frame.
- Checking the token again as an answer is sent made the public routes demand one. The walk of every route found that, since it could not fetch the OpenAPI file.
- The TypeScript client took an empty file for an answer that had been cut short.
