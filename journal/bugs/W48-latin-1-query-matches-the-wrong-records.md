# W48. A query in Latin-1 matches the wrong records

Status: mended

Found by: the tester of the clients and the API.

Scripts: `latin-1-query-matches-the-wrong-records`

## How it showed

A query for `Zürich` that was sent in Latin-1, as Python's `http.client` sends a string, got 200 and a count of 0, and `$ne` found that record. An index was saved on a spoilt name. A write with the same bytes gets 400.

## Cause

With its table of names turned off, Jackson reads bytes through a reader that puts U+FFFD for the bad ones, so the refusal in `InputNode.parse` was never reached.

## Mend

`InputNode.parse` first checks the bytes, as writes do.

## Test

`SelectorTest.aQueryThatIsNotUtf8IsToldWhere` failed without the mend. The script passes.

## Attack

A tester sent Latin-1, surrogates and overlong forms, and each got 400.

## Cost

None.
