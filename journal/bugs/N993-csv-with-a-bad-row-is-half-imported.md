# N993. A CSV file with a row that breaks the schema is half imported

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

Row 11,001 of 12,000 had a severity that the schema forbade. The import failed, but had by then replaced 10,000 records.

## Cause

The check of the whole file knew nothing of the collection's rules, so only the replica judged them, one batch at a time.

## Mend

`ImportCheck` asks the replica once for each collection's rules and the token's rights, and judges every record with the replica's own code during that first reading. In an append-only collection it also finds the ids that exist, 250 to a request. We first asked for each id by itself, and a tester's 30,000 rows took 101 s in place of 9. `ImportAtReplicaTest` has both rules.

A dry run at the replica would have needed a new call, and sent the file twice.

## What is left

The rules can change, or another client can create an append-only record, between the check and the saving. The import then stops at that record, and says so.
