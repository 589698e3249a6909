# N1. A keyed retry is saved twice if its JSON is in another order

Status: mended

Scripts: none

## How it showed

A model testing d8a37b6d found it. A Java program patched a record with `Map.of(…)` under an idempotency key, restarted, and repeated the call. The retry was saved again, over somebody's newer value.

## Cause

A request was known by a hash of its JSON as it was spelled, and `Map.of` changes its order between JVMs. W26 had fixed the same mistake for ETags alone.

## Mend

`RequestIdentity` sorts the fields and the tags in `resolves`, and `CanonicalJson` takes order, spacing and escapes out of each value at any depth. The fix is in the replica, so it serves every client. Numbers count as they are written, because they are stored so.

A receipt of d8a37b6d has only the old hash. Looking that up too would still miss a retry that crosses the upgrade in another spelling. So `EarlierReceipts` also compares the retry with the logged writes that such a receipt names.
That has two limits, which end when the old receipts give way. If the log has dropped those writes, only the same spelling is recognised. And a write does not record its condition or its `resolves`, so a request that differs only in those, under an old receipt's key, counts as a retry.

## Test

`KeyedRetriesTest.inAnotherOrderAndSpacing` and `afterAnUpgrade…`. `RepeatedWritesTest` lists what does and does not count as a difference. The finder's script passes.

## Cost

A keyed request's values are scanned once more. A receipt is one byte longer.
