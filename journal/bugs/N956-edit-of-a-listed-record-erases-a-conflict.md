# N956. An edit of a listed record erases a conflict

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A record from a query with `fields` was given as `seen` to a patch of another field. That field's conflicting value was erased.

## Cause

The conflicts to spare were read from `seen.conflicts`, which the query had projected away.

## Mend

The basis has each field's conflicts, and is never projected. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
