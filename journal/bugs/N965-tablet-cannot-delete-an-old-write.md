# N965. A tablet cannot delete what it wrote 2,000 edits ago

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A put, 2,100 other edits and a delete with no read between left the record standing.

## Cause

The finished put had been purged with its tag, and the delete passed over it in silence.

## Mend

A tab keeps purged edits in memory, and stores one again when an edit names it. A version that names an edit which the tab never knew is refused with a `RangeError`. That costs a few hundred bytes for each edit until the tab is closed. The test is in `offline-names.test.ts`, and the options and costs are in [the decision](../tablet-names.md).
