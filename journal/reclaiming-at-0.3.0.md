# Reclaiming tombstones, as built in release 0.3.0

This is the long form of [the manual's page](../docs/reclaiming.md), with the thresholds and rare cases, as it stood at `2329f324`.

When a `keep` write replaces or deletes another writer's value, it leaves a *tombstone* in the record. Snapshots carry tombstones, so that a replica which still
holds the value learns that it is gone. A busy fleet makes more tombstones than data, so each replica drops them after `--reclaim-after` (24 h by default).
No deleted record comes back, no write is lost however long a train stays away, and the fleet never has to agree on anything.

![Thirty days of defects, with and without reclaiming](../docs/reclaiming.svg)

## What an operator sees

- A replica that has been away for less than `--reclaim-after` catches up as ever. One that has been away for longer gets a *whole* snapshot instead of a trimmed one.
  That takes about three times the bytes of a nine-hour gap. It keeps all its unsent writes.
- A transfer needs the tombstones that are made while it lasts. So for as long as it advances at least once in each `--reclaim-after`, every depot keeps them, for up to ten times that period.
  One that stands still for longer may have to start again, and they are then kept for three periods after each advance, and the next time for ten. Keep the period above a tenth of your slowest transfer.
- `GET /v1/clocks` has the `reclaimed` map, and the status has `reclaiming`: how overdue the oldest tombstones are, and who is holding them back.
- A folder that was made by release `9e0b540` reclaims nothing until `--reclaim-after` is given. Give it once no replica of that release is left, or at least none that could be away for so long: such a replica
  is refused when it returns, though its own writes are taken, and must be upgraded. From its first reclaimed tombstone on, neither a store nor its backups can be opened by that release.
- Tombstones made by `latest` writes are never dropped, since a late, older write must stay hidden. They grow with the number of deleted ids, not of writes. Use `keep` for a collection that serves as a queue.

## How it works

Each replica keeps a **reclaimed map** beside its newest and oldest. Any tombstone that a write in this map made may be gone.

**Moving the map.** A replica notes its applied map four times a period. A depot raises its reclaimed map to the newest such checkpoint that is old enough,
provided that some peer holds it, and so does every depot that it has heard from in 30 days, unless that has been revoked. A train never passes its depot. One that lists none waits twice as long, and until its neighbours say that a depot holds the map. Ages are in the replica's own running time, summed over its runs, so no wall clock can hurry them. These rules only save cost: any map that was once applied would be safe.

**Holding it back.** A transfer that has lasted a minute sends its depot `HoldReclaiming`, with the map of its first keys, and again each minute while it advances. The depot then reclaims nothing beyond that map for one period, or for three or ten if the transfer has had to begin again once or twice.
It saves that, and tells its fellows, since the train may go on at any of them.

**Sweeping.** Each time the map moves, one pass over the store rewrites the rows that have such tombstones, and deletes those that are left empty. Where that frees much, the files are then compacted,
as soon as no reader from before the sweep is left. On a full disk the sweep and the compaction wait, and the replica carries on.

**Deltas** are unchanged. A log takes no write twice, so as a rule a value never arrives after its tombstone has been applied. The copy of a [disputed](disputed-tags.md) write can come first, so a tombstone is dropped only once the reclaimed map covers what it removes too.

**Snapshots** could bring such a value back in two ways, and each has a rule.

1. *The source still has a value whose tombstone the receiver has dropped.* So a receiver discards every incoming entry that it had applied when the transfer began, and its
   reclaimed map stands still until the transfer ends.
2. *The receiver still has a value whose tombstone the source has dropped.* A source trims a snapshot only for a receiver that holds its whole reclaimed map. Any other gets everything, and *joins* it with
   its own rows. If it has a value that the source's reclaimed map covers, the source once had that value too. If the source no longer has it, and sent nothing that replaces it, it was removed.
   The receiver makes up a tombstone for it, and installs that with the rest. It also inherits the source's reclaimed map, since it cannot pass on the real tombstones either.

This is the merge of an observed-remove set without tombstones, as in Bieniusa and others, *An optimized conflict-free replicated set* (2012). It is used only beyond the reclaimed map, since it must read every row.

A join fits an [interrupted transfer](../docs/long-gaps.md), as each snapshot is joined over just the keys that it completed. Only whole rows are ever staged: half of a
prepared shard could have a value without its tombstone, which the next source may have reclaimed. The receiver throws the transfer away and starts again in these rare cases:

- Another peer has meanwhile brought it writes of the source's reclaimed map.
- The transfer has stood still, or lasted, for so long that its first snapshot is below that map, or a second pass turns out to be whole.
- A crash has brought back a transfer that had been thrown away, and the replica has reclaimed further since.

[The journal](reclaiming.md) has the measurements, the review, and the bugs that were planted and found.
