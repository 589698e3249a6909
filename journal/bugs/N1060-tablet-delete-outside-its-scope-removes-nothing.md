# N1060. A tablet's delete outside its scope removes nothing

Status: mended

Found by: a model tester, by reading df9984c0.

## How it showed

A tablet took the delete of a record outside its scope, or of one that it had yet to fetch. The delete left the queue as delivered, and the record stood.

## Cause

A delete removes only the values that it names, and the tablet knew of none.

## Mend

Such a delete throws a 421 or a 503, as a read does. A record that the tablet itself wrote can still be deleted. The test is in `offline-names.test.ts`.

## What is left

A patch that removes a field of such a record is still taken, and removes nothing. Refusing it would also refuse a form that makes a new record with an empty field.
