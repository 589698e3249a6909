# Reclaiming tombstones

## The problem

A `keep` write that replaces another writer's value leaves a *removal* (a tombstone), which was kept for ever in case some absent replica
still held that value. At the railway's rate removals outweigh the data within a week, and a full snapshot passes 56 GB in a month.
Dropping them by age brings deleted records back when a train returns late. Waiting until all 2,400 replicas have seen them never ends.

## The design

1. **The reclaimed map.** Each replica keeps a third map, R. It may have dropped any removal whose *remover* R covers. R is always a union of
   maps that some replica had applied, so it is causally closed: with a remover it covers the value removed. It is part of the store's label, is made
   durable before anything is dropped, and never goes back. `latest` versions, blanked or not, are never dropped.
2. **Moving it** needs no agreement for safety, only for cost. A replica notes its applied map four times each `--reclaim-after`. A depot raises R to the newest such checkpoint
   that is old enough, that some peer holds, and that every depot heard from in 30 days holds. A train raises it to the newest that is old enough and that its depot's R covers.
3. **The sweep** reads whole rows, reduces them, drops those removals, and puts or deletes the rows, range by range, while holding off flushes. A record with blobs is rewritten
   outside that lock, never at the same time as blob compaction, and swapped in only if it has gained no blob meanwhile; of its inline entries, only those beyond the map that was read are kept.
4. **A delta is unchanged.** The log never takes a write twice, and a replica that has a remover has the value that it removed.
5. **A snapshot is trimmed only for a base that covers the source's R.** Otherwise it is *whole*, and carries R. The store decides that from the view that it reads. A prepared snapshot is never used below R.
   A version 2 peer below R is refused, and could not read such a snapshot anyway.
6. **A receiver drops what it already had.** When a transfer starts it notes its applied map, A, in the spool. Every incoming entry that A covers is dropped, and tail blocks lose the writes that are held.
   R does not move while anything is staged, so R stays within A, and nothing that was swept can come back.
7. **A whole snapshot is joined**, if A does not cover its R. For each record in the key range that the snapshot has completed, the receiver merges its own row with the new entries. Any value that survives that,
   that the source's R covers, and that the source's row does not have (or has blank) must have been removed by a reclaimed removal. For each, the receiver *makes up* a removal: of that clock, tick and field, with the value's own
   tag as remover. So the result is merge operands like any snapshot's, no row is replaced, and local writes go on. The install also joins the source's R into the receiver's, so the made-up removals are swept next, and a peer that would need them is below R and gets a whole snapshot in turn.
8. **Two cases are refused at the receiver**, which throws the transfer away and asks again: if by the install it has applied writes of the source's R that A lacked (another peer's delta may have brought a value whose removal will never come);
   and if a whole snapshot that needs joining arrives in a second pass, where the join would not see what the first pass staged.
9. Backups are whole snapshots, so they carry R. A store with a non-empty R has a label format that older releases refuse.

Rules 6 and 7 together are the two-way join: a cell stays if both sides have it, or if the other side's map does not cover it.
