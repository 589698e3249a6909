# N977. One edit becomes two lines, which rules and limits refuse

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

An update with `$set` and `$inc` got 422 under a schema, 409 in an append-only collection, and 413 in a batch of 5,001 records.

## Cause

Only a patch could take `replaces`, so the tablet sent a patch and an update.

## Mend

An update takes `replaces`, and the tablet counts lines before it queues a batch. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).

## What is left

A replica of 0.5.0 cannot be told this, and behaves as before.
