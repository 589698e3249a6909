# N908. A restoring replica confirms a delete by tags, and the record returns

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A client read a record with its tags, and its train's disk was then replaced. The train answered 200 to a delete and to a patch with `replaces`. After the catch-up the record was back, and the replaced value was a conflict.

## Cause

Only a condition counted as needing the record while restoring. A tag that the store did not show was passed over.

## Mend

`RecordNeeds` answers 503 while restoring if `replaces` or `resolves` names a write that the store does not show, unless the call has `allow_partial`. A write that names only what has arrived, such as the client's own earlier edits there, is still saved. `UnheldRecordsTest` has both kinds. [The decision](../not-held-is-not-absent.md) has the options.
