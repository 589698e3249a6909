# File and block formats, in detail

This is the long form of [the manual's page](../docs/formats.md), as it stood during the work on release 0.4.0. It keeps thresholds and rare cases, and is not kept up to date.

A data folder as a whole has a version (3) in `replica.properties`, which rises once the folder has been migrated. Version 2 has no outbox. `replica.copy` is a CRC-32C and the same text, as it was at the last start.

## A block (version 6)

A block holds up to 65,536 writes in log order, and is the same on disk and on the wire. It needs no schema and no
other block. It is closed early at 6 MB of ids and values, and cut up if it packs to more than 3 MB, so that it
cannot hold up a slow link for long.

    header   version:1  decoded size  highest stamp:8  spans  the clocks that open here
    body     size of the literals  size of all ids and values  literals  columns
    trailer  CRC-32C of the above:4

The *spans* give each clock's range of ticks as three columns: the gaps between the sorted clock ids, the first ticks and
the lengths. They are all that a source reads. The *literals* are whatever stays text, in one zstd frame: the shapes,
names, templates, vocabularies, labels and plain values, in the order in which the columns use them. A *shape* is a collection,
an operation, a merge rule and a list of field names. A name is spelt once, and is a number after that.

| columns, in order | what is stored |
|---|---|
| shape | Its place among the shapes. |
| clock | Its rank among the spans, longest first. Ticks count up from the span's first, and are not stored. |
| stamp | Milliseconds, and how far the counter lies above the least that the clock's previous write allows. |
| replaced | How many for each write. For each: which fields, which clock, and how many ticks before that clock's latest here. |
| ids, one for each collection | A code: new, a repeat of the *n*th new id, or one more than the same writer's last new id or the end of its run. Then the new ids, as text. |
| values, one for each collection and field | Text. An empty value is a tombstone. |

A column is stored in three steps, each chosen for that column in that block:

1. **Text** takes the first of these styles that fits:
   - *templates*, if values differ mostly in their numbers: `{"mm":3.25}` becomes `{"mm":#.#}`, with a series for each
     hole. A hole is decimal digits, eight digits of a long hexadecimal run such as a UUID, or an ISO time with milliseconds.
     Long values that recur, such as references by UUID, are each a template with no holes;
   - *mixed*, if strings, objects, arrays and other values share it: the kind of each, and a column of text for each kind;
   - *members*, for objects or arrays: how many each has, the name of each member, and a column of text for each name;
   - *words*, for strings: a vocabulary with the frequent words first, and a code for each word;
   - *plain*: lengths here, and bytes in the literals.
2. **A series** is stored as it is, or as the errors of a forecast. That is a trend (so much for each row, or the write's
   own time) plus how far above the trend the previous number lay, or the same writer's previous number, or neither.
3. **Numbers**, less their minimum, get either one fixed width or a *bucket* byte each (the magnitude and top three bits),
   which zstd compresses, followed by the remaining bits. If all fit four bits, zstd gets them several to a byte instead.

A peer's block is verified before it is logged: it must decode, match its header, and hold only legal ids, names, stamps
and one-line JSON. Decoding is the verification. A template, vocabulary or member's name is proved legal once for all the
values made from it, and other text is checked value by value. The decoded size, 32 MB at most, and a fixed allowance for
holes, words and inner columns bound what decoding allocates, whatever the body claims.

## The log (version 1)

The folder `log/` holds numbered segments of about 4 MB (`000000000017.log`, or `.packed` once repacked) and the file
`lineage`. Numbers are big-endian or base-128 varints. All of these files are made of frames:

    kind:1  length:4  syncedThrough:4  CRC-32C and CRC-32 of payload:8  CRC-32C of header:4  payload

The header's checksum also covers the frame's offset and the segment's number, so a frame is valid in one place only.

| kind | payload |
|---|---|
| 1 head | The format version. In a segment also: its first position, when the previous segment's first and last writes arrived, the newest map so far (the checkpoint), and the map of the snapshot whose install began it, if one did. |
| 2 data | In a segment, one block, exactly as it goes on the wire. In the lineage, a table of writers and up to 65,536 clocks. |
| 3 commit | The mark that makes the data frames before it count. In a segment, their arrival time. |
| 4 receipt | None. Written after each fsync and overwritten by the next commit. Zeros may follow it. |

A depot repacks each sealed segment into the largest blocks. A train leaves blocks of 1,000 writes or more as they came, since few peers ever read its log.

A *position* counts the writes logged before it. A repacked segment has the same head and the same writes in fewer
blocks, and no commit marks. It and every head are written under a temporary name, synced and renamed, so neither can be torn.

**Start-up** reads the lineage, each head and the last segment. The heads are the index.

The files `receipts` and `receipts-older` hold the tags of the latest requests that had an `Idempotency-Key`. Each frame is a length, a CRC-32C and a list: a hash of the key and the edits, a clock, and runs of ticks.
A frame is synced before its writes are logged, so it counts only if they are held. `receipts-tail-0` and `receipts-tail-1` take turns to hold a copy of the frames that reach into the last sector of `receipts`. Earlier releases ignore all four files.


The file `open-spans` is data frames too, salted with -2. Each has a segment's number, two offsets in it, and a map with the last write of each clock that was committed between them. The first starts at
offset 0 and has the whole newest map. A frame is written after its commit's fsync, and the file is begun anew at each start and each seal. Older releases ignore it.
The files `sector-copy` and `sector-copy-of-clocks` hold the last 4 KB sector of the open segment and of the lineage, as far as it is committed. Each has two slots of 8 KB, which commits take in turns.
A slot is a data frame, salted with -3, with a file's name, an offset, and the bytes. While a start writes the last commit again, a third frame has all of that. Older releases ignore both files, so a copy is never put back over a sound frame that differs from it.
Release 0.3.0 kept outlines of the edits that it made after damage in the files `blind-ID-0` and `blind-ID-1`. `OldOutlines` gives their layout, and deletes them once it has made the removals that they call for.
`salvage/0000-log` has only a head, which names writes that no other log there does.
`store/lineage` is a second copy of `lineage`, brought up to date before each ingest. A log in `salvage/` may have a file `printed`, a CRC-32C and the byte 1, which `tideline salvage` leaves, and an empty file `given-up`, once `accept-loss` has followed.
The empty file `abandoned` says that nothing more is taken back from that log, because `accept-loss` may have reissued its writes.
A store in `salvage/` has an empty file, such as `after-0001-log`, for each log that had been given up before it came there.
`owed/` has a file or two for each batch of salvaged lines that was imported, with the values to remove if they ever arrive. `OwedByCopies` gives the layout. Deleting it costs only those removals.

The file `memo` has a CRC-32C, a version, and what a replica remembers besides its writes, in numbered fields. That includes [the roster, its targets and the answers to roll calls](../docs/protocol.md). `MetadataOfVersion4` reads what earlier releases saved.
The file `memo-room` is zeros, until the disk is full. On Btrfs it has the flag that `chattr +C` sets. Its two halves then take each new `memo` in turn, with a length, a CRC-32C, the checksum of the `memo` that it follows, and a number. Older releases ignore it.
The file `place` has a CRC-32C, and its own inode and time of birth. It is made anew at each start, each stop and each minute, and shows that a folder was copied.

The file `scrub` there has a CRC-32C, the keys that the scrub and the comparison have reached, and when the scrub last ended a pass. Losing it does no harm.
On a depot, the file `fleet` has a CRC-32C, a version, the wall time, and every [report on the fleet](../docs/fleet-view.md) as it is sent on a link. A depot that loses it gets the reports from the others.

**Torn tail or damage?** A commit is synced before the next one starts, so a power cut can spoil only the last, in any
order. `syncedThrough` says how much of the file was durable when a frame was written. At an unreadable frame, recovery
searches the rest of the file: if any frame there vouches for the bad one, it is damage, and otherwise the tail is cut off.
The receipt vouches for the last commit, but is not itself synced. A tail is never cut if `open-spans` names a write in it. The last sector is put back from its copy first. So one case stays
undecidable: damage to sectors that were not being written, with the very last commits in them, when a power cut has also taken their receipt and their spans.

A train's file `signed-maps` has the [signed maps](../docs/protocol.md) that it keeps. Each frame has a length, a CRC-32C, whether a depot signed the map, the map's deflated changes from an earlier one, the signer's certificate if that has changed, and the signature. Depots sign again whatever damage costs.

## The outbox (version 1)

The folder `outbox/` has two identical copies of each file, `NAME.a` and `NAME.b`, made of the log's frames. One copy is synced before the other is touched.

| file | holds |
|---|---|
| `root` | One frame, overwritten in place: a version, a sequence number, which copy was written last, and named values. The copy with the higher number counts. Spare room after it lets a full disk take changes. |
| `000000000017` | A segment of about 1 MB. Each frame is one commit, and holds items, each with a length and a CRC-32C. |

| item | holds |
|---|---|
| 0 head | The version, the highest stamp, and the shown map as the segment began. |
| 1 shown | The highest stamp, and the shown map as changes from the one before. |
| 2 base | A map, as changes from the head's. |
| 3 parcel | The offset of a base or the head, and a parcel whose needs are changes from that map. |

A parcel is the same on the wire:

    flags:1  blocks  needs  [hash before:8  hash after:8]  signature

Flag 1 marks a [blind](../docs/protocol.md) parcel, 2 one with hashes, and 4 one whose needs `accept-loss` has lowered.

The root's value `journal` lists the segments with their lengths, so a loss in both copies is noticed. Its value `migrations` counts the migrations that have run, and `rebuild` is set while the outbox is being made again from the log.
Its value `forks` is there while a [fork](../docs/protocol.md) is being mended. It has the ticks that have been reissued, those whose first writes the store lacks, and whether parked own writes have yet to be held against the store.

## The store (versions 1 and 2)

The folder `store/` is a RocksDB database that is only ever given whole sorted files. A record is one row. Its key is
the collection, a zero byte and the id, and its value is a string of *entries*:

    version   kind:1  stamp:8  clock:8  tick  size of names  size of values  names  values
    tombstone   3:1     clock:8  tick     remover's clock:8    remover's tick  field

A **version** is what is left of the fields that one write set. Its kind is 0 for `keep`, 1 for a `latest` patch and 2
for a `latest` put or delete. A **tombstone** says that a clock's values are gone from a field, up to and including a tick.
A name or value is its length plus one, then its bytes, and a lone zero is *none*:

| none, as | means |
|---|---|
| a value | a `latest` write that shows nothing there, and still hides all that is older |
| a version's name | the claim that the record exists, made by a write that set no value |
| a tombstone's field | every field |

Joining two strings merges two states. RocksDB does that when files meet, and calls our merge operator (`tideline.1`) to
drop what no longer matters, so its own tools can list the files but not merge their rows.

RocksDB holds a whole value in memory for each file that a reader has open, so no value may be long. Entries that come to over 256 KB
are stored apart as an **overflow**, in chunks of 32 KB, and the row starts with a reference to each of its overflows:

    reference    4:1  id:8  size:8
    chunk's key  0:1  the record's key, each byte plus one  0:1  id:8  chunk's number:4

An overflow is a string of entries like any other, so the record is still the merge of all that it has. A store is version 1 until its first overflow is written,
and version 2 from then on, which older releases refuse to open. Snapshots and backups carry entries, and know nothing of overflows.

The key `00` holds the **label**: the format version, the map of the writes that the rows add up to, and their highest
stamp. Each ingest replaces it along with the rows, in one manifest record. `store/staging/` holds files that are not
yet ingested, and is emptied at a start.

From its first [reclaimed](../docs/reclaiming.md) tombstone on, the label has format 3, and ends with the reclaimed map and whether the rows have been swept up to it.
`log/reclaim` has the checkpoints that it will be moved to, and at its end, where older releases do not look, how long transfers hold them back. Losing that file only puts reclaiming off.

`store/ends/` has a copy of all that follows the rows in each table: a CRC-32C, the size of the rows, a CRC-32C of their first 512 bytes, and the rest of the table. It is a cache, which older releases ignore.
An empty `store/suspect-NUMBER` says that this table was found damaged, and is to be read through at the next start.

## A snapshot (version 5)

    format:1  kind:1  snapshot id:8  number  payload  CRC-32C:4

Chunks are numbered from 0, and all carry the same random id.

| kind | payload |
|---|---|
| 0 start | The highest stamp, and the map. |
| 1 clocks | Up to 10,000 clocks that the receiver may not know, parents first. |
| 2 rows | A page: up to about 4 MB of rows in order of key, less the entries whose writes the receiver holds. A tombstone counts as its remover's. |
| 3 more of a row | A page whose first row goes on from the page before. |
| 4 part | Goes in front of the next chunk's payload. A cut loses the chunk in flight, so none exceeds a 256th of all before it, within 16 to 256 KB. |
| 5 end | None. Without it, nothing is installed. |
| 9 reclaimed | Only in a [whole](../docs/reclaiming.md) snapshot, before its rows: the reclaimed map, and the key at which the snapshot starts. |

A [prepared snapshot](../docs/long-gaps.md) has three more kinds in place of 2 and 3, and goes only over links of version 3. Its parts are 128 KB.

| kind | payload |
|---|---|
| 6 page map | A number, and a map within the snapshot's. There are 64 at most. |
| 7 shard page | The number of an earlier page map, and a page that numbers its clocks by that map. The pages of a shard may share keys. |
| 8 shard end | None. The shard's pages can now be merged. |

A page is packed with a block's column codings. The receiver checks every key, name and value, and that every tag is within the map.

| columns, in order | what is stored |
|---|---|
| clocks | Only those that are not heads of the map. The heads are numbered first, by falling tick. |
| keys | Text, and then each key's count of entries. Tombstones that differ only in their field count as one, and come newest first, so that each remover is mostly the tag before. |
| shapes | A list of kinds with their names, and each entry's place in it. |
| tags, for each kind of entry and for removers | A code: *far*, *near* the last tag of one of 16 recent clocks, or a *repeat* of one of the row's earlier tags. Then the near ones' steps in ticks and milliseconds, the far ones' clocks, ticks and milliseconds, and the stamps' counters. |
| values, for each name | Text. An empty value is none. |

## Prepared snapshots (version 1)

A depot keeps them in `store/prepared/`. It is a cache: any of it may be deleted, and whatever fails its checksum is made again from the store. Backups leave it out,
and older releases ignore it. Without `index`, the depot forgets when its writes arrived, and prepares only for gaps that start from then on.

| file | what it holds |
|---|---|
| `index` | `format:1`, the checkpoints, the catalog if there is one, and `CRC-32C:4`. It is replaced whole after each step. |
| `pages/ID` | The payloads of shard pages, end to end. A file never changes, and is deleted when no catalog in use refers to it. |
| `flushes/BEFORE-AFTER-N/0` to `N-1` | The rows of a flush that is not yet in a band. `BEFORE` and `AFTER` are digests of the store's maps, so a gap in the chain shows. |

A **checkpoint** is a number, a map (as changes to the one before), the bytes of rows applied so far, and the time. The **catalog** is the checkpoint that it
is complete up to, its highest stamp, and the shards. A **shard** is a range of keys, the checkpoint that it reaches back to, the one at which it was
read from the store, what that cost, and its bands. A **band** is the two checkpoints that it lies between, the one whose map its pages use, the size of its rows,
and its extents. An **extent** is one chunk's payload: `file:8 offset size CRC-32C:4 ends a page:1`.

A flush's file is frames of `size:4 inverted CRC-32C:4 rows`, and ends with an empty frame. A row is `size of key, size of entries, key, entries`.
One with over 512 KB of entries is given none, and is read from the store instead.

## A half-received snapshot

`log/incoming-snapshot` holds what has arrived of a [transfer](../docs/long-gaps.md), as entries of `length:4 CRC-32C:4 bytes`. An entry opens a snapshot
(its id, its map, the map that it leaves out, and what was applied here), or is a chunk, a key that is complete, the end of a pass over the keys, or some blocks of writes.
The first unsound entry ends the file. `store/incoming/` has the sorted files that were made from it so far, to save making them again.
`log/incoming-idle` is `CRC-32C:4 count`, where the count is a varint of the five-minute steps for which the replica has run since anything arrived. It is absent while that is 0.
Any of the four may be deleted while the replica is stopped.

## Indexes (version 1)

`indexes/` has a folder for each [index](../docs/queries.md), named after its collection, its name and a hash of its fields. Older releases ignore it, and one that cannot read it builds it again.

| file | holds | laid out in |
|---|---|---|
| `checkpoint` | the map of the writes that the index reflects, the ranges of keys that are not yet built, each segment with a bitmap of its dead rows, and how far its tombstones reach beyond that map, if they do | `IndexCheckpoint` |
| `*.segment` | a table of rows in order of key, a table of entries in the index's order, and a footer with their block offsets and dictionaries | `IndexSegment`, `BlockTable` |

A row is a record's surviving versions in the indexed fields (`FieldRow`), and an entry is the keys of their values and the row's number (`IndexEntry`). Each block, each footer and the checkpoint has a CRC-32C.

## A backup (version 3)

The line `tideline backup`, then parts, each `length:4 CRC-32:4 bytes`. A checksum covers every part so far. The first part
has the version, the replica's name, the time, its metadata (which names its fleet) and the map of the writes held. Then come
the chunks of a full snapshot, lineage included, an empty part, the outbox's parcels, and another empty part. Version 2 ends after the snapshot.

## Release 0.5.0

These passages were shortened or left out when [the manual's page](../docs/formats.md) was rewritten for release 0.5.0. They keep its thresholds and rare cases, and they supersede the sections above.

In the layouts below, `name:4` is a big-endian field of four bytes, and a number with no size is a base-128 varint. [The glossary](../docs/architecture.md#glossary) defines the terms, and [the journal](formats-in-detail.md) has the fields of the smaller files.

### The data folder (version 4)

| path | holds | if it is lost |
|---|---|---|
| `replica.properties`, `replica.copy` | the folder's version and the replica's name, and a checksummed copy | Each restores the other. |
| `files/` | [files](../docs/formats.md#a-file), and the progress of reclaiming them | Depots supply them, but unsent files are lost. |
| `log/*.log`, `log/*.packed` | the log's segments | The replica is [refilled](../docs/disk-faults.md#the-refill). |
| `log/lineage`, `store/lineage` | every known clock, and a copy | The replica is refilled. |
| `log/open-spans` | which writes the open segment holds | Damage to that segment is harder to recognise. |
| `log/sector-copy*` | the last sector of the open segment and of the lineage | A torn sector cannot be restored. |
| `log/receipts*` | the tags of recent requests that had an `Idempotency-Key`, each in two files, and up to 1.5 MB of copies for each peer in `receipts-of-*`. `receipts-window` is there while the disk [refuses unknown keys](../docs/api.md#retries-on-a-new-disk). | A retry is saved again if only these files are removed. |
| `log/memo`, `log/memo-room` | metadata, including the roster and targets, and spare room to change it on a full disk | The replica holds a roll call. |
| `log/receipts*` | the tags of recent requests that had an `Idempotency-Key`, each in two files, and up to 1.5 MB of copies for each peer in `receipts-of-*` | If no peer gives them back, a retry is saved again. |
| `log/memo`, `log/memo-room` | metadata, including the roster, targets and linked depots, and spare room to change it on a full disk | The replica holds a roll call. |
| `log/restored-level` | a backup's feature level, from the restore until the first start | Peers supply it. |
| `log/place` | its own inode and time of birth, which reveal a copied folder | Copies are harder to recognise. |
| `outbox/owed-*` | what `accept-loss` must remove if writes that it gave up return, twice | Replaced values stay if those writes return. |
| `outbox/far-stamps` | the records that have stamps from far ahead | It is made again from the log or the store. |
| `outbox/signed-maps`, `log/signed-maps` | a train's [signed maps](../docs/protocol.md#signatures), and a copy | Each restores the other, or depots sign them again. |
| `log/incoming-*`, `store/incoming/` | a half-received snapshot | It is fetched again. |
| `log/reclaim`, `log/scrub` | the progress of reclaiming and scrubbing | That work is delayed. |
| `log/reclaim-history` | on a depot, the records in which reclaiming left no trace of some removal | A value that a long-absent train replaced after damage can stay as a conflict. |
| `store/staging/` | files on their way into the store, and recent writes that wait for a flush | A start clears it, and replays the log. |
| `store/ends/` | a copy of each table's footer | It is made again. |
| `store/list-copy` | a copy of the store's `MANIFEST`, for `salvage` | It is made again. |
| `store/prepared/` | a depot's [prepared snapshots](../docs/long-gaps.md#prepared-snapshots) | They are made again. |
| `indexes/` | a folder for each [index](../docs/queries.md) | They are built again. |
| `range-index/` | a depot's [recent log, split by key](../docs/protocol.md#slices) | The log is filtered instead. |
| `salvage/` | damaged logs and stores that were set aside, with marks of what an operator has yet to import or review | Writes that exist nowhere else are lost. |
| `owed/` | values that salvaged writes replaced, to be removed if they ever arrive | Those values can reappear. |
| `imported/` | the tags of the salvaged writes that were imported here | Importing them again saves them twice. |
| `runs`, `own-puts` | where each start began in the log, for the change feed, and the records that were put while restoring | Feeds may have to start again. |
| `rules` | a checksummed copy of each collection's [rules](../docs/rules.md), with the tag of their write | It is written again from the store. |
| `scope` | on a train that has had a [scope](../docs/scopes.md), the ranges that its log was sent | The store says the same. If that is lost too, the scope is fetched again. |
| `log/sparse-scope` | on a scoped train, ranges of which the log's sparse blocks have every write | It is written again at the next start. If the log is set aside first, a depot must supply those blocks. |
| `log.retired/` | the old log, for a moment while a scope changes | The replica holds a roll call. |
| `damage-found` | when a start last repaired damaged data or set it aside | The alerts no longer report that damage. |
| `lock`, `reserve` | a lock against a second process, and spare room for a start | They are made again. |
| `revoked.pem`, `revoked.copy-*` | every revocation list that was accepted, and two copies with room for more on a full disk | Each restores the others, and peers supply them. If they exist but none can be read, the replica does not start. |

### A block (versions 6 to 8)

A block holds up to 65,536 writes in log order, and is the same on disk and on the wire. It needs no schema and no other block. It is closed at 6 MB of ids and values, and split if it packs to over 3 MB, so that it cannot hold up a slow link for long.

The *spans* give each clock's range of ticks, so a sender can choose blocks without decoding them. The *literals* are all the text, in one zstd frame. A block has version 7 only if it changes users or rules. Its header then ends with the last tag of each clock's writes to them.

| columns, in order | what is stored for each write |
|---|---|
| shape | An index into the block's shapes. A shape is a collection, an operation, a merge rule and a list of field names. The rule also says whether a `keep` write is sparing, and whether the write has an author. |
| replaced | The fields and tags of the values that the write removes. If any is a span, the column starts with the number 2³¹, and ends with each span's length. |
| authors | The user's name, or how far back the same writer last used it. An anonymous write has no entry. |

A peer's block is decoded before it is logged. It must match its header, and hold only legal ids, names, stamps and JSON. The decoded size is at most 32 MB, which bounds the memory that a bad block can cost.

#### A sparse block

A scoped train's log also has blocks of version 8. The spans of such a block account for every tick of a stretch of its depot's log, but it has rows only for the writes within the scope. Its header ends with the changes to users and the number of rows, which may be 0. Its clock column is followed by a column that says how many ticks each row skips. It takes one position in the log for each tick, and its rows take the first of those. It is never joined to another block, and never leaves the train.

On the wire it has version 9, and its spans are given as changes to those of the stream's earlier slices. The train writes the header out again, and logs the body as it came.

#### Live blocks on the wire

A depot's live blocks name most of the fleet's writers, so they reach trains as version 11. Its spans are given as changes to a map, which each such block advances. An entry of version 12 sets that map for a train that joins. The train writes the header out again before it checks and logs the block. A hash of the spans shows that both ends had the same map.

#### A trimmed block

A train may be sent a block of which it holds a few writes, usually its own. It logs that as version 10: an ordinary header that names only the missing writes, followed by the whole block as it came. A reader decodes the inner block and leaves out the rest. The train packs such a block again only to pass it on.

### The log (version 1)

| kind | payload |
|---|---|
| 1 head | The version, the number of writes logged before this segment, and the newest map at that point. A scoped train's heads also have the map of the writes that sparse blocks have covered. |
| 4 receipt | Nothing. It is written after each fsync, and overwritten by the next commit. |

The heads are the log's index, so a start reads only the lineage, the heads and the last segment. A full segment is repacked into larger blocks, which compress better, and replaced by an atomic rename.

**Telling a torn write from damage.** Each commit is synced before the next starts, so a power cut can spoil only the last. `syncedThrough` says how much of the file was durable when a frame was written. If a later frame or `open-spans` shows that an unreadable frame had been durable, the log is damaged. Otherwise that commit never finished, and is cut off.

### The outbox (version 1)

Each file has two copies, `NAME.a` and `NAME.b`, except that `signed-maps` has its second copy in `log/`. One is synced before the other is touched.

The file `root` is a single frame, overwritten in place, with a sequence number and named values. The copy with the higher number counts. The values are the feature level, the number of migrations that have run, the progress of any rebuild or [fork](../docs/protocol.md#comparing-writes), the writes whose parcels may have been lost, and the length of each segment, which reveals a loss in both copies.

The other files are segments of about 1 MB, with a frame for each commit. A frame holds items, each with its own length and CRC-32C:

| item | holds |
|---|---|
| 0 head | The version, the highest stamp, and the shown map when the segment began. |
| 1 shown | The highest stamp, and the changes to the shown map. |
| 2 base | A map, as changes from the head's map. |

Flag 1 marks a [blind parcel](../docs/protocol.md#blind-parcels), 2 a parcel with hashes, and 4 one whose needs `accept-loss` has lowered.

### The store (versions 1 to 3)

A *version* is what remains of the fields that one write set. Its kind is 0 for `keep`, 1 for a `latest` patch, and 2 for a `latest` put or delete. If the write was a user's, 8 is added to the kind, and the version has the user's name. A *tombstone* removes one clock's values from a field, up to and including a tick, or from every field if it names none. A version with no field's name says only that the record exists.

A version normally replaces its own clock's earlier values in the fields that it sets. A *sparing* version, of kind 6, is a `keep` version that does not, because one of those values has lost a conflict and must stay. A *span* is a tombstone that removes only the sparing versions' values after a given tick, so the older value survives it. Both need [feature level 2](../docs/upgrades.md#feature-levels).

A *part* holds some changes to a [counter or a set](../docs/counters.md). It is an ordinary value, named `field 00 00 kind id 01`, and [the journal](counters-and-sets.md#what-was-built) lists the kinds. A delete may carry the parts that cancel a counter. A shape that names a part has 8 added to its rule in a block, and 16 to its kind in a snapshot, so that release 0.4.0 refuses it.

RocksDB reads a value into memory whole, so entries that total over 256 KB are stored apart as an *overflow*, in chunks of 32 KB. The row starts with a reference to each overflow.

The key `00` holds the store's version, the map of its writes and their highest stamp. Each ingest replaces it atomically with the rows. The version becomes 2 with the first overflow, and 3 with the first [reclaimed](../docs/reclaiming.md) tombstone. It becomes 5 with the first counter or set, and the key then ends with a filter of the collections and field names that have had any.

### A snapshot (version 5)

| kind | payload |
|---|---|
| 0 start | The highest stamp, and the snapshot's map. |
| 1 clocks | Up to 10,000 clocks, parents first. |
| 2 rows | A *page*: about 4 MB of rows in key order, without the entries that the receiver holds. |
| 3 more of a row | A page whose first row continues from the previous page. |
| 4 part | The first bytes of the next chunk's payload. Parts of 16 to 256 KB limit what a cut link loses. |
| 5 end | Nothing. Without this chunk, the snapshot is not installed. |
| 6, 7, 8 | In a prepared snapshot, a map for numbering clocks, a page that uses that map, and the end of a range of keys. |
| 9 reclaimed | The map of the writes whose tombstones the sender may have dropped. |
| 10 ranges | The ranges of records that it has, unless it has them all. A replica that keeps any others refuses it. |

A page is packed in columns, as a block is. The receiver checks every key, name and value, and that every tag is within the snapshot's map.

### A file

A copy is named `HASH-ROOT-SIZE`, and ends in `.unsent`, `.kept`, `.damaged`, `.cached` or `.partial`. Its folder is named by the first three digits of its hash, which are its *group*. These names are the only index.
A copy holds the file's bytes, and then the SHA-256 of each chunk. The root is the SHA-256 of that list. A chunk's size is the largest power of two within a quarter of the file, from 1 to 256 KiB.

### A backup (versions 3 to 5)

A backup starts with the line `tideline backup`. Parts follow, each `length:4 CRC-32:4 bytes`, and each checksum covers all the parts so far. The first part has the version, the replica's name, the time, its metadata and its map, followed by numbered fields with its revocation lists, its idempotency keys, signed maps and the feature level. The signed maps are those that a train carries, or one that a depot signs for the backup. Then come the chunks of a full snapshot, an empty part, the outbox's parcels, and another empty part. With TLS a train signs the parcels of its own writes, so that a train which is seeded from the backup can deliver them. Version 2 has no parcels. A [scoped](../docs/scopes.md) train's backup has version 5, and one more field with its scope.

A replica that has files writes at least version 4, and sets a flag in field 6. The files come before the parcels. Each is a part with its id, and a part for each chunk. An empty part follows the last file.
