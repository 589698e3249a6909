# N962. A tablet's delete removes nothing after a resync

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A delete rightly waited at the depot for a record that only a train had. After `resync()`, or a change of scope, it went and removed nothing.

## Cause

The tablet took a value for lost once the replica was not behind the copy's checkpoint, which had just been cleared. A replica also reset another scope's checkpoint without waiting for it.

## Mend

A removal goes only when each tag is `shown` or `given_up`. A sync waits for its checkpoint before it resets for another scope, which `DeliveriesTest` checks. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
