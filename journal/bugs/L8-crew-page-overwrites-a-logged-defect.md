# L8. The crews' page overwrites a logged defect

Status: mended

Scripts: `crew-page-overwrites-a-logged-defect`

## How it showed

The crews' page overwrites a logged defect. `crew-page-overwrites-a-logged-defect`
After a stall, "Weeds" replaces "Broken rail", since `crew.js` keeps its id until it gets an answer. Trap: a new id for every press duplicates defects, and taking 412 for success drops one.

## Cause

As above, from reading the source at 0b2edc2.

## Mend

The page keeps an id for each set of entries whose answer is outstanding, and puts with `if_none_match`. Another defect gets another id. The same one, pressed again, meets 412, which only its own earlier press can have caused.
That counts as saved only while the record is still open and as it was entered. Otherwise it is logged anew: the attacker had a defect dropped that was fixed and came back.
The form is cleared only if it still holds what was saved.

The suspicion about `severityOf` was right: a value such as `{"toString":0}` threw. The page now prints any value as JSON, and rates anything that is no number as 0.

## Test

`CrewPageIT.aDefectWhoseAnswerWasLost…` and `aRecordOfOddValuesDoesNotBlankTheList`. The script passes.
The tests of the first mend were run on the code from before it, and failed.

## Attack

In Chromium, a defect whose answer was lost was marked fixed, and logged again in the same words. The page took the 412 for success, and dropped it. That was mended and rechecked.

A later attack: Only read, and its script was run with `control`, and passed. Nothing was found.

## Cost

A defect that is corrected, and sent again after a lost answer, is listed twice.
