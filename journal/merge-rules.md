# The merge rules

A record must be a function of the set of writes held, whether they came by delta or by snapshot, and applying a remote
write must read nothing. So the origin does the one look-up: it finds the values that its write replaces, and the write
names them. Every write then becomes a *version* and some *removals* ([format](../docs/formats.md)), a state is any string
of those, and `EntryReducer` drops a value if a newer `latest` write hides it, its own clock has set the field again, or a
removal reaches it. Whatever does away with a value stays, or gives way to something that would also have done so, which
is why any part of a record can be reduced alone: in a fold, in a compaction, or in a read.

## Choices

- **A removal names a clock and a tick, not a value.** "This clock's values up to here" is safe because a replica holds
  no holes, and it lets a later removal stand in for an earlier one. A record needs at most one for each clock and field.
- **A clock can spare its own value.** Since feature level 2, a sparing write and a span are the exceptions to that
  ([N2](bugs/N2-write-erases-its-replicas-own-conflict.md)).
- **One tag for a whole write.** If nothing of a clock's is left in the record up to that tick, the write says so once.
  A put over a put of eight fields carries one tag, not eight, and a clock replacing its own value carries none.
  A small patch that only sets values names its fields all the same ([W34](bugs/W34-delete-during-a-store-refill-is-undone.md#a-patch-of-another-field)).
- **By clock, not by writer.** After a restored disk one writer has two concurrent histories, and both must survive. A
  writer's values from *earlier* clocks are like anybody's: they are replaced if they are shown or named ([N2](bugs/N2-write-erases-its-replicas-own-conflict.md)).
- **A removal carries its remover's tag**, and snapshots trim by that. Trimmed by the removed value's tag, a delete would
  be left out for exactly the replicas that hold the record.
- **Existence rides on values.** Only a write that sets no value (`{}`, or only nulls) makes a separate claim that the
  record exists. We first meant every write to make one, which costs an entry a write, and leaves an empty ghost when a
  `latest` value hides a concurrent one and is then deleted.
- **`resolves` acts on the fields that the write sets.** A tag may also be the winner in another field, and dropping a
  value that the client did not look at is the worse mistake.

We rejected keeping no removals and inferring them from what a snapshot lacks (an observed-remove set): a trimmed
snapshot lacks nearly everything, and the install would have to read every record.

## How we know

`Model`, in the store's tests, shares no code with the rules: it keeps every edit, with the exact values that it removed,
and works each answer out from scratch. `MergeModelTest` holds the rules to it over 1,500 random histories a run, with
forks, restarts, deltas and trimmed snapshots, and checks that any order, grouping and repetition gives the same *bytes*.
`StoreModelTest` does the same with real stores that flush and crash. It caught both bugs that we planted: trimming a
removal by the wrong tag, and using a hot record's kept state after the disk had passed it.

The model found no wrong answer, and could not find our worst mistake. The origin reduced the whole record again for
each edit, so one batch that added 10,000 fields to a record held up all writes for 16 s. It now keeps an index by field
for the length of a batch (`LiveValueIndex`), and that batch takes 0.2 s.

[large-records.md](large-records.md) tells how the same rules merge a record that does not fit in memory.

## What stays unbounded

*Superseded: removals are now [reclaimed](reclaiming.md).*

Removals are never dropped, since an absent replica may hold what they remove. They are bounded for each clock, and a
restart makes a new clock, so a record gains one (about 23 bytes before compression) for each *run* of a writer that
wrote a `keep` value to it. With 2,400 writers the hottest record was 55 KB after 3 million writes. If all of them
restart daily and all write to it, it grows by about 20 MB a year, and reads of it slow in proportion. The cure is to let
a removal cover its clock's ancestors, which needs the lineage inside the merge operator. We have not built it.
