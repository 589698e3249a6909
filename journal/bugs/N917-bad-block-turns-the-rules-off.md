# N917. One bad block and a restart turn the rules off

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

One bit was flipped in the block of a train's store that held the rules. After its next start, in a tunnel, the train deleted an append-only record with no history, and saved a put that broke the schema.

## Cause

`RuleDirectory` fell back on the rules that it had last read, and after a start it had read none.

## Mend

It starts from the copy that [N916](N916-widening-train-forgets-its-rules.md) added. With neither the copy nor the block, writes get 503. The column `DAMAGED_RULES` of `UnheldRecordsTest` fails without this.

Refusing whenever the block is bad would have been simpler, but one bit would then stop all of a train's writes for a whole tunnel, even in a fleet without rules.

## What is left

A rule that arrives while that block is bad takes effect only once the store has been rebuilt. The link that brought it also starts that rebuild.
