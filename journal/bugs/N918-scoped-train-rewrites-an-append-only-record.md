# N918. A put outside the scope changes an append-only record

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A scoped train that was `current` took a put to a signed record outside its scope, which the depot refused with 409. Every replica then showed the train's values as the body, and its new fields had no conflict to mark them.

## Cause

Every put was let through outside the scope, since a schema can judge it alone. The append-only check then looked in a store that could not have the record, and took that for absence.

## Mend

`RecordNeeds` answers 421 to any write to an append-only collection outside the scope, and 503 in a range that has yet to be fetched. `UnheldRecordsTest` has the rows. [The decision](../not-held-is-not-absent.md) has the options.

The price is that a diverted crew cannot add to an append-only collection outside its train's scope. Keeping both values, as in a tunnel, is what the train did before. But a tunnel ends, whereas this train could change the same record again and again, and never learn that it exists.
