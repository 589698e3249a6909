# N991. An import on a scoped train succeeds, and replaces nothing outside the scope

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A corrected register of 30 assets was imported on a train that held 10. It said `imported 30 writes`, but the other 20 kept their dropped columns and got conflicts.

## Cause

A put outside the scope is saved as concurrent with all of the record's values. The import did not know the scope.

## Mend

`GET /v1/me` now lists in `held` what the replica holds of the caller's ranges, since a user may not read the status. `ImportCheck` refuses a record outside them, before anything of another program's file is saved, and at that line of an export. A batch line with an `op` keeps its meaning. `ImportAtReplicaTest` has all three.

Saving such records with `merge=latest` would replace them, but would also erase concurrent edits that an import elsewhere keeps.

## What is left

A replica of 0.5.0 does not give `held`, so an import there behaves as before.
