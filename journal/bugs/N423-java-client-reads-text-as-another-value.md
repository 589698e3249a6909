# N423. The Java client reads some texts as other values

Status: mended

Found by: a model that tested bdba4b5a, as a lead. Another model reproduced it with the tests below.

## How it showed

The text "1e60" was read as an infinite `Float`, and "2026-02-30" as a `Date` in March. A map with `Integer` keys kept only one value for the keys "1" and "01".

## Cause

Jackson parses such texts itself, so `ExactNumbers` never saw them, and its dates are lenient by default.

## Fix

`ExactTexts` refuses a number in text that its type cannot hold, and two keys that are the same number. Dates are read strictly.

## Test

`JsonTest.aNumberInTextMustFitToo`, `twoKeysAreNotReadAsOne` and `aDayThatDoesNotExistIsNotReadAsAnother`.

## Cost

Such a record now counts as mistyped. Keys that are not numbers, such as two spellings of one UUID, are not compared.

## A tester's attempt

A `Calendar` or `Timestamp` with a pattern of its own still read 30 February, which is mended (`JsonTest.norInAFieldWithAPatternOfItsOwn`). A `Date` now also refuses `24:00:00` and a leap second. A map's `Float` key of `1e60` was once seen to read as infinity, which has not been mended.
