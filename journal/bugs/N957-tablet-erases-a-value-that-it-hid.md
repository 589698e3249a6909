# N957. A tablet erases a value that its own edit hid

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

An uncertain edit showed "fixed" over "unsafe". Another crew reported "unsafe" anew, and the user's next edit erased that report.

## Cause

The tablet decided by comparing values whether something new was hidden.

## Mend

A pending value is its field's only name, so nothing behind it is named. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
