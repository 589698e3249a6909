# L9. `ifUnchanged(record.etag())` makes no condition

Status: mended

Scripts: `java-condition-vanishes-without-an-etag`

## How it showed

`ifUnchanged(record.etag())` makes no condition for a record from a query or scan. `java-condition-vanishes-without-an-etag`
Refuse a null. By the code, `ifMatch: undefined` does the same in TypeScript.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

`Edit.ifUnchanged` refuses null, and an edit refuses a second condition, which used to replace the first. TypeScript refuses `ifMatch: undefined`, options that it does not know, and `NaN`, which JSON turned into a null that removed the field.
Java no longer turns half of a surrogate pair in an id into `?`.

## Test

`TidelineTest.noConditionIsDropped`, and "a write that would lose its condition" in `client-js`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

An empty `If-Match`, an empty `--if-match` and a repeated key were all refused. But `"if_match":null` in a batch made no condition, and overwrote the record. That was mended and rechecked, and the commands of 0b2edc2 still write. The clients' own checks were only read.
Later, a condition on an index and `"op":null` in an import were found to be dropped too, and are now refused (`ConditionalWritesTest.aConditionOnAnIndex…`, `CommandLineIT`).
`If-Unmodified-Since` and the body of a delete are still ignored: RFC 9110 asks that of the first where there is no date of change, and gives the second no meaning.

A later attack: Over fifty odd conditions, headers and lines were sent over HTTP and through the commands. The calls for indexes ignored `If-Match` and `If-None-Match`, which was mended and rechecked. `If-Unmodified-Since` and the body of a delete are still ignored, on purpose. The script passes with `control`.

## Cost

TypeScript callers who meant `ifMatch: undefined` as no condition must leave it out.
