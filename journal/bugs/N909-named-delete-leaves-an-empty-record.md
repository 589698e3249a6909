# N909. A delete that names every tag leaves an empty record

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A counter was set, and some field was then removed. A delete whose `replaces` had all of the record's tags left `{}`, however often it was repeated.

## Cause

A claim that a record exists goes only with all that its clock wrote before it. The mark that cancelled the counter was older, and a named delete never removed such a mark.

## Mend

A named delete repeats the lasting marks under its own tag, as a plain one does. Giving a claim a tombstone of its own would have needed a new format. The delete grows by one mark for each source of a counter. The test is in `ReplacesTest`.
