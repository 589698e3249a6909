# How an index keeps pace, as built in release 0.3.0

This is the long form of [the manual's page](../docs/queries.md), with the thresholds and rare cases, as it stood at `2329f324`.

A crew that comes out of a tunnel waits for its list, and not for the word `current`. The usual way to update an index is to read each changed record, since a patch
does not say what the other indexed fields hold. That takes ten times as long as the catch-up itself. So an index here keeps its own small copy of the *merge state*
of just its fields: for each record, the values that survive there, with their tags. It can then work out what any write does to a record's place without reading the record.

1. **It is fed what the store has in hand.** The store sorts every batch of writes by key before it shows them. It passes each such run to the index's queue, where the entries
   for other fields are sifted out.
2. **It joins in batches.** One pass over the queue and the index, both in order of key, merges each changed record's old state with its new entries. The old row is marked dead
   in a bitmap, and the new ones are written as an immutable segment, much as Lucene does. Segments are merged in the background.
3. **A query joins what is left.** It takes the index's lock, takes its view of the store, and joins the queue up to that view. The two then show the same instant. This takes
   milliseconds as a rule, and some tenths of a second in the middle of a catch-up, when the join is shared among the cores.
4. **A snapshot is joined as it is staged,** file by file and out of sight, and the result replaces the index when the store installs the snapshot.

The index forgets a tombstone once it has applied it, which is safe while writes arrive in causal order. It remembers only how far such tombstones reached beyond its map. `SubsetState` has the rule and its conditions.

Whatever does not fit that path falls back on reading the store:

| what happened | what the index does |
|---|---|
| A record was written while a snapshot was being staged. | It marks the record, which every query then reads, until the index has read it too. |
| A write came after a tombstone that may name it, such as a forged one or the copy of a disputed write. | It marks that record in the same way. |
| Two staged files overlap, because a row or a shard was too large for one. | It builds that range of ids again. |
| The transfer was interrupted, and the same snapshot went on. | It joins the files that were already staged once more, from the chunks that were kept. |
| The transfer was interrupted, and went on with another snapshot. | It builds itself again. |
| Writes came faster than it could take them, and its queue overflowed. | It is `paused` for a second, or longer if that keeps happening, and then builds itself again. |
| The process was killed. | It loads its last checkpoint, at most half a minute old, and replays the log from there. |
| Its files are damaged, deleted, or newer than a restored store. | It builds itself again. Every block has a checksum. |
| The disk is nearly full. | It deletes its files, and is `paused` until there is room. |

The files are in `indexes/`, and may be deleted at any time. [The journal](index-merge-state.md) has the alternatives, [The benchmarks of that time](benchmarks-of-earlier-releases.md#queries) the figures,
and [limits.md](../docs/limits.md#queries-and-indexes) what it does poorly.
