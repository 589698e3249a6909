# N411. A saved write is called refused on a new disk

Status: mended

Scripts: none

Found by: a model that tested bdba4b5a, on real processes.

## How it showed

A wiped train had its keys back and was still being refilled. It answered a retry with 503, and the client reported that nothing had been saved, although the first attempt had been.

## Cause

`Tideline-Keys-Kept-Millis` ignored the keys that peers had given back.

## Mend

It is 0 for such a key too, so both clients throw `NoAnswer`.

## Test

`KeyedRetriesTest.aRefusalVouchesForNothingIfAPeerHasGivenItsKeyBack` fails without the mend. The finder's script passes.

## Cost

None.
