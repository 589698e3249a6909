# L9. `ifUnchanged(record.etag())` makes no condition

Status: open

Scripts: `java-condition-vanishes-without-an-etag`

## How it showed

`ifUnchanged(record.etag())` makes no condition for a record from a query or scan. `java-condition-vanishes-without-an-etag`
Refuse a null. By the code, `ifMatch: undefined` does the same in TypeScript.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

Not tried yet.

## Test

None yet but its scripts.

## Attack

None yet.

## Cost

None yet.
