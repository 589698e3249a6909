# C52. `import` refuses a record of many nulls

Status: mended

Found by: the tester of the operator's tools.

Scripts: none

## How it showed

A record with over 1 MiB of null fields could be exported, but `import` stopped at it with an error.

## Cause

A large record is cut into a put and patches, and only the put could hold nulls. Since L24 a patch can too, so such records can now be made.

## Mend

The later parts name their nulls, and the refusal is gone.

## Test

`TidelineTest.aPutWithMoreNullsThanOneWriteTakesKeepsThemAll` failed without the mend. The tester's export of odd records now imports whole.

## Attack

A tester imported, exported and again imported three records of up to 300,000 nulls, and found nothing.

## Cost

None.
