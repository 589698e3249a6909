# N906. `resolve` erases changes that arrived while the user chose

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

While a person chose between two stock-takes, a train's older `$inc` and `$addToSet` arrived. `resolve` succeeded in both clients, and those changes were gone.

## Cause

For a field with conflicts the clients compared only tags. A counter or a set goes by the tag of its newest change, so an older change alters its value and not its tag.

## Mend

Both clients also compare every number and array in the field, shown or conflicting, with what was read. A form may edit an array in place, so the TypeScript client keeps those values as it received them, in a weak map. A copy of a record that has been edited gets 412, unless its ETag still matches.

A hash of the field in the replica's answer would have survived copying. But a new client must be safe at an old replica, so it would have needed this comparison as well.

## Test

`TidelineTest.resolvingReplacesNoChangeToACounterOrASetThatCameLateUnderTheSameTag`, and its twin in `client-js/test/errors.test.ts`.

## Cost

The TypeScript client keeps a copy of the numbers and arrays in conflicting fields for as long as the record is in use.
