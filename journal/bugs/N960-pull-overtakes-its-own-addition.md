# N960. A tablet's pull overtakes its own addition

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

An addition was delivered at the depot. Its pull went to a train in a tunnel, removed nothing, and the member stood everywhere.

## Cause

A pull named none of the tablet's earlier edits, so it waited for nothing.

## Mend

A pull names the edits that its field shows, and waits until the replica shows them. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
