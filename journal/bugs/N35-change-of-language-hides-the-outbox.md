# N35. A change of the JVM's language hides the outbox

Status: mended

Found by: a model testing d8a37b6d.

## How it showed

A train ran in Arabic, saved a write that only one depot got, and restarted in English. It ignored its outbox without a word, so the second depot never got the write.

## Cause

`MirroredFile.nameOf` formatted a segment's number in the digits of the default locale. `Quarantine` and the names of a snapshot's staged files had the same mistake.

## Mend

The command sets the root locale for all formatting before it does anything else, and `nameOf` names that locale itself. When an outbox opens, it renames any segment whose name has other digits, unless the new name is taken.

## Test

`OutboxTest.parcelsOutliveAChangeOfLanguage` and `segmentsThatAnEarlierBuildNamedInArabicDigitsAreFound` failed without the mend. The tester's case passes on real processes. The other two kinds of name have no test of their own.

## Cost

`verify` and `salvage` open the outbox too, so they also rename such segments.
