# N424. The crews' page rounds a large integer when it settles a conflict

Status: mended

Found by: a model that tested bdba4b5a, as a lead. Another model reproduced it with the tests below.

## How it showed

The page read 9007199254740993, and wrote back 9007199254740992.

## Cause

`JSON.parse` rounds integers beyond 2^53.

## Fix

The page keeps such a number as raw JSON. In a browser that cannot, it refuses to write the number. Decimals with more digits than a double holds are still rounded.

## Test

The two tests about integers in `client-js/test/pages.test.ts`. They run the page's calls in Node.

## Cost

A number beyond 2^53 cannot be typed into the page.
