# N921. A bound that cannot be decoded gets a part for the whole

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

For an upper bound on `_id` that ended in half a surrogate pair, a scoped train counted 1 with status 200 where the depot counted 3. A user with ranges would likewise have got a part in place of 403.

## Cause

`CollectionScan.staysWithin` took any bound that it could not decode for the empty string. That is safe for a lower bound, but it put an upper one inside every range.

## Mend

Such an upper bound counts as the last id, as it already did for the scan itself. `ScopedReplicaTest` tries both bounds. A query whose only upper bound is of this kind now needs `within=scope`, even if it would have stayed inside.
