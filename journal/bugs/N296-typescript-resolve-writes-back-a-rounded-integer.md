# N296. TypeScript's `resolve` writes back a rounded integer

Status: mended

Found by: a model that read the code. Another model reproduced it with the test below.

## How it showed

Choosing 9007199254740993 saved 9007199254740992. `choices` also took those two for one value.

## Cause

`JSON.parse` rounds integers beyond 2^53, and Node 20 has no way to keep their text.

## Fix

`resolve` looks at the text of the record that it reads anyway, and throws if the choice holds a number that was rounded from an integer there. `choices` never takes two values with such integers for the same. Decimals with more digits than a double holds are still rounded.

## Test

"resolving writes back no integer that was rounded when it was read", in `client-js/test/errors.test.ts`.

## Cost

Such a value must be chosen on the status page, with the commands or in Java. Two equal large integers are offered as two choices.
