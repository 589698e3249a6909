# W58. The status page drops a condition whose key comes twice

Status: mended

Found by: the tester of the clients and the API, by reading.

Scripts: none

## How it showed

The selector `{"wear":{"$gte":4},"wear":{"$lt":9}}` in the query box listed a record whose wear is 3. The API refuses that selector.

## Cause

The page parsed the text, and sent what came of that. A browser keeps only the last of a key that comes twice.

## Mend

The page checks that the text is JSON, and sends it as it was typed. It then shows the API's refusal.

## Test

`PageIT.aSelectorThatHasAKeyTwice…` fails without the mend.

## Attack

A tester only read it: the text is parsed before it is spliced in, so it cannot break out. Nobody but the author has run it.

## Cost

None.
