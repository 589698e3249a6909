# N412. `resolve` erases members that a query left out

Status: mended

Scripts: none

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

A query with `fields` of `site.km` showed only that member of each conflicting value. `resolve` with one of those values succeeded, and erased the other members of both.

## Cause

Both clients compared only tags to decide that the caller had seen a value.

## Mend

Both refuse with 412 if a value of the field has a part that the listed record lacks. TypeScript ignores other differences, because a form may edit a value in place before it resolves with it. A typed Java record that has been serialised has lost its JSON, so only its conflicting values are compared.

## Test

`TidelineTest.resolvingReplacesNoMemberThatAQueryLeftOut` and its twin in `errors.test.ts` fail without the mend. The finder's script passes.

## Cost

A program that resolves from such a query must read the record whole first.
