# N295. A `Stored` that was serialised cannot be resolved

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

`resolve` threw a `NullPointerException` for a record without conflicts that had been written as JSON and read back.

## Cause

Empty `winners` are left out, and came back as null. `wholeBody` is left out too, so a field with members that the class lacks would have seemed changed.

## Fix

Missing `winners` are read as empty, and a record whose ETag is the same counts as unchanged. Serialising `wholeBody` was rejected, because that would disclose members which a class leaves out on purpose. So if the ETag is missing or differs, such a field is still refused with 412, and the caller reads the record again.

## Test

`TidelineTest.aRecordThatWasKeptAsJsonCanStillBeResolved`.

## Cost

None.
