# N964. A tablet's delete leaves members of a set

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

After more than 100 unsent additions, a delete left the older members.

## Cause

An edit named only the last 100 edits of a field, although additions do not replace each other.

## Mend

The cap is gone. An addition stores no earlier edits, so that a queue of them does not grow with the square of its length. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
