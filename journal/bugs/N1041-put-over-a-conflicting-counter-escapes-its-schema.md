# N1041. A put over a conflicting counter escapes its schema

Status: mended

Found by: a model tester, who tried the fixes of 0.5.1.

## How it showed

Under `maximum: 100`, a put of 50 got 200 and left 140, where the same patch got 422. A counter of 90 stood as a conflict in that field. No release had the bug.

## Cause

Since [N905](N905-update-erases-a-conflicting-set.md), a `keep` put leaves a conflicting counter or set, which then applies to the new value. The schema still judged a put by its own body.

## Mend

Such a put is tried out on its record if the collection may have counters or sets, and the record has a conflict. `RulesTest` shows it. In such a collection each `keep` put under a schema now reads its record once more.
