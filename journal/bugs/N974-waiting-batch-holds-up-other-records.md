# N974. A waiting batch holds up other records

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A batch of over 2,000 records waited behind an uncertain edit. Another record's edit stayed `saved`, and its next edit was never sent.

## Cause

The batch filled every question about deliveries, and a tag that was not asked about passed for absent.

## Mend

A round asks in as many calls as it needs, and leaves out the edits behind an uncertain one. Files take turns, since a replica may search for seconds for them. The test is in `offline-turns.test.ts`.
