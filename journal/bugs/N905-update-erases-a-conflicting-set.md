# N905. A new value erases a counter or a set that was a conflict

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A train's `$addToSet` and `$inc` stood as conflicts beneath a concurrent `null`. The clients' `update`, which shows only the body, set those fields, and the train's changes were gone everywhere. The same values stayed as conflicts if the train had written them with a patch.

## Cause

Two rules disagreed. A new value replaces only the value that is shown, but `FieldUpdater` cancelled all of a field's parts, also those that were not in that value.

## Mend

A `keep` write of a value leaves the parts that make up a conflict, unless `resolves` names that conflict's tag. If the new value has their type, they apply to it, just as if they had arrived after it. A put removes whatever it does not name, so the expanded edit tells `LiveValueIndex` which parts to leave.

Other options:

- The clients could have refused with 409. That would have left old clients and plain HTTP as they were, and the API's rule with an exception.
- A put could have repeated the parts as its own. A concurrent pull would then have missed the copy.

## Test

Two parameterised tests in `UpdateRulesTest`. Its test of type clashes had ended the conflict by setting the field, and now resolves it.

## Cost

A program that ended such a conflict by setting the field must name the tag in `resolves`. Setting a counter that has no plain value adds up its totals once more.

## What is left

A blind write, which a damaged replica saves without reading, still cancels every part that its replica had held in a field that it sets.
