# Offline tablets

A tablet leaves its train, and must go on reading and writing. It is a client and not a replica, so that 25,000 of them add nothing to the clock maps. The code is in `client-js/src/offline`.

## Sending an edit once

The hard case is an edit whose answer is lost, and that is then sent through another replica, where its idempotency key means nothing.

**Conditions alone were the first plan, and they are not enough.** A tablet logs a defect, its answer is lost, and the office deletes the defect. The record is absent again, so `If-None-Match: *` holds again, and the defect comes back. The same goes for a rating that the office sets back, and for a set element that it pulls. A tag for each field would mend only the second case, because an absence has no tag.

**So the record carries a receipt.** `?receipt=CLIENT:N` adds a mark to the write. Counters had already brought marks: cells that readers never see, that outlive their record, and that a put or a delete repeats. A replica refuses an N that the record has. The receipt is in the same write as the edit, so no replica has one without the other. A separate record of receipts would have lost that, since a batch is not atomic at other replicas, and it would lie outside users' rights and trains' scopes.

The tablet therefore needs no memory of answers. Each step reads `/values` at some replica, and sends the first edit that is beyond the receipt there. The same read says whether a depot holds the receipt, and a file's bytes. Until it does, the edit stays queued. Two tabs that both send are safe for the same reason, so the Web Lock only saves work, and pages without locks (plain HTTP) do without.

The cost is a mark of some 50 bytes for each tablet that has ever edited a record. It is never reclaimed, even if the record is deleted. Puts and deletes in such a collection read their record first, as they do where there are counters.

## Twins

*Superseded: the merge rules now take twins for [one value](twins.md), and the tablet removes nothing.*

Two replicas that are out of touch can each save the edit. The second cannot know of the first. The tablet could wait for the first, but that train may never come back, and the edit may be "broken rail". So after 3 s without a depot's word it offers the edit to any other replica that it can reach.

Increments are running totals, so their twins count once. Plain values and set elements are two equal values after the merge. That is harmless until somebody replaces one of them before the other has arrived: the other then comes back as a conflict, or revives a deleted record. Options:

| option | why not |
|---|---|
| Merge twins when reading | It is the complete answer, but needs the edit's identity in every value and tombstone, and a new merge rule in the store, the indexes and the snapshots. |
| The tablet writes the right value again | That write can have a twin of its own, and can outlive a later delete. It also takes over another person's value. |
| **The tablet removes the spare values** | Chosen. `DELETE …/values` writes only tombstones and a mark, so it can be repeated anywhere and brings nothing back. |

`twins.ts` calls a value spare if an equal twin outranks it, if a later edit of the same tablet replaced that field, or if its twin has been replaced by anybody. The third rule is the dangerous one. After the tablet has removed one twin, it would take the other for spare too, so `isThinned` is made durable first. An acknowledged twin may have died with its train, so there must be evidence in the record that it arrived, or a depot must have held it. The first version asked for a receipt under the twin's clock, and the scripted test showed that the office's delete replaces just that receipt. `deliveredAs` covers it. Taking any second receipt for a replaced twin was wrong too: an upload of bytes alone repeats a receipt, and the first and third rules would then each have removed one twin.

**What remains.** These are not proved unpreventable; the first option would prevent them. None loses a value.

- A spare value stands from the merge until the tablet next syncs, and for good if the tablet does not come back within 30 days.
- It also stays if another client's put or delete has erased the evidence before the tablet looks. That happens if the put or delete comes after the merge, and so replaces both receipts. It happens too for all but a record's last edit, if the twin was deleted before the tablet heard that a depot held it.
- An edit that clashes or is refused at the second replica may still arrive from the first, as a concurrent write. The application is told so by `mayBeSaved`.

## What the user saw

An edit stores the values that its fields had. The default is the last version that the tab handed to the application, and not the copy at the time of the call, since the copy moves on behind an open form. Values are compared, and not tags, so a field that was changed and changed back does not clash. Set changes are applied to the set as it is at delivery.

A replica that is behind the copy differs from what the user saw for no good reason. There the tablet sends only edits whose fields are just as they were seen, and never declares a clash.

A sync's lines carry no receipts, so the copy cannot say whether it already includes an increment. While a record has edits under way, it is shown from a pinned read that has both the record and the receipt, until the copy equals that read.

## Storage and speed

`tablets/time-copy.mjs` times this in headless Chromium on a disk profile, with records of about 330 bytes on the wire. The machine had a load of 45 to 75 on 32 cores, so the figures are rough. No real tablet was measured. Times are in milliseconds.

| records | 2,000 | 20,000 | 200,000 |
|---|---|---|---|
| fetching and parsing alone, which is the floor | 90 | 266 | 1,173 |
| first sync | 141 | 463 | 2,114 |
| opening again | 9 | 75 | 599 |
| get | 0.6 | 0.7 | 0.4 |
| count of a range | 4.5 | 10 | 84 |
| one line's urgent defects, sorted | 3.7 | 15 | 91 |
| newest 50 of all | 2 | 12 | 66 |
| the same, with a full sort (the first version) | 5 | | 995 |
| a row for each record: storing alone | 136 | 1,379 | 14,296 |
| a row for each record: reading all | 21 | 186 | 2,159 |

IndexedDB costs about 70 µs for a row. So the copy is a log of the sync's own lines in pages of a megabyte, which each tab replays into memory, and which is rewritten once half of it is outdated. A checkpoint and its lines are one transaction. The price is that the scope must fit in a tab's memory, and that a first sync which is cut starts again.

The worst gap was the sort. Keeping only the best so far made it 15 times faster. Queuing an edit takes 10 to 30 ms, which is the fsync. Delivery makes three calls for an edit, and ran at 20 to 50 edits a second. Relaxing the durability of the notes that a replica can repeat gained nothing that showed above the noise.

Half a megabyte is kept in reserve, since sending needs to write notes, and a queue of photos could otherwise fill the quota and never drain.

## Libraries

`idb` wraps IndexedDB, and `re2js` gives the replica's pattern syntax. `sift` evaluates the comparisons and the logical operators. It could not be given the records themselves: it compares strings by UTF-16, has no order for objects and arrays, no escape for a dot, and follows paths through arrays differently. So it is given collation keys, and the paths, `$elemMatch`, `$size` and `$exists` are ours. `offline-queries.test.ts` holds 3,000 random queries against a replica. Numbers beyond a double's precision, bookmarks and the limits on a query's size still differ.

## Tests

`offline-faults.test.ts` runs three tablets against a depot, a full train and a scoped train, with lost and late requests, lost answers, cuts, kills and reloads. With the removal of spare values switched off, it fails. `tablet.test.ts` runs the crews' page in Chromium. Safari and Firefox were not tried, nor a tab that the system freezes while it holds the lock.
