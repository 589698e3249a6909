# N959. A tablet's pull removes an addition that it never saw

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A member was added anew while the tablet was away, and its queued `$pull` removed that addition too.

## Cause

An update's line could not take `replaces`.

## Mend

It can now, and then pulls only from the additions and arrays that it names. `ReplacesTest` has the replica's half. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).

## What is left

A replica of 0.5.0 cannot be told this, and behaves as before.
