# W51. A TypeScript read ignores a misspelt wait

Status: mended

Found by: the tester of the clients and the API, by reading. A test then showed it.

Scripts: none

## How it showed

`get(id, { wait_for: tag })`, spelt as in the HTTP API, did not wait, and so could miss that write. A feed whose `from` was misspelt began from now.

## Cause

Only writes checked their options, and the compiler does not see plain JavaScript.

## Mend

Reads, feeds and live queries check theirs too, and throw before anything is sent.

## Test

"a read whose wait is misspelt…", in `errors.test.ts`, failed without the mend.

## Attack

A tester tried all nine reading calls, and each refused a misspelt wait.

## Cost

A program that passes one object of options to calls that take different ones now gets an error.
