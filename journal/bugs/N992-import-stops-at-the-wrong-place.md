# N992. An import under a schema stops 2,000 lines early, and names no line

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Line 7,001 of 8,000 broke the schema. The import saved 5,000 lines, named only the range from 5,001 to 8,000, and printed a `--skip` that failed in the same way.

## Cause

The import saves the lines before the one that a refusal names, but only the parser's refusals named a line.

## Mend

A refusal by a rule carries its edit's place (`RefusedEdit`), and `BatchPlaces` words it as the parser does. The check goes record by record, so it now carries on far enough to name the first such line. `RulesTest` and `ImportAtReplicaTest` show it.
