# The judge of strict-history, after damage

One run of `audit/strict-history/run --tls --layout yard --faults plain damage disks --short` broke seven rules. A model read the history of the records that were named, and found that six came from three mistakes in the judge.

- **A map was taken to bound all that its disk had held earlier.** A damaged replica gives up writes, says `restoring`, and fetches them again. The judge took a map from that time as proof that the replica had never held those writes. So it denied that the replica's writes could have replaced them, and called a conflict that had rightly stayed a replaced value. `Model.may_hold` now uses the next map that was not given in that state.
- **Such a map had to include all that the replica had shown.** But a map must say what its replica holds (B16), and that is less during a refill. These maps are no longer checked. The first map in any other state must again include everything, and every read of records that is answered is checked as before.
- **Clocks were ordered only by when they were first seen.** A clock of removals is seen only in feeds, and one was seen 0.06 s after its successor had answered a write. Maps that named the successor then seemed to lack it. A clock that began with no client's write now also counts as earlier if a feed gave its first write first.

The first two changes apply only to an answer that says `restoring`, from a disk that the run had damaged.

The seventh rule, B14, still fails on that record, and was left as it is. A restoring replica answered 503 to keyed retries of writes that its former disk had saved. That is a refusal with room on the disk, which the known issues list.

With the changes, that record breaks no other rule, and `--spoil` catches all 12 falsifications, both in a run without faults and in that record with those refusals taken out.
