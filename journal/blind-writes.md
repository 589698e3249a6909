# What a blind write replaces, and what stamp it gets

The rule is that a blind write does what the same edit would have done on an undamaged *twin* of its replica. In doubt it keeps a value, and never removes one that the twin keeps. Three things broke the first half of that rule. None of the rejected options below was built unless it says so, and their costs are arithmetic.

## Which value was shown

A `keep` write replaces only the value that is *shown*. Conflicts under it stay until somebody resolves them. So the admitting replica must know which value was on top when the writer held exactly its needs, and it has only the record as it is now. A later tombstone usually names every field of a clock, because that is shorter. So nearly any later write to the record, even to another field, left the old value as a conflict.

| option | why not |
|---|---|
| The write carries "remove this field's values within this map", and the merge rules apply it. | That is not what a `keep` write means: it erases unresolved conflicts. "The highest within the map" is no merge rule either, since any part of a record must be reducible alone. It would also put 2,400 heads, or the lineage, into the merge operator, the large-record passes, the pages and the indexes. Parking would stay, for promise 2. |
| Define the write as made when it is admitted, so that it replaces what is shown there. | It is free and leaves no doubt. But if somebody deletes the value that hid a conflict meanwhile, it removes a value that the twin keeps. That changes a promise to close a bug. |
| A patch always lists the fields of its tombstones. | The railway's patches set two fields, so they would leave two tombstones for one, in every store and snapshot, for the sake of a rare fault. |
| **Read the log since the needs.** | Chosen. Ordinary writes pay nothing. |

`OwedRemovals` asks the record first. A later value above the old one now causes doubt only if its clock also has former writes. Only if doubt remains does `LoggedHistories` read the log, off the commit lane, once for all the parked blind writes. It stops at 54 million writes, which is half an hour of the railway, because other parked parcels wait meanwhile. The time of that reading was not measured. `BlindTwinTest` holds both halves of the rule over 10,000 random histories.

**For scoped replicas.** Their writes outside the scope have no twin, since the replica never showed the record. The second option is then right and free, and no stamp needs raising. Reading the log for each of 700 returning trains would be too slow until runs make it a look-up by key.

[W34](bugs/W34-delete-during-a-store-refill-is-undone.md#what-is-left-now) has what remains, and which of it is proved.

## Stamps from far ahead

*Superseded: [whoever admits a blind write now raises it](raised-writes.md).*

A blind write outranked the highest stamp that its replica had shown. One clock that was ten hours ahead then spread to every record that was written during a refill. But a write with only its wall time stays hidden in the records that do have such a stamp, and a removed `latest` value goes on hiding lower ones, so no removal helps.

| option | why not |
|---|---|
| Look each record up in the set-aside tables, as release 0.3.0 did. | They may be unreadable. It is kept for `accept-loss`, where nothing better exists. |
| Keep the records that have such stamps in the outbox. | Once a hot record has one, every block must be decoded on the commit lane. |
| Whoever admits the write adds a copy with a higher stamp. | Two replicas may, and a delete then misses one copy. |
| The writer keeps the parcel, and changes its stamps once it is refilled. | **Built, in b2b13029, and wrong.** Random runs with damage found within ten minutes that a cloned disk stamps the same tag again. |
| **The writer keeps the parcel, and adds the copies as it admits it.** | Chosen (`UnstampedParcels`). No write changes under its tag, and there is one copier. |

The copies' clock first took the running clock's random number plus one. An id ignores the low bits of that number, so the two could be one clock, which one random run in 400 found.

The price is a delay. While any stamp is over a minute ahead of the replica's clock, its blind writes stay in its own outbox until the refill ends, and count as unsent. A change feed shows a raised write twice.

## A value that returns after `accept-loss`

`accept-loss` admits a blind delete without the value, which a peer may then bring.

| option | why not |
|---|---|
| Tombstones for every clock that is given up. | In a tunnel that is every clock of the fleet, for each write. It is also just what a thief's delete of unused ticks looks like. |
| A second parcel, of removals only, that stays parked. | If a single need is really gone it is never admitted, and roll calls wait for it. |
| **Keep the outlines, and pass over them whenever more has come back.** | Chosen (`LateRemovals`, `OwedFiles`). The same pass serves the outlines of release 0.3.0, which had the same bug. |

### Two more cures, and those that were not built

That pass runs only on the damaged replica, so until it has, others show the old values beside the blind write.

- **The original parcel goes first** (`FreedBlindWrites`). `accept-loss` now keeps it. If a peer holds its needs, the stream waits for up to 20 s, and the peer admits the parcel like any other blind one. `BlindWritesTest.aDepotNeverShows…` failed three runs of three without the original.
- **The pass raises a write that a returning value outranks** (`OutrankedWrite`). The outlines of an unstamped parcel keep its blocks for that. Every raised copy now removes its original, so a second pass makes no second copy.

Neither helps while the value's only holder is away. These would, and were judged by reading.

| option | why not |
|---|---|
| Send the outlines to every replica, and let each run the pass. | The value is readable before its removal, so each must refuse reads meanwhile. One wrong `accept-loss`, or one thief, then has the whole fleet refuse reads, against promise 3. Each must also keep them for ever. |
| Tombstones up front, when few clocks are given up. | A put removes the fields that it does not name, and no tombstone can say that. A whole one erases conflicts. And a depot parks a train's tombstone for another writer's unknown ticks, so the train's uploads would wait for a second operator. |
| Turn the blind write into a `latest` one. | It would erase concurrent `keep` values. |
| Send nothing until the pass has run. | The only copies stay on a disk that has just failed, and the removal still follows the write in the log. |

## One more hole

Two of 1,000 random runs with damage showed a blind write without its causes. The store shows a snapshot a moment before the shown map has it, and a blind write in that moment left the snapshot out of its needs. The needs now include what the store has applied.
