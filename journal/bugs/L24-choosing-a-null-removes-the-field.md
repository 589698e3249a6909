# L24. Choosing a conflicting value of `null` removes the field

Status: mended

Found by: a tester, by reading. A developer then reproduced it.

Scripts: none

## How it showed

One replica put `{"crew":null}` and another set `crew` to `"north"`. Whoever then chose the `null`, on the status page, on the crews' page or with either client's `resolve`, was left with no `crew` at all.

## Cause

In a put `null` is a value, but a choice is a patch, where it removes the field. No edit could set one field to `null`. A put in its place would have written every other field again.

## Mend

A batch line may list, in `nulls`, the fields of its patch whose `null` is a value. The log and the store always allowed such a write, so no format changes. Both pages use it, and so does `resolve` if `null` is one of the field's values. Any other `null` still removes the field.
The change feed and `tideline salvage` give `nulls` for such a patch, and `tideline import` takes it.

## Test

`PageIT.aNullThatIsChosen…`, `CrewPageIT.aNullThatIsChosen…`, `TidelineTest.choosingNull…` and "a null that is chosen" in `client-js` all failed without the mend. `ChangeFeedsTest.aPatchThatSetsANull…` holds the API.

## Attack

A tester named the two costs below, and reported no fault.

## Cost

A replica of an earlier release refuses such a choice with 400, and its feed shows one that was made elsewhere as if it were a removal. The Java records `Edit` and `ChangeFeed.Change` have one more component.
