# Scopes in the protocol

## The problem

A train on 5 Mbit/s needs over four minutes for ten minutes of the fleet's writes, and only sending fewer keys helps. [Runs](run-format.md) let a depot cut a scope's writes out of its log. This entry is about the rest: how those slices reach a train, and what that train is to the fleet.

The danger is one sentence that all of `sync` relied on: "the map covers this tag, so this replica holds that write". A scoped train's map, its *cover*, names every write of the fleet, and the train holds a twentieth of them.

## What a scoped replica keeps

| option | verdict |
|---|---|
| A journal of slices beside the log, applied to the store by a path of its own | Rejected. About fifteen classes read the log or its maps: recovery, indexes, the feed, files, truncation, the shown map, forks and salvage. Each would have needed a second source. |
| The slice itself as a log entry | Rejected. It needs its dictionary, 37 KB beside a live slice of 17 KB, and a lost dictionary would spoil hours of log. The feed would have to sort it on every read. |
| **Sparse blocks** | Chosen. The receiver sorts a slice's rows into each writer's order and packs them as a block whose header accounts for every tick. The log's newest map is then the cover, and masking, replay and `wait_for` are the existing code. It costs one more encoding of each row. |

Three details followed.

- **A sparse block's header names every writer,** about 25 KB on the railway however small the scope. So a train joins its sparse blocks when it repacks a segment. Each row keeps its position, since the feed's ids are positions.
- **A slice has no order between writers.** One that needs several blocks marks all but the last as *continued*, and neither the applier nor a replay ends a batch there.
- **No parser for a peer's bytes accepts a sparse block,** so a mistake elsewhere ends a link and cannot put a hole into a full replica.

## A cover is no copy

The plan was a type and a message of its own for the cover. That would have doubled the request, the resumption of snapshots and the inquiry into ancestry, and a wrapper is opened as easily as it is made.
Instead **a scoped train announces the empty map**, which is true: it holds no writer's writes whole. Confirmation, truncation, reclaiming and handover all go by announced maps, so they need no knowledge of scopes, and code that is written later is safe too.

The cover travels only in a request, where it means "do not send me these". Three places could still have mistaken it, and `CoverIsNoCopyTest` holds each:

1. `Outbound.heldBy` is empty for a scoped peer.
2. Only a `DeltaSender` has a confirmed position. A `SliceSender` is another type, with none.
3. A scoped train's word makes no depot level. Its empty map would otherwise be met at once.

A cover is still evidence that a write *existed*. So a scoped train tells a depot which of that depot's own writes it covers, and answers a roll call with its cover. The plan had it answer with only its own clocks. But a fleet's only depot could then be wiped, and say `current` without writes that a train still shows. Now it waits for an operator.

## Unsettled writes

The plan was to send only settled writes in slices, and to let them overtake unsettled ones. But what a depot knows to be settled is not causally closed: a peer depot's write can arrive before that depot's confirmation of the write that it replaced.
So a stream is cut at a position of the log, and follows the rule that snapshots already had. It may pass a write that is settled, or whose parcel the train keeps. A healthy depot sends no parcels. A cut-off one offers its overdue parcels, and the slices follow.

## Writes

A scoped train serves no stream, and uploads its outbox as parcels. A commit with any write outside the scope is a *blind* parcel, so the depot that admits it removes the values that it replaces. The train logs it at once, under its running clock, so that its later writes stay visible.

The whole commit is blind, also any writes in it that lie within the scope. Splitting it would make a batch that alternates into thousands of parcels, each with an admission of its own. The depot then removes those writes' values a second time, which is harmless only if it goes by the very view that the train read. So that view's map is the parcel's needs.

While the fleet has a stamp from far ahead, a writer normally follows it only in the records that have it. A scoped train cannot read those outside its scope, and a random seed showed its write hidden beneath an earlier one of its own. So such a write now follows the highest stamp, with its own time as the substamp. The price is that it wins against a concurrent `latest` write with a later time. Losing to a write that it follows was worse.

Three rare paths make parcels from logged blocks: a crash between the log's sync and the outbox's, a damaged log, and unstamped parcels. Each would have sent a delete outside the scope as an ordinary write that removes nothing. `WritesOutsideScopeTest` covers the first and the last.

The history checker found a fourth. After damage, a replica holds its own parcels against its store, to see whether a refill has brought other writes under their tags. A write outside the scope is in no row, so it looked like a fork and was written again, which brought deleted values back. A probe of a record outside the scope now says that it cannot tell. The random fleets had missed it, because they take such a copy for a new write.

## Admitting a tunnel's blind writes

Blind parcels were built for one damaged replica now and then. In the first storm with scopes, on an overloaded machine, a train's own writes took 26 to 100 s. A profile showed the first cause below, and reading the code showed the second.

- **Histories.** If a record has changed since a blind write's needs, only the log can say which value that write replaced. The depot decoded all ten minutes of its log for each returning train. Now it asks its runs for the doubtful records alone. It also asks nothing where the record already shows a later value in the same field, since the history could only confirm that doubt.
- **Turns.** One write in twenty lies outside the scope, so a tunnel leaves hundreds of blind parcels between ordinary ones. A blind parcel waits until the store shows its needs, so each turn cost two passes and an apply. Now an ordinary parcel that follows a blind one is admitted with it.

## What it gives up

- **A scoped train carries no settled writes between depots.** If it moves to a depot that is cut off from its last one, its new writes are safe there, but stay parked until the depots meet.
- **It cannot refill a depot.** In a fleet with one depot it keeps its own parcels for the log's retention, and gives those back. With more depots it drops them once two depots have them. If the fleet loses writes that its cover names, the train needs an empty folder.
- **`missing_writes` counts the writes of all keys,** since only reading the log would tell how many lie within the scope.

## Bytes beside the slices

Live slices are a second apart on a busy fleet, and 200 ms on a quiet one. A train that was one heartbeat behind used to be sent the map that the heartbeat stood for. With slices a second apart that would have been nearly every heartbeat, at about 40 kbit/s by calculation, so a stream of slices may be two behind.
A scoped train is sent no signed maps, since it has no settled writes to prove. It names the dictionaries that it has in each request, so one crosses again only after a restart.
