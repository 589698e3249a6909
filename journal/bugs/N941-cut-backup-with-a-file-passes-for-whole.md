# N941. A cut backup with a file passes for whole

Status: mended

Found by: a model tester, on df9984c0.

## How it showed

A replica that held a file was killed in the last section of a backup, behind a proxy that ends half an answer properly. `backup()` in both clients ended without an error, and `tideline restore` refused the result.

## Cause

An empty part ends each section, and both clients waited for two. Files added a third section in 0.5.0, and neither client was told.

## Mend

Both clients now read the number of sections from the backup's header. Versions 2 to 4 imply it. A scoped train's version 5 says it in a numbered field, so the clients skip over the header's fixed part to find that. An end mark or an HTTP header would have been less code, but a replica of 0.5.0 sends neither.

Tests: `CutAnswersTest.noPartOfABackupThatAProxyHasEndedProperlyPassesForTheWhole`, and its twin in `errors.test.ts`. Each cuts four kinds of backup at every byte.
