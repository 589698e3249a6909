# N935. A small patch of large sets gets 500

Status: mended

Found by: a model tester, on df9984c0.

Scripts: none

## How it showed

A patch of under 1 KB that emptied three sets, each with a long name and 45,000 members, got 500.

## Cause

The write names each member that it removes, and was larger than a block.

## Mend

That of [N934](N934-record-with-many-counters-cannot-be-deleted.md). The patch is saved, as several writes.

## Test

`ManyPartsTest.aSetWithMoreElementsThanFitABlockIsEmptied`.

## Cost

As for N934.
