# N904. A create-only put overwrites a record

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A delete with stale `replaces` rightly left its record. A put with `If-None-Match: *` in the same commit then got 200 and replaced the record's value. `If-Match` wrongly got 412 in the same place.

## Cause

`Preconditions` assumed that a delete leaves no record, and that every other edit changes the ETag. `replaces` had made both false.

## Mend

`EditedRecord` still takes the short way where it is certain: after a plain delete, and after an edit that sets a value. After an edit that only removes, it tries the commit's edits on a `TrialRecord`, which has moved from the rules to `record`. The copies that one request looks at count against `conditional_record_bytes`.

Ending the commit before such a request would not have helped two lines of one batch. Trying every edit out would have copied a contended record for each of its writers.

## Test

`ReplacesTest.aConditionSeesWhatAnEarlierRemovalInItsCommitHasLeft`.

## Cost

One copy of the record for a condition that follows a removal in the same commit, and none otherwise.
