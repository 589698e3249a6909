# C20. One flipped bit prevents every start

Status: mended

Scripts: `damaged-store-block-prevents-every-start`

## How it showed

One flipped bit prevents every start. `damaged-store-block-prevents-every-start`. `IndexSet` reads the store outside the loop that mends it.

## Cause

`IndexSet` read the definitions as the server started, outside the loop that mends damage.

## Mend

It goes on with the definitions that it had, none at a start, and queries scan. The list of indexes gets 503 until they can be read, and that has the store replaced as in W2.

## Test

`StoreFaultTest.aBadBlockWhereTheIndexesAreDefinedPreventsNoStart` failed without the mend. The script passes, also with `--control`.

## Attack

Reran the script, and read the change. Nothing was found.

## Cost

The indexes are built again after such a start.
