# W36. A class that ignores case misses the other case of some letters

Status: mended

Scripts: none

## How it showed

The tester of the clients and the API found it. With the option `i`, a class of a `$regex` did not match the other case of 440 letters, of Osage, Adlam and other scripts. Nor did single letters as alternatives.

## Cause

RE2/J folds a class only up to U+1044F, where its tables end, and makes a class of alternatives that are single letters.

## Mend

Such alternatives are kept apart, as in [W25](W25-regex-alternatives-share-one-case.md). A class with such a letter gets 400 if the pattern ignores case, and the answer says how to write it instead.
Named classes such as `\pL` still go by the library's tables, which lack those scripts. [queries.md](../../docs/queries.md#patterns) says so.

## Test

`RegexTest.aLetterThatAClassWouldNotFold…` failed without the refusal.

## Attack

A tester asked for both letters of about 1,400 pairs, in nine forms. The 440 new letters got 400 in a class, and every other answer was right.

## Cost

That refusal.
