# W53. The Java client sends an infinity as text

Status: mended

Found by: the tester of the clients and the API.

Scripts: `java-query-for-less-than-infinity-finds-nothing`

## How it showed

A count of `{"wear": {"$gte": 300, "$lt": Double.POSITIVE_INFINITY}}` was 0 where two records matched, and a `Pattern` in a selector found nothing. A patch with NaN replaced a number with the text `"NaN"`.

## Cause

Jackson writes such numbers, and patterns, as strings. L9 and L22 had mended only the TypeScript client.

## Mend

`Json.of` refuses a number that is not finite, wherever it lies, and `Query.where` also refuses a `Pattern`. A record may still hold a pattern, which reads back as it was.

## Test

Both tests of `JsonTest` failed without the mend. The script passes.

## Attack

A tester tried 27 values and 8 selectors, and every NaN, infinity and nested pattern was refused. But `resolve` now threw if another field of the record read as NaN, and `Json.of` did not give its buffers back.
Both are mended (`TidelineTest.aRecordWithAFieldThatReadsAsNanCanStillBeResolved`).

## Cost

Java code that saved NaN, and read it back as a double, now gets an `IllegalArgumentException`.
