# N958. One tab erases another's edit unseen

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Offline, two tabs saved clashing values. The tablet showed only the second, and the next edit erased the first.

## Cause

A basis named all the tablet's earlier edits of a record, whether or not they were shown.

## Mend

A pending value is its field's only name, so the first value arrives as a conflict. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
