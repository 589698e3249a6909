# N955. A tablet cancels increments that it never saw

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Offline, a tablet added to a counter and then set it. Another client of the same train added 10 meanwhile, and the 10 vanished.

## Cause

A train keeps one total under its last increment's tag. The tablet named its own increment, which had just been saved on top of the unseen ones.

## Mend

The line says how many increments were seen, and `SeenIncrements` cancels a total only if the counts add up. Otherwise the counter shows two sums. `ReplacesTest` has the replica's half. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).

Our first fix trusted a total whose count the copy did not know. A model tester showed that this kept the bug for every copy and queue that 0.5.0 had stored. An unknown count now stands for one increment, so such a counter shows two sums unless that adds up.

## What is left

A replica of 0.5.0 cannot be told this, and behaves as before.
