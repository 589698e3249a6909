# N10. The Java client reads a value that does not fit as another value

Status: mended

Scripts: none

## How it showed

A model testing d8a37b6d found it. The client read 200 as the byte -56, 2.7 as the `BigInteger` 2, 1e60 as an infinite float, and 2 as true.

## Cause

Jackson converts between scalars by default, takes bytes up to 255, and checks no float's range. The client guarded only the whole-number primitives against fractions.

## Mend

`Json.as` turns Jackson's conversions between scalars off, and `ExactNumbers` checks bytes, `BigInteger`s, floats and doubles. A number too small to be told from zero is refused too.

## Test

`JsonTest.aValueThatDoesNotFitIsNotReadAsAnother`. The finder's script passes.

## Cost

The number 1 is no longer read as true, nor text as a byte. Such a record throws `MistypedRecordException`.

## A bug that the mend caused

At first no text was read as a number. A tester found that a class which writes its numbers as text could then not read its own records. Text is converted again, and `JsonTest.aClassThatWritesItsNumbersAsText…` shows it.
