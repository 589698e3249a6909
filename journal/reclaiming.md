# Reclaiming removals

## The problem

A `keep` write that replaces another writer's value leaves a *removal* (a tombstone), which was kept for ever in case some absent replica
still held that value. Scaling up a sample of the defects showed removals outweighing the data within a week, and a full snapshot passing 56 GB in a month.

| option | why not, or why |
|---|---|
| Drop removals by age | a train that returns late brings deleted records back |
| Drop them when all 2,400 replicas have them | some train is always away, so it never ends |
| Make a late train start again from an empty disk | it may hold the only copy of a write |
| Replace the late train's rows with the source's | local writes go on meanwhile, and a stale source would bring records back |
| Drop them by a local map, and *join* a whole snapshot with a peer that is below it | chosen: needs no agreement, and costs only the late train |

Only the last was built. The others break a promise or never finish, so there was nothing to measure.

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
   A peer of release `9e0b540` that is below R is refused, since it would not join.
6. **A receiver drops what it already had.** When a transfer starts it notes its applied map, A, in the spool. Every incoming entry that A covers is dropped, and so is whatever an earlier pass has staged for every key. Tail blocks lose the writes that are held.
   R does not move while anything is staged, so R stays within A, and nothing that was swept can come back.
7. **A whole snapshot is joined**, if A does not cover its R. For each record in the key range that the snapshot has completed, the receiver merges its own row with the new entries. Any value that survives that,
   that the source's R covers, and that the source's row does not have (or has blank) must have been removed by a reclaimed removal. For each, the receiver *makes up* a removal: of that clock, tick and field, with the value's own
   tag as remover. So the result is merge operands like any snapshot's, no row is replaced, and local writes go on. The install also joins the source's R into the receiver's, so the made-up removals are swept next, and a peer that would need them is below R and gets a whole snapshot in turn.
8. **Two cases are refused at the receiver**, which throws the transfer away and asks again: if it has meanwhile applied writes of the source's R that A lacked (another peer's delta may have brought a value whose removal will never come);
   and if a whole snapshot that needs joining arrives in a second pass, where the join would not see what the first pass staged.
9. Backups are whole snapshots, so they carry R. A store with a non-empty R has a label format that older releases refuse.

Rules 6 and 7 together are the two-way join: a cell stays if both sides have it, or if the other side's map does not cover it.

Expressing the join as made-up removals was the step that made it fit. Rewriting the receiver's rows would have needed a second way to install, a lock against local writes, and its own crash recovery.

## What it gains

![Thirty days of defects](../docs/reclaiming.svg)

`bench reclaim --assets 40000` follows a 2,500th of the defects for 30 days, each written as often as at full size, with all 2,400 writers restarting daily. It drives two real stores directly, and
compares every record between them each day. The one that keeps its removals is this build with reclaiming off, which stores what `9e0b540` does.

| | day 1 | day 3 | day 10 | day 29 | day 29, never reclaimed |
|---|---|---|---|---|---|
| full snapshot, less the lineage, KB | 728 | 845 | 839 | 848 | 23,620 |
| all rows, uncompressed, KB | 5,106 | 5,496 | 5,446 | 5,482 | |
| hottest record, KB | 42 | 42 | 43 | 43 | 1,243 |
| the store on disk, MB | 6.2 | 5.0 | 4.4 | 6.8 | 347 (68 after a compaction) |

On disk it is a sawtooth between 3.7 and 9 MB with no trend. The lineage is not flat: it adds 71 KB a day to a full snapshot, at any size of store.

**A sweep** reads the whole store. With a million assets (`--assets 1000000 --preload`) the day's four sweeps took 21 to 24 CPU-seconds, so about 0.03 of a core at a hundred times that. It was not run at full size.

**A queue** (`bench queue`, real processes, `--reclaim-after 60`):

| ids put and deleted | a poll before reclaiming | after: p50, depot and train | p99 |
|---|---|---|---|
| 3 million, on a busy machine | 932 ms | 1.7 and 2.5 ms | 3.5 and 6.2 ms |
| 100 million, likewise | 8,368 ms | 1.0 and 1.9 ms | **14.2 and 13.5 ms** |
| 100 million, on an idle one | 9,416 ms | 0.8 and 1.0 ms | 3.0 and 2.7 ms |
| the same, seed 428971551183146 | 10,728 ms | **246** and 1.4 ms | **267** and 4.8 ms |

The target was 10 ms, and **the last run showed a fault**. Its depot had finished sweeping, but 16 MB of files were left, and each poll spent its time in one RocksDB seek.
We guessed that the markers of deleted rows had reached the last level, and that the compaction was not forced to rewrite that. The guess was half right. RocksDB keeps every deleted row, and its marker, for
the sake of any snapshot that is older than the deletion, so a poll that was still running when the compaction began was enough. We had also told RocksDB never to rewrite the last level by itself.
`ReclaimTest` now does this on purpose: one open view left 291 KB of files after 20,000 deleted rows. A `RangeCompaction` waits for older readers and includes the last level, which leaves under 20 KB.
The run of 100 million has not been repeated since.

## What went wrong

- **The merge model** found that reducing a row could stop early and lose a value.
- **The simulator** (seed 91054774067) found that when the last message of a snapshot was lost, the receiver took the next one to start at the first key. It joined keys that it had not been sent, and so removed
  every record there. The source now states where each snapshot starts. In a join, *absence is information*, so every range must be explicit.
- **The review**, which came after the first build instead of before it, found that a second pass from an older, shared snapshot could bring back a value whose removal the first pass had skipped. Hence the second half of rule 6.
  It also showed that a whole snapshot could be shared with a taker that had no use for it, and that rule 8 was checked only at the end, after gigabytes.
- **A wrong guess, twice.** The snapshot seemed to grow by the day. First it was the lineage, which is now counted apart. Then it was the benchmark, whose daily restarts wrote to assets.

One doubt of the review stands. R is closed only if every replica applies a value before its remover. Salvaging a log with several damaged bytes gives that up on purpose, on a depot that has no peer to ask.
If the lost value's only other copy then stays away for longer than `--reclaim-after`, it comes back.

## Can the tests fail?

Ten bugs are planted (`lab/planted/reclaim-*`, run by `bin/plant-bugs`). Random simulation catches five, and the store's model four. `reclaim-stale-join` survived 2,500 seeds, since it needs three replicas
to meet in one order within one transfer, so a scripted test has it. The simulator reclaims in half of its runs, and its oracle never does.

Of 20,000 seeds before the review's mends, with 13,724 joins of which 908 were thrown away, two failed. One was a gap in an audit of resumed frames. In the other, 235995086116, every answer was right but a replica did not
catch up within a minute under load: with 3 KB logs and removals reclaimed after 2 s, each second pass was whole and so refused. That is a real limit: **`--reclaim-after` must be well above the time that a transfer takes.**

After them, [200,000 seeds](simulator.md) lost no write and brought none back. Thirteen failed in other ways.

**Ageing by the wall clock was wrong.** We had guarded against a clock that was once ahead, and not against one that was once behind. A depot that ran with its clock a year
slow, and restarted with it right, took its checkpoints and an absent depot for a year old. Both are now aged by running time, which is saved with them every five minutes.
The price is that time spent switched off does not count, so a train that runs half the day keeps its removals for two.
