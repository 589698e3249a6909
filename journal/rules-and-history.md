# Rules and history

## The problem

In a trial application, `severity:"banana"` was saved, anybody could delete a signed inspection, and nobody could say who had changed a defect once the log had been truncated.

## Rules

| question | chosen | rejected, and why |
|---|---|---|
| Where rules live | One record for each collection, among [the users' records](users.md). It inherits their five guards against a stolen train, their place in every scope, and the refusal of old replicas. | A collection of their own would need each of those again. |
| Where a write is checked | On the request's thread, while it has the turn of its records. | On the commit lane, one slow schema would hold up every write. With no turns, two decrements could each pass `minimum: 0`. The price is that one record with a schema takes one write for each fsync. |
| The record as a write would leave it | The edit is tried on a copy, by the code that makes and merges writes. | Laying a patch over the body would be cheaper, but is wrong for counters, sets and `replaces`, where a removal can uncover a conflicting value. A plain put needs no copy. |
| An append-only record that has not arrived yet | A write that finds no record is saved as `keep`, and replaces nothing. | A condition that the record is absent protects only this replica's copy. A `latest` delete in a tunnel would still hide the signed record everywhere. We first saved such a delete as one that removes nothing, but the history then showed a delete of a record that stood, so every delete is refused. |
| Bounding a schema | networknt's validator with no loader, RE2's patterns, and a look at the time at each keyword. A check that passes 20 ms starts again on its own thread, with 3 s of processor time. | Counting steps misses that one `enum` may hash a megabyte. Wall time alone would refuse valid writes on a busy machine, and a tablet would set them aside. |

Fifty definitions that each refer twice to the next take 2^50 steps with no pattern at all, and `multipleOf` divides 1e999999999 within one keyword. `RulesTest` has both.

## History

An entry is a record in `_history`, written one tick before its write. Nothing in the protocol knows of it, except that a scoped train's greeting may now be twice as long.

| question | chosen | rejected, and why |
|---|---|---|
| Its shape | One record for each entry, whose id starts with the record's. A range of records is then a range of entries, and a page is a seek. | One record with a field or a conflict for each write would be read whole for every page, and the second also for every write. |
| Ids of 256 bytes | A long id is cut and hashed. A scope's prefixes are cut to 32 characters, so a train may hold a few neighbours' entries, which it never shows. | Longer keys would change blocks and snapshots. |
| Its order | The commit puts the entry's stamp and tag into its id. | A time chosen before the commit could order two replicas' writes against their `written_at_millis`, and would need a turn on the record. |
| Files | Their references keep no bytes. | Otherwise no photo in such a collection could ever be reclaimed. |

[The benchmarks](../BENCHMARKS.md#rules-and-history) have the figures. We feared that ids with 35 hexadecimal digits would dominate the log, but an entry adds under 5 bytes to it in large batches, and 54 to the store. Commits of single writes were not measured. A patch under a schema costs about 60 µs more than a plain one, against 7 for a put. We did not profile that, but it merges its record several times.
A write to a collection without rules costs two volatile reads, and a look in a map if any other collection has rules. That was not timed.

## What remains

- A replica with a new disk knows no rules, so an anonymous token's writes there have no check and no entry.
- An erasure does not reach entries that have yet to arrive.
